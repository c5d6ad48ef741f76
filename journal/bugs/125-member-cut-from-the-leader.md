# 125. One dead link to the leader, and a member refuses everything after the next view change

**Status:** fixed

**Found by.** The developer who mended bug 90.

**How it showed.** A member lost its link to the leader, and no other. It was not ready, though it committed. After the next view change it refused every transaction, for as long as the link was dead. The brief lets only a node that is cut off from the majority refuse.

**Cause.** Views reach a node only from the leader, and that took it for dead. The lead moved to a node with better links only while a recovery waited for absentees.

**Fix.** A follower tells the leader when it hears from a node that looks for one. If the leader takes that node for dead, it takes a connectivity probe, as for absentees, and hands over to a node that reaches more. The view goes on.
Only who leads changes, and not who may vote.

**Test.** `a_member_that_is_cut_from_the_leader_alone_gets_another` in `crates/sim/tests/health.rs`, on 3, 5 and 100 nodes. Without the fix a story with the same steps got `Unavailable`. Three old tests relied on that, and [have changed](../changed-tests.md).

**Review.** A second reader ran 40 stories with dead links drawn at random, on 4 to 80 nodes. In 39 the lead moved once at most. In one, on 80 nodes, it moved every 2 s, and the view went on. That is part of [bug 135](135-no-leader-reaches-everybody.md).
The fix had broken a fourth old test, `one_node_that_cannot_hear_the_leader_does_not_depose_it`. 300 runs with stand-ins and the reproductions of bugs 74 to 97 found nothing new.
A later reader switched the fix off, and saw the test itself fail.

**Cost.** A new message, `IsStranded`, in format 28: the fix works only from that format on. While such a node is heard, the leader takes a probe every 4 s. If no node reaches more members than the leader, the lead stays, and that member needs a route (bug 135).
