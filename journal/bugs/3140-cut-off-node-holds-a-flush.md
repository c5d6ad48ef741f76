# 3140. A node that is cut off holds a flush for a minute

**Status:** open

**Found by.** A tester of the Redis port, on real processes.

**How it shows.** The node loses its majority after `FLUSHDB` has written its marker, and before the view that announces it. `TRYAGAIN` came after 60 s, and not after 8. A script with `KEYS` and a restore take the same path.

**Cause.** `api/shutting_out.rs::announce` waits for that view until its own limit. No transaction is open meanwhile, so the lease does not run.

**Proposed fix,** not tried. Give up once the node has been cut off for `give_up_after_ms`.

**Test.** `bug_3140_a_node_that_is_cut_off_gives_up_a_flush_as_soon_as_a_transaction` in `crates/harbor/src/api/flush/tests/open_bugs.rs` is expected to fail.
