# 222. `status` calls a cluster unavailable while it commits

**Status:** open

**Found by.** A tester, at 85e815a6. It came with the fix of [bug 208](208-hung-read-while-catching-up.md), and was never released.

**How it showed.** One of three nodes restarted, and its reads hung during the audit of its log. Another was killed. For a whole minute each `INCR` at the hub committed within 0.05 s.
But `status` said "Not serving", and advised killing the node whose reads hung, which the majority needed. No data was at risk.

**Cause.** A node whose reads hang now says that its disk hangs. So the leader has no working majority, no node says that it serves, and `status` does not count that one. But it still stores writes in the view that stands.

**Tried.** The words are mended (`monitor/diagnosis.rs`). If a view stands, and its majority needs a node whose disk hangs, `status` says "In doubt". It advises bringing back the other nodes first, and warns against killing that one.
`force-start` refuses in that state.

What is left: `health` is still `unavailable`, and the hub still says that it does not serve, to a readiness probe too. No report tells a hung read from a hung write.
To mend that, a node must tell the leader which it is, and the leader must count it for the view that stands but for no new one. That was not tried.

**Test.** `nobody_is_told_to_kill_a_node_that_a_standing_view_needs`, beside the code, fails without the change.
`a_hub_that_commits_with_a_node_whose_reads_hang_says_that_it_serves` in `crates/sim/tests/health.rs` is expected to fail.

**Review.** The new words held for two testers, with hung reads and writes on 3 and 5 nodes. Following the advice led to bug 242.

**Cost.** `status` is also in doubt if it is that node's writes that hang, and nothing commits. No format changes.
