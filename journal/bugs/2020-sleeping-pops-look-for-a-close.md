# 2020. Sleeping pops keep the processor busy

**Status:** fixed

**Found by.** A tester of the fix of [1921](1921-timed-out-pipeline-counts-again.md), which caused it, by reading and then on real processes. No release has it.

**How it showed.** An idle node with 5,000 clients in `BLPOP` took 19% of a core, where it had taken 1%.

**Cause.** `Service::note_timeout` wakes and polls the socket at each of the node's looks, and it ran beside a pop for as long as that slept.

**Fix.** It does not run beside a pop, which listens to its client by itself.

**Test.** `a_pop_that_sleeps_does_not_keep_looking_for_a_close` in `crates/redis/tests/redis/abandoned.rs`.

**Cost.** None.
