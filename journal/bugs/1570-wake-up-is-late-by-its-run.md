# 1570. Some wake-ups come late by as long as their run took

**Status:** fixed

**Found by.** The author of the fix of [1400](1400-timeout-comes-late.md), by reading.

**How it shows.** A waiter's waking at a key's expiry, and a blocking pop's timeout, come late by as long as the last run took.

**Cause.** The span is worked out during the run, and counted from its end.

**Fix.** A run notes a time, and works the span out as it ends (`body/waiting.rs`). That serves `wake_after`, timeouts, expiries and blocking pops alike.

**Cost.** `wake_after` counts from its call. A body that works for longer than its span after that call runs again at once.

**Test.** `a_waking_counts_the_time_that_the_run_took` in `crates/harbor/tests/library/waiting.rs`.
