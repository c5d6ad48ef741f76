# 1710. A block runs unguarded after a `WATCH` that is over a size limit

**Status:** fixed

**Found by.** A tester of the clients, on real processes, and the author of the fix of [1551](1551-block-runs-on-a-new-connection.md), by reading. It came with the fix of [1314](1314-refusal-fails-the-next-users-block.md), and was never released.

**How it showed.** A `WATCH` of over 10,000 keys, or of 70 values of 1 MB, got an error. The block that was sent with it ran, though a watched key had been written.

**Cause.** The guard was noted as missed for a `WATCH` that was refused before it ran, and for an outage, but not for one whose transaction failed.

**Fix.** Every answer to a `WATCH` but its marks goes through `Session::miss_watch`.

**Test.** `no_block_runs_after_a_watch_of_more_keys_than_a_transaction_may_have` in `crates/redis/tests/redis/refusals.rs`.

**Cost.** None.
