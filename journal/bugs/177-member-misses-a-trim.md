# 177. A member that restarts during a trim keeps its long log until the next write

**Status:** open

**Found by.** A reader of the fix of [bug 163](163-idle-logs-keep-a-burst.md).

**How it showed.** In the simulator, a member restarted at the end of a burst. It kept 832 kB of log for one counter through three idle minutes, where its peer kept 224. The next write trimmed it. No data is at risk, and the log does not grow meanwhile.

**Cause.** By reading, a member hears where the log starts only with an epoch or a new view. The epochs of the trim were over before it was back, and an idle hub makes no more.

**Tried.** Nothing yet. A hub could make one empty epoch when it greets a member after a trim.

**Test.** `so_does_a_member_that_was_away_during_the_trim` in `crates/sim/tests/log/log.rs` is expected to fail.

**Review.** None yet.

**Cost.** None.

**Known issue.** A node that restarts just as the log is trimmed may keep its longer log for as long as the cluster is idle. Any write frees that space.
