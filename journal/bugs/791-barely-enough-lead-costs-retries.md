# 791. A lead that is barely enough costs a script several runs

**Status:** open

**Found by.** The search for [bug 790](790-simulated-scripts-read-real-clocks.md).

**How it shows.** Nodes are 40 ms apart, and a script builds a large list whose key it names by the time. It has no rival. If its node stalls so that the first two dry runs are skipped, it has 5 retries in place of 1. Six runs in a row have a lead of 72 ms, and it commits once that has doubled.

**Likely cause.** A lead grows only when a pass is behind (`session/passes.rs`). A run that is lost to the clock after its pass leaves the lead as it was.

**Test.** `a_script_with_no_rival_loses_few_runs_to_the_clock_at_any_distance` in `crates/sim/src/random/redis/expiry.rs`. It needs no stall. With nodes 10 ms apart, a script that names one key by the time has 6 retries, and is never given a lead.

To see the first case, make `DryRun::intercept` decline the first two dry runs of each simulation in `losing_a_run_to_the_clock_does_not_lead_to_the_priority_token`. The last case then fails at the third server. Of 81 ways to choose the server and to keep, skip or cut short the first three dry runs, three had 5 retries, and the rest at most 2.
