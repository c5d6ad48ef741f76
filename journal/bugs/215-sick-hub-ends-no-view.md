# 215. A hub whose data links fail ends no view, or is not blamed for it

**Status:** fixed

**Found by.** A developer, looking for siblings of [bug 214](214-sick-leader-keeps-every-role.md).

**How it showed.** In the simulator, the only hub of three or five nodes lost its data links, one way or both. Its control links worked, and it had no clients of its own. The others refused all 240 transactions of two minutes, and no view ended.
On 9 and 16 nodes, a root that heard nobody cost 23 views in that time. No data was at risk.

**Cause.** There were three.
- No request reached the hub, so it had no epoch that could stall. Its members told the leader, whose probe calls on the control lane and found nothing.
- A hub that could not send still heard its members ask. So it took them for members with slow disks, and waited.
- The leader blamed a member that waited for such a hub, and each peer that the hub accused.

**Fix.** The leader tells a hub that a member misses it, if the others are a majority without that hub. The hub then commits an empty record, and counts that member as silent until it stores something. If the fault is the hub's, that epoch stalls. If it is the member's, no view ends.
Blame now adds up over failed views, and the stall of a member with no role is held against its hub (`views/leader/fallback.rs`).

**Test.** `a_sick_hub_that_has_no_clients_of_its_own_loses_its_roles` and `a_root_that_hears_nobody_and_accuses_each_in_turn_loses_its_roles` in `crates/sim/tests/sick_nodes.rs` failed first.

**Review.** A tester attacked it on 3, 5 and 9 real nodes, and it held.

**Cost.** A new message, `IsMissedBy`, in format 28. In format 27 such a hub still ends no view. A member that misses its hub costs it about one empty record a second.
