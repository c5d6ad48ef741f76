# 258. `status` says "Serving" while nothing commits, if the majority loses large packets

**Status:** fixed

**Found by.** A tester, while attacking the fix of [bug 249](249-change-of-membership-keeps-failing.md).

**How it showed.** A removal from 3 nodes to 2 took effect just as one of those began to lose large packets. Nothing committed for 50 s, and `status` then said "Serving, but only 1 of 2 nodes is up", and that the other's catching up would end by itself.
The simulator shows the same on two nodes, with no removal. One write of 100 committed, in 25 to 29 views, and some node said that it served in about two seconds of five. No data is at risk.

**Cause.** The stop is right, since no sound majority is left. But small packets pass, so each new view opens, and then stalls on the large write.
A node says that it serves while it has a hub in a live view and its lease has not run out. Each of 16 views in a row renews the lease, and an idle node's does not run (`member/lease.rs`).

**Tried.** The words are mended (`monitor/diagnosis.rs`). A node that has caught up and does not serve is no longer said to be catching up. `status` points to its links, and says that nothing may commit.

**Fix.** A node whose transactions have waited for a whole lease, with nothing made durable, does not say that it serves, and if the majority needs such nodes the leader tells everybody. See [the journal](../views.md#serving-by-what-commits).

**Test.** `no_node_says_that_it_serves_while_large_writes_cannot_reach_a_majority` in `crates/sim/tests/health.rs`, which was expected to fail. The test after it shows that readiness returns with no new work.

**Review.** A tester saw the hint about the MTU in 3 of 395 polls during plain restarts. The fix was not run on real nodes.

**Cost.** One more field in the answer to a heartbeat. Nodes still say that they serve during the first lease of such a stall, and once nothing waits.
