# 135. If no leader would reach everybody, a member that reaches a majority refuses

**Status:** fixed

**Found by.** A reader of the fix of bug 125.

**How it showed.** Four nodes had two dead links, one for each pair. So each reached two others, which makes a majority. One of them failed its transactions for as long as the links were dead.
On 80 nodes with many dead links, the lead also moved every 2 s, in one story of five. No view ended for that.

**Cause.** Views reach a node only from the leader. [The fix of bug 125](125-member-cut-from-the-leader.md) moves the lead to a node that reaches more, and here there is none.
In a large cluster a probe calls only a sample. Most likely each leader then finds a node that seems to reach more.

**Fix.** If a probe shows no better leader, the leader opens a *route* to the member, by way of a follower that hears both. All their packets, data too, then go that way (`link/relays.rs`).
So the leader reaches everybody again, and may hold every role if nobody else can. A node that got the lead for its better links does not pass it on in a live view, which ends the flapping.
There were three siblings. A stranded node was noticed only if it campaigned, or reached one of the first two members: it now asks other members (`views/stranded.rs`). It also does so if it hears the leader, but is not heard.
And a cold start waited for ever if no coordinator reached everybody: that opens routes too. Who may vote or count has not changed. [The journal](../partial-partitions.md#routes) has the rules.

**Test.** `crates/sim/tests/relays.rs`. `a_member_that_is_cut_from_the_leader_serves_though_every_node_has_a_dead_link` was expected to fail. The others cut links at random on 4 to 80 nodes, kill each node in turn,
and send large values, a catching up and a cold start over routes. With no routes they fail, but for one that a handover mends. 225 draws of the random one passed. One old test [has changed](../changed-tests.md).
Four real nodes with two dead links all committed for 25 s, with a longest wait of 2.5 s, and then each wrote 15 MB at a time.

**Review.** A tester of the fixes for elections, at c35bcdd5, found one regression and two gaps. No data was at risk. Each is mended, and has a test in the same file that failed first.
- **The regression:** three nodes with one dead link never served again once the middle node restarted. A leader was elected by way of that node, and closed the route because the node was not admitted, which took a vote from the far end.
  It now keeps such a route for as long as it has no majority without (`the_only_node_between_two_halves_restarts`).
- A node with an empty disk reported nobody as stranded, since it did not know the format. And only the first two coordinators were told. Now any coordinator that waits asks to be told
  (`a_cold_start_goes_by_way_of_a_node_whose_disk_is_empty`, `a_cold_start_by_the_operators_order_goes_by_routes`).
- A member on a disk of format 27 asked nobody. Every node now asks, with a message that is in both formats (`a_member_on_a_disk_from_before_the_upgrade_finds_the_leader`).
Another tester ran the mended code in eight random runs on 3 to 9 nodes, with about 132,000 transactions. No answer was wrong. One run stuck, on [bug 169](169-link-loses-large-packets.md).

A story of random dead links, restarts and empty disks then found two more (`all_serve_again_after_any_restarts_whichever_links_are_dead`). An idle member that could not reach its hub stayed unready for ever: it now asks for a probe when it cannot attach.
And a leader gave way again and again to a node that lost each election: one that gets the lead back in the same view now opens routes at once. These repairs have no second reader yet.

**Cost.** New messages in format 28, and the fix works only from that format on. In format 27 one dead link to the leader is still enough for a member to refuse.
A relayed member pays a second hop, and the node between carries its data. It gets no role. A node with no leader opens up to 16 more connections, or one to each member in a cluster of up to 64, in either format. The first start of a new cluster has no routes, since it has no format yet.
In a larger cluster, a member that has very few neighbours in common with the leader could take longer than the lease to find one: that was [bug 170](170-route-found-late-in-a-large-cluster.md).
