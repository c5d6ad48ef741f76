# 187. A node that is cut off just after its order forces a start alone

**Status:** fixed

**Found by.** A second reader of [bug 179](179-forced-by-a-cut-off-node.md), by reading.

**How it showed.** Two nodes of five were left. `force-start` chose one because it heard the other. Their link then failed, and the first became a cluster of one. It removed the other, which still answered and may have had newer data.

**Cause.** The command checked whom the node heard, but its order said only to start with whoever is there, seconds later.

**Fix.** The order names those for whom the node was chosen (`Command::ForceStartWith`), and the node forces nothing without them. The library's `force_start` names nobody, as its documentation says.

**Test.** `a_start_is_not_forced_without_those_that_its_order_names` in `crates/core/src/views/tests/cold_start.rs`, and on real processes `a_node_that_is_cut_off_once_it_has_its_order_forces_no_start_alone` in `crates/cli/tests/operate/membership.rs`. Both fail without the fix.

**Review.** A tester cut the coordinator off after its order, and the fix held. A named node that falls silent once the group is founded was still dropped: bug [225](225-silent-survivor-is-written-off.md).

**Cost.** If a named node dies in those seconds, the command gives up after a minute, and must be run again. The HTTP port takes one more command, which is never sent to a node of an older release.
