# 1711. A waiter gets `OutOfMemory` while other guests of its user have a burst

**Status:** fixed

**Found by.** A tester of the clients, on real processes at 590cc3e9. It was never released.

**How it showed.** Eight guests submitted 6,000 writes each. A ninth's wait on an empty queue got `OutOfMemory` 36 times, in a cluster with no memory limit.

**Cause.** The bound on a user's waiters, five eighths of its room, was compared with its waiters and open transactions together. Those may fill three quarters.

**Fix.** A waiter is refused only for the bytes of waiters (`hub/guests/room.rs`). If both together would pass seven eighths, it waits at its guest and tries again, as a request does. The last eighth is for records.

**Test.** `waiters_are_not_refused_for_the_open_transactions_of_their_user` in `crates/sim/tests/guest_bounds.rs`.

**Cost.** In such a burst, each new waiter costs its hub a look at every seat.
