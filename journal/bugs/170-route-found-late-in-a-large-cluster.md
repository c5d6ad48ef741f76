# 170. In a large cluster, a member may refuse before it has found a route

**Status:** fixed

**Found by.** A reader of the fix of [bug 135](135-no-leader-reaches-everybody.md), whose cost names the case.

**How it showed.** In the simulator, 81 nodes were cut into two halves with one node between them. Members of the far half refused, though each reached a majority. The last heard the leader after 25 to 30 s. No data is at risk.

**Cause.** In a cluster of over 64, a stranded member asks the same 16 others for as long as it hears of any other that is stranded (`views/stranded.rs`). And a probe calls only a sample, which may lack the node between.

**Fix.** A member that reaches a majority, and few followers, has many neighbours that are stranded too. Some of those soon get routes, and tell the leader when they are asked, though they cannot relay.
On that news the leader has all its direct followers call the nodes that it takes for dead, and opens a route for each reply (`views/leader/mod.rs::search`).
Trying one follower for all the missing was not enough: it failed where each member had a neighbour of its own.

**Test.** In `crates/sim/tests/relays.rs`, `two_large_halves_find_the_only_node_between_them_within_the_lease` was expected to fail. Two new tests beside it have other sizes and shapes. The first passed once on 601 nodes too, and the second on 300.

**Review.** A tester found that it held on 67 real nodes.

**Cost.** One new message in format 28. In a search, each follower dials every missing node once. That happens at most every 4 s, and only while some members have routes and others still look for one.
