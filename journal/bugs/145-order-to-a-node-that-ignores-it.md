# 145. `write-off` and `force-start` give their order to a node that ignores it

**Status:** fixed

**Found by.** A tester of the operator's tools, at a2ed5d75.

**How it showed.** A sound majority waited for a dead member, and both commands ended with "not done in 60s", however often they were run. Every order went to a joiner whose first view had not opened, or to an evicted node that still ran.

**Cause.** With no leader, the command always chose the highest id that it took for a member. Only a member of the best log coordinates a cold start, and no other passes an order on.

**Fix.** A node reports that it cannot coordinate, and the command then chooses another. A node with an old disk finds that out from the census that the order makes it take. `write-off` also moves on to the next node every 20 s, in case a link is dead. `force-start` does not, since two nodes that cannot hear each other would each force a cluster.

**Test.** `an_order_to_start_is_not_left_with_a_node_that_is_no_member` in `crates/cli/tests/operate/membership.rs`, which fails without the fix. The tester's script holds in both forms. The move after 20 s has no test.

**Review.** A tester found that it held under the four original forms of bugs 145 and 149, and 310 random interrupted changes of members (105 in mixed clusters), erasing every node that a tool called removed. The tester then found bugs [178](178-stale-view.md), [179](179-forced-by-a-cut-off-node.md) and [180](180-write-off-tries-three-nodes.md). The last has replaced the move after 20 s. Only read: a node of an older release does not report that it cannot coordinate, so `force-start` may still be lost on one; stop that node.

**Cost.** One more field in a node's report. The start comes 3 s later for each such node that has yet to find out.
