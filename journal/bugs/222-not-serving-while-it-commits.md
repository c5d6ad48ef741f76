# 222. `status` calls a cluster unavailable while it commits

**Status:** fixed

**Found by.** A tester, at 85e815a6. It came with the fix of [bug 208](208-hung-read-while-catching-up.md), and was never released.

**How it showed.** One of three nodes restarted, and its reads hung during the audit of its log. Another was killed. For a whole minute each `INCR` at the hub committed within 0.05 s.
But `status` said "Not serving", and advised killing the node whose reads hung, which the majority needed. No data was at risk.

**Cause.** A node whose reads hang now says that its disk hangs. So the leader has no working majority, no node says that it serves, and `status` does not count that one. But it still stores writes in the view that stands.

**Tried.** The words are mended (`monitor/diagnosis.rs`). If a view stands, and its majority needs a node whose disk hangs, `status` says "In doubt". It advises bringing back the other nodes first, and warns against killing that one.
`force-start` refuses in that state.

**Fix.** A node that hears a leader, and has committed within 1.2 s, says that it serves whatever the leader thinks of the disks (`node/inspect.rs`). `status` then calls the cluster degraded, with nothing to spare.

**Test.** `a_hub_that_commits_with_a_node_whose_reads_hang_says_that_it_serves` in `crates/sim/tests/health.rs`, which was expected to fail, and `a_view_that_commits_with_a_hung_disk_serves_and_can_spare_nothing` beside `status`.

**Review.** The words held for two testers, with hung reads and writes on 3 and 5 nodes. Following the advice led to bug 242. The fix was not run on real nodes.

**Cost.** `status` is still in doubt while such a cluster is idle, since no report tells a hung read from a hung write.
