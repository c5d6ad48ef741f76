# 158. `shutdown` gives up on a transaction that is queued behind other nodes' long bodies

**Status:** fixed

**Found by.** A tester of the core, as a lead.

**How it showed.** Four nodes each ran a declared body of 4.5 s on one key. A fifth queued a transaction behind them, and was shut down. After 13 s it halted with `Unfinished(1)`, in a sound cluster.

**Cause.** Only the node's own bodies and answers counted as progress ([bug 32](32-close-drops-transactions.md)). Since the fix of [bug 72](72-declared-body-runs-again.md), three rivals can hold a key for longer than that.

**Fix.** A new durable epoch counts too, while the node serves and none of its transactions waits for a thread. A node that is cut off, a log that is stuck and threads that are all taken still end the wait.

**Test.** `a_shutdown_waits_for_a_transaction_that_is_queued_behind_other_nodes` in `crates/harbor/tests/library/shutdown.rs`. It failed without the fix.

**Review.** A tester's transaction that was queued for 17.5 s committed. A node that was slow, cut off or without a majority ended within 8.3 s.

**Cost.** A shutdown takes as long as its transactions' wait for their turns, which [is bounded](../starvation.md#the-bound) in rounds, and not in seconds. `halt`, or a second signal, still stops the node at once.
