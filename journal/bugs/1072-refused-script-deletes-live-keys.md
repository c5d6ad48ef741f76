# 1072. A script that is refused deletes live keys

**Status:** fixed

**Found by.** A tester of [the rule of one time](../one-time.md), which had caused it. No release had it.

**How it showed.** A read-only user's script named keys by the time, read leases, and passed the limit of keys. It was refused, and leases with a second to live were gone.

**Cause.** Its pass had a time to come, and the library deleted what had expired by then. Such a deletion outlasts a rollback. The pass failed, so it never waited for its time, and the deletions committed.

**Fix.** `Tx::unexpired` neither verifies nor deletes a key until the clock has passed its expiry, whatever moment it is given (`has_clock_passed`). A key that has expired only by a time to come is deleted in the pass's own layer of writes. That reaches the library only after the pass has succeeded and waited.

**Elsewhere.** A rollback, `confirm` and `commit_retaining` take their deletions from behind that guard, so it does not matter which error ends the pass. `expire` and the sweeps go by the run's own moment, which is never ahead. A hub goes by the earlier of two clocks. A key that an earlier job of the batch wrote was deleted in that job's layer, even by a pass that came to nothing; it is now the pass's too.

**Test.** `a_script_that_is_refused_deletes_no_key_that_has_expired_only_by_its_time_to_come` in `crates/redis/tests/redis/script_time.rs` failed before.

**Cost.** None.
