# 258. `status` says "Serving" while nothing commits, if the majority loses large packets

**Status:** open

**Found by.** A tester, while attacking the fix of [bug 249](249-change-of-membership-keeps-failing.md).

**How it showed.** A removal from 3 nodes to 2 took effect just as one of those began to lose large packets. Nothing committed for 50 s, and `status` then said "Serving, but only 1 of 2 nodes is up", and that the other's catching up would end by itself.
The simulator shows the same on two nodes, with no removal. One write of 100 committed, in 25 to 29 views, and some node said that it served in about two seconds of five. No data is at risk.

**Cause.** The stop is right, since no sound majority is left. But small packets pass, so each new view opens, and then stalls on the large write.
A node says that it serves while it has a hub in a live view and its lease has not run out. Each of 16 views in a row renews the lease, and an idle node's does not run (`member/lease.rs`).

**Tried.** The words are mended (`monitor/diagnosis.rs`). A node that has caught up and does not serve is no longer said to be catching up. `status` points to its links, and says that nothing may commit.
The first line and `health` are as they were. One poll cannot tell this from the moment after any change of view. A node would have to say that it serves only once its view has stored what waits, and that was not tried.

**Test.** `a_node_that_has_caught_up_and_does_not_serve_is_not_said_to_mend_by_itself`, beside the code, fails without the change.
`no_node_says_that_it_serves_while_large_writes_cannot_reach_a_majority` in `crates/sim/tests/health.rs` is expected to fail.

**Review.** A tester saw the hint about the MTU in 3 of 395 polls during plain restarts. The case with large packets was not run again.

**Cost.** None.

**Known issue.** If a majority needs a link that loses large packets, as in a cluster of two, one large write stalls all commits. But nodes say now and then that they serve, so `status` may say "Serving" or "Healthy", and `/ready` may pass. Requests may wait for over half a minute before they fail. Trust a write of your own, look for a view number that keeps rising, and mend the MTU.
