# 149. During a `remove`, the tools take the leaving nodes for gone

**Status:** fixed

**Found by.** A tester of the operator's tools.

**How it showed.** While 12 nodes of 15 were being removed, `status` called them "evicted or removed". An operator who believed it and erased them lost everything. And if a node restarted while a dead one was being removed, the cluster waited for the dead one, and `write-off` said that there was no such member.

**Cause.** The poll took the members from the newest view that any node had entered. That view may fail, and until it has its recovery point the data is on the old members.

**Fix.** A node stays a member in the poll until the view has opened, or some node's log has seen it off (`ClusterPoll::members_during`). `status` says "removed" only once the view has opened, since Raft's voters change last. Until then it says to erase nothing.
`write-off` accepts any node of the file, as in [bug 85](85-write-off-of-a-joiner.md).

**Test.** `a_node_is_a_member_until_its_removal_has_ended` in `crates/cli/tests/operate/membership.rs` puts together the polls of those moments from real ones, and fails without the fix. Neither of the tester's two reproductions shows any more.

**Review.** A tester found that it held under the four original forms of bugs 145 and 149, and 310 random interrupted changes of members (105 in mixed clusters), erasing every node that a tool called removed. The tester then found [bug 178](178-stale-view.md).

**Cost.** None known.
