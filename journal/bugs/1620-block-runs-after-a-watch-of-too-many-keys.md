# 1620. A block runs unguarded after a `WATCH` of over 10,000 keys

**Status:** fixed

**Found by.** The author of the fix of [1551](1551-block-runs-on-a-new-connection.md), by reading.

**How it showed.** The `WATCH` got an error for its size. The block that was sent with it ran, though a watched key had been written.

**Cause.** The guard was noted as missed for a `WATCH` that was refused before it ran, and for an outage, but not for one whose transaction failed.

**Fix.** Every answer to a `WATCH` but its marks goes through `Session::miss_watch`.

**Test.** `no_block_runs_after_a_watch_of_more_keys_than_a_transaction_may_have` in `crates/redis/tests/redis/refusals.rs`.

**Cost.** None.
