# 170. In a large cluster, a member may refuse before it has found a route

**Status:** open

**Found by.** A reader of the fix of [bug 135](135-no-leader-reaches-everybody.md), whose cost names the case.

**How it showed.** In the simulator, 81 nodes were cut into two halves with one node between them. Members of the far half refused, though each reached a majority. The last heard the leader after 25 to 30 s. No data is at risk.

**Cause.** In a cluster of over 64, a stranded member asks the same 16 others for as long as it hears of any other that is stranded (`views/stranded.rs`). And a probe calls only a sample, which may lack the node between.

**Tried.** Nothing yet. Asking everybody would open all the links of a large cluster that has no leader. The leader could instead try a follower that has heard one stranded member for all the others, or add it to the probe.

**Test.** `two_large_halves_find_the_only_node_between_them_within_the_lease` in `crates/sim/tests/relays.rs` is expected to fail.

**Review.** None yet.

**Cost.** None.

**Known issue.** In a partial partition of a cluster of over 64 nodes, a member that has very few neighbours in common with the leader may refuse for half a minute or more, though it reaches a majority. Retry, or use another node.
