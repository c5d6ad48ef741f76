# 1801. An orderly stop of the node that flushes holds everybody up

**Status:** fixed

**Found by.** A tester of the flush.

**How it shows.** The node gets SIGTERM during `FLUSHALL`, and exits with 0 at once. A read on another node then waits for up to 12.6 s, as if it had failed.

**Cause,** by reading. `finish_open_transactions` waits only for open transactions, and a flush has none between its steps.

**Fix.** A node counts the flushes that it is working on, and a stop waits for them as for open transactions. One that has not committed is refused, and removes its marker.

**Elsewhere.** A root that was stopping could not end a flush that another had left before its commit, since the stop cancelled its wait. With a transaction held up, a lone node's stop then never ended. It now removes that marker at once.

**Test.** `a_node_that_stops_ends_its_own_flush_first` and `a_root_that_stops_calls_off_a_flush_that_was_left_before_its_commit` in `crates/harbor/src/api/flush.rs`.

**Cost.** A stop takes as long as the rest of the node's flush.
