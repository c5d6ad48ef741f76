# 806. A removed node that starts on an empty disk loses a write for good

**Status:** fixed

**Found by.** The model of growth, after which the first promise was weakened to leave it out. A tester of suspected losses showed on real processes that the loss is for good.

**How it showed.** Of four nodes, 1 was down while 3 was removed. After a power cut node 0's disk was put back, and 0, 1 and the erased 3 started without 2. Node 2 then joined them, and gave up the only copy of a write.

**Cause.** A removal needed only a majority of those who stay. So a member that had missed it was as good as a disk put back, and did not count against f. The start spared the one that knew.

**Fix.** A removal needs f + 2 witnesses, and a cold start spares nobody while its log has leavers. [The journal](../removed-nodes.md) has the rules and the model. The condition is out of the promise.

| Elsewhere | Verdict |
|---|---|
| Any even cluster that shrinks while a member is down | The same rule |
| A removed node on its own disk, or on a copy | Bug 807 |
| A node follows any later group, even one whose members it has seen off | Left as it is. Such a group now takes a broken word, or more than f disks put back |

**Test.** `a_removed_node_does_not_help_a_member_that_missed_its_removal_to_start` in `crates/core/src/views/tests/growth.rs`, and the model.

**Cost.** That removal is now refused until node 1 is back, or is removed too.
