# 1203. Idle nodes say that they serve though no large write can commit

**Status:** open

**Found by.** A reader of the project's records at 370d2925. It is what [bug 258](258-serving-while-nothing-commits.md) left.

**How it shows.** The majority needs a node that loses large packets. For the first lease of the stall, and again once no transaction waits, `status` and `/ready` say that all is well.

**Cause.** A node learns of the stall only from its own waiting transactions. Heartbeats are small, and pass.

**Proposed fix.** After such a stall, say so until a large packet has reached a majority.

**Test.** `a_node_whose_large_writes_failed_does_not_say_that_it_serves_once_it_is_idle` in `crates/sim/tests/weak_spots.rs` is expected to fail.
