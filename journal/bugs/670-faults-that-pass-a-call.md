# 670. Roles leave nodes whose data links pass only a call by trial

**Status:** open

**Found by.** A developer, by reasoning. It is what is left of [bug 237](237-pauses-beside-a-sick-minority.md).

**Cause.** A connection that is reset again and again, or that sticks at a large packet beyond a proxy, passes the probe's small call when it is new. The leader then finds a view that works by trial, at about 3 s for each.
With several such nodes, sound ones may refuse meanwhile. No data is at risk.

**Tried.** Padded calls [were undone](169-link-loses-large-packets.md), since they block connections that small requests need. They would need connections of their own.

**Test.** `a_majority_serves_beside_several_nodes_whose_data_connections_keep_being_reset` in `crates/sim/tests/open_bugs.rs`. Up to 7 of 15 nodes fall sick, each as it becomes the hub, and the sound ones refuse. With 3 of 7, or 4 of 9, none did.
For one sick node, `a_hub_whose_data_connections_keep_being_reset_loses_its_roles` and `the_others_serve_if_every_link_of_their_hub_loses_large_packets` show that nobody refuses.
