# 1400. A waiter's timeout comes late by as long as its run took

**Status:** fixed

**Found by.** A tester of the core, on real processes at 181be7a7.

**How it shows.** A body with a timeout of 4 s waited 3.5 s for an undeclared key, and retried. It got `TimedOut` after 7.5 s.

**Cause.** The time left was worked out as the run began, and counted from its end.

**Fix.** It is worked out as the run ends.

**Elsewhere,** the waking at a key's expiry, and a blocking pop's timeout, [were late too](1570-wake-up-is-late-by-its-run.md).

**Test.** `a_timeout_counts_the_time_that_the_run_took`.
