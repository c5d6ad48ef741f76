# 108. A pop whose client has hung up takes an item after a failover

**Status:** fixed

**Found by.** A developer who followed up [a suspicion](../suspicions.md) of the first readers.

**How it showed.** A `BLPOP` found an item on a hub that had just been cut off. Its client hung up, and the node noticed. Seconds later the cut was mended, the pop committed, and the item was lost.

**Cause.** Only the body looked at the hang-up. A run that has ended is not run again if what it read still holds, so its record was simply sent anew.
And a cancel reached only a transaction that had waited, and was forgotten if a record was out.

**Fix.** The member remembers a cancel that comes while a transaction is in doubt, and ends it if that record is lost (`member/running.rs::proceed`). A pop hears of the hang-up from when it is submitted, whether it has waited or not.
A record that the hub has accepted still stands, as in [bug 14](14-closed-connection-takes-item.md).

**Test.** `a_client_that_hangs_up_during_a_failover_takes_nothing_after_it` in `crates/redis/tests/redis/blocking.rs`, and `a_waiter_that_is_cancelled_while_its_record_is_out_takes_nothing_if_that_is_lost` in `crates/sim/tests/waiting.rs`. Without the fix both pops commit.
The simulator's pops are now withdrawn in the same way. So its judge lets a pop whose client has hung up fail though it has not waited.

**Review.** Run, in the simulator: 16,000 waiters were cancelled around the moment of their commit, while the hub died, a link broke, a record was held, or a node paused or was cut off.
Some confirmed, discovered or were calls. Each that was told `Cancelled` had changed nothing, and each that was told of a commit had made one.
A later reader switched off each half of the fix. The Redis test fails without either, and the story without the member's.

**Cost.** A waiter of the library that is cancelled while it commits now gets `Cancelled` if a fault undoes that commit. It used to commit afterwards.
