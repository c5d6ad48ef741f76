# 2050. A script that waits for its time may pass a short time limit

**Status:** open

**Found by.** Random runs, on seeds 52001340 and, with `--long-partitions`, 52011531. It was not tried on real processes. 56840c1c fails the first too.

**How it shows.** Bodies had 353 and 951 ms. A script that was given a time to come got the error of the time limit, though it had hardly worked. It changed nothing.

**Cause.** It keeps its turn for the last second of that wait (`SLEEP_IN_TURN`), whatever `body_limit_ms` is. The default is 5 s.

**Proposed fix,** not tried. Tell a body its limit, and wait in the turn for a fifth of that at most.

**Test.** `a_script_may_wait_for_its_time_though_bodies_have_a_short_limit` in `crates/sim/tests/random.rs` is expected to fail.
