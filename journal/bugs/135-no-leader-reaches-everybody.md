# 135. If no leader would reach everybody, a member that reaches a majority refuses

**Status:** open

**Found by.** A reader of the fix of bug 125.

**How it showed.** Four nodes had two dead links, one for each pair. So each reached two others, which makes a majority. One of them failed its transactions for as long as the links were dead.
On 80 nodes with many dead links, the lead also moved every 2 s, in one story of five. No view ended for that.

**Cause.** Views reach a node only from the leader. [The fix of bug 125](125-member-cut-from-the-leader.md) moves the lead to a node that reaches more, and here there is none.
In a large cluster a probe calls only a sample. Most likely each leader then finds a node that seems to reach more.

**Tried.** Nothing yet. Followers would have to relay Raft's messages, and roles would have to be assigned though no node reaches everybody. Neither is a small change.

**Test.** `a_member_that_is_cut_from_the_leader_serves_though_every_node_has_a_dead_link` in `crates/sim/tests/health.rs` is expected to fail.

**Review.** Left for a second reader.

**Cost.** None known.

**Known issue.** If every node has a dead link, a member that cannot reach the leader fails its transactions, though it reaches a majority. In format 27 that one dead link is enough. Mend the link, or send its clients to another node.
