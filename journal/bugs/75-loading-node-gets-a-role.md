# 75. A node that is still reading its log is given a role, and every commit waits for it

**Status:** fixed

**Found by.** A reader of the log, at 86b2857.

**How it showed.** One node of three restarted on a slow disk. A view made it a hub, and nothing committed until it had read its whole log. A sibling lost data: a forced start went ahead without the one survivor, which was still reading, and that node then dropped its log.

**Cause.** Admission needs only Raft's files, and any admitted node could get a role. It cannot report to a recovery until its log is loaded.

**Fix.** A node tells the leader that it is ready only once it can work (`views/condition.rs`). The leader judges itself in the same way. It assigns no view while the majority is unready, and no forced view while any member that answers is (`ViewChanger::holds_back` and `Survivors::are_ready`).
`status` names a node that is loading. Who may vote, coordinate or count is unchanged: the model checker already lets any view be assigned, or none.

**Test.** `a_node_that_still_reads_its_log_holds_nobody_up` and `a_forced_start_waits_for_a_survivor_that_still_reads_its_log` in `crates/sim/tests/health.rs`. Without the fix the first is refused with `Unavailable`, and the second reads 0 for an acknowledged 7. The reproduction on real processes no longer shows. `harbor sim --hung-disks` draws long loads.

**Review.** Broken, and mended. If the loading survivor was silent for a moment, the forced start went ahead at once and dropped its log. It now waits 12 s for a member that has taken part. `a_forced_start_waits_for_a_survivor_that_stalls_or_restarts_while_it_reads` read 0 for an acknowledged 7 before that. Another test shows that the wait ends. A survivor that is silent for longer is still left out: that is the risk that the operator accepts. The view's own recovery did not wait at all: [bug 202](202-forced-view-does-not-wait.md).

**Cost.** After a cold start, a node that loads more than 1.6 s longer than the majority is left out of the first view. That may have fewer hubs and a smaller k, until a later view improves on it. A forced start waits for a node whose disk hangs, until it is killed, and up to 12 s for a member that still has a voter id and is silent.
