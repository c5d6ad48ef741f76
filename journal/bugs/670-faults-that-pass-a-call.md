# 670. Roles leave nodes whose data links pass only a call by trial

**Status:** fixed

**Found by.** A developer, by reasoning. It is what is left of [bug 237](237-pauses-beside-a-sick-minority.md).

**Cause.** A connection that is reset again and again, or that sticks at a large packet beyond a proxy, passes the probe's small call when it is new. The leader then finds a view that works by trial, at about 3 s for each.
With several such nodes, sound ones may refuse meanwhile. No data is at risk.

**Tried.** Padded calls on the lanes for work [were undone](169-link-loses-large-packets.md), since they block connections that small requests need.

**Fix.** A node remembers how its links have fared (`link/paths.rs`). One that has worked and broken three times in 1.2 s *flaps*, and one that loses large packets [trickles](../link-progress.md#trials).
Every connectivity probe reports both kinds as stuck, so their node is sick and gets no role. A role holder whose links to half the members flap complains at once, and does not wait for the view to stall.

**Test.** `a_majority_serves_beside_several_nodes_whose_data_connections_keep_being_reset` in `crates/sim/tests/open_bugs.rs`, with only its mark removed. Up to 7 of 15 nodes fall sick, each as it becomes the hub. Other seeds showed what this fix had left: [1746](1746-roles-keep-going-to-nodes-that-flap.md).

**Cost.** A node that falls sick only once it has a role still costs one view.
