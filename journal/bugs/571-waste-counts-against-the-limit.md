# 571. Expired keys and dropped collections make a cluster refuse writes

**Status:** fixed

**Found by.** Trying the memory limit as a new user would.

**How it showed.** Writes got `-OOM` after the keys had expired, or a large list had been deleted.

**Cause.** A home counted all that it held, and the sweeper and the collector kept their pace.

**Fix.** Such waste [does not count](../memory-limit.md#what-counts), within a reserve, and is deleted at once when its room is needed.

**Test.** `expired_keys_take_no_room` and `dropped_collections_take_no_room` in `crates/redis/tests/redis/nearly_full.rs`.
