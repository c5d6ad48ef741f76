# 202. A forced start drops the log of a survivor that is a little slow

**Status:** fixed

**Found by.** A tester of the operator's tools, at 9458b94e.

**How it showed.** Two disks of three were emptied. The third node had every write and took part, but its link was 300 ms slower. After `force-start` the cluster was healthy, and 0 of 200 keys were left.

**Cause.** A forced view's recovery waited 0.8 s for the members without a role. The view then opened with a new log, and the late one dropped its own. [Bug 75](75-loading-node-gets-a-role.md) had guarded only the assigning of the view.

**Fix.** The root no longer judges who is gone. It waits for every member's report, unless the view writes that member off (`Reports::awaits_survivors`). The leader writes off only those that its failure detector
takes for dead, and one that has taken part only after 12 s of silence (`views/leader/survivors.rs`). It ends the view if another dies. If it hears one that it has written off, it commits no recovery point, and assigns another view.
These write-offs count in no quorum. So who may vote, coordinate or count is unchanged, and so is the model checker.

**Test.** `crates/sim/tests/log/forced.rs`: a slow link, a report that is held up, a pause, a restart, and a return after the write-off. Each reads 0 for an acknowledged 7 without its part of the fix. One more shows that the wait for a dead node ends. The tester's script holds.

**Review.** A tester found that it held for links 300 to 4,000 ms slower, in partial partitions, and with 15 and 21 nodes, but for bugs [223](223-crash-loop-holds-up-a-forced-start.md), [224](224-old-root-of-a-forced-view.md), [225](225-silent-survivor-is-written-off.md) and [226](226-bare-majority-with-a-slow-node.md).
Of 182 random forced starts, 180 were clean, one was bug 224, and one was rightly refused. 18 runs of ordinary cold starts and write-offs had no violation.

**Cost.** A member that answers the leader and cannot report holds a forced start up, until its link is mended or it is stopped. `status` names it. A round trip of 3 s is such a case.
No message has changed. Since bug 225, only the operator gives up a survivor that dies in the recovery.
