# 1715. A program that exits during a `FLUSHALL` drops its open writes

**Status:** fixed

**Found by.** A tester of clients, on real processes. It came with the fix of [1201](1201-flushall-is-not-atomic.md).

**How it shows.** A guest submits 20 plain writes and exits with code 0, while a `FLUSHALL` deletes. None of them is there afterwards. The same goes for writes whose `Pending` is dropped.

**Cause.** A transaction waited out a flush by `retry`. So the driver took it for a waiter, which a drain, a drop or a `Cancel` ends.

**Fix.** Such a run ends with `Step::HeldUp`, and the transaction stays open. A node that is stopping still takes the steps that end a flush, or it could wait for itself.

**Elsewhere.** [1712](1712-flush-refuses-a-guests-writes.md) has the same cause. A transaction whose own body has retried stays a waiter. So do a restore and a second flush, which have done nothing yet.

**Test.** `a_node_that_stops_in_a_flush_ends_it_and_then_its_open_transactions` and `a_write_that_a_flush_holds_up_goes_on_though_it_is_dropped_or_cancelled` in `crates/harbor/src/api/flush.rs`.

**Cost.** An exit with open transactions waits for the flush.
