# 177. A member that restarts during a trim keeps its long log until the next write

**Status:** fixed

**Found by.** A reader of the fix of [bug 163](163-idle-logs-keep-a-burst.md).

**How it showed.** In the simulator, a member restarted at the end of a burst. It kept 832 kB of log for one counter through three idle minutes, where its peer kept 224. The next write trimmed it. No data is at risk, and the log does not grow meanwhile.

**Cause.** A member hears where the log starts only with an epoch or a new view. The epochs of the trim were over before it was back, and an idle hub makes no more.
So it was for one that had been cut off, paused, or behind with a slow disk.

**Fix.** A hub notes which log start it has sent to each member (`log/fanout/member_stream.rs`). If one that answers has missed a trim, and the log has been far over its budget in this view, the hub makes one more epoch.

**Test.** `a_member_that_was_away_during_a_trim_trims_its_log` and `a_member_that_was_cut_off_or_slow_during_a_trim_trims_its_log_and_the_cluster_rests` in `crates/sim/tests/log/log.rs` fail without the fix.
The random runs [weigh the log of a node that is down](../changed-tests.md#since-86b2857) again.

**Review.** A tester killed or paused a real member during a trim, in 7 ways, and found no harm. The old build trimmed too in those, so they do not show the bug.
Later a tester deleted a burst under eight faults, on 3 and 9 real nodes. The logs were trimmed.

**Cost.** One empty epoch when such a member comes back to an idle cluster. No format changes.
