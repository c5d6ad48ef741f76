# 791. A lead that is barely enough costs a script several runs

**Status:** fixed

**Found by.** The search for [bug 790](790-simulated-scripts-read-real-clocks.md).

**How it shows.** Nodes are 40 ms apart, and a script builds a large list whose key it names by the time. It has no rival. If its node stalls so that the first two dry runs are skipped, it has 5 retries in place of 1. Six runs in a row have a lead of 72 ms, and it commits once that has doubled.

**Cause.** A lead grew only when a pass was behind (`session/passes.rs`). A run that was lost to the clock after its pass left the lead as it was.

**Fix.** The core tells a run that the last one was lost to the clock (`Handing::AfterLateRun`). If that was a replay, its jobs that used the time get a lead, or twice their lead.

We first guessed the cause from a replay's having fetched anything. That also lengthened the leads of scripts that lose to rivals: one took 9.5 s where 8 are allowed, and the test below still failed.

**Test.** `a_script_with_no_rival_loses_few_runs_to_the_clock_at_any_distance` in `crates/sim/src/random/redis/expiry.rs`.

**Cost.** None known.
