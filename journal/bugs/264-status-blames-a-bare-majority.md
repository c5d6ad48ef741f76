# 264. With `max_k = 1`, `status` blames missing members for throttled writes

**Status:** fixed

**Found by.** A developer, by reading.

**How it showed.** With 16 members, all up, a hub said that it had a bare majority, and advised starting the missing members.

**Cause.** The warning was given whenever k was 1, and named only one of the causes.

**Fix.** It names the setting too (`log/writer.rs`).

**Test.** `a_hub_that_throttles_writes_names_the_setting_that_may_be_why` in `crates/sim/tests/health.rs` fails without the fix.

**Review.** A tester saw the new warning on 16 nodes.

**Cost.** None.
