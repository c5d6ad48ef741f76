# 237. Sound nodes refuse while the roles leave nodes whose data links fail

**Status:** fixed

**Found by.** A developer. It is what is left of bugs [201](201-hub-loses-large-packets.md), [214](214-sick-leader-keeps-every-role.md) and [227](227-recovery-beside-a-sick-minority.md).

**How it showed.** Four of nine simulated nodes had dead data links, and their heartbeats passed. Commits paused for 14 s, and sound nodes refused, against promise 4. With the leader among the four it was 25 to 47 s.
Where only one real hub lost large packets, nodes with busy clients refused once or twice, in 5 of 14 runs. No data is at risk.

**Cause.** No probe shows such a fault, so the leader finds a view that works by trial, at about 3 s for each. A sick hub renews no lease meanwhile. Each sick leader adds about 20 s, or 30 s after a long outage, in which the lead may have passed to it from a sound one.
The fallback is called off after 8 s of service, then 16, and so on up to 8 minutes. If the fault is still there, the trials begin again.

**Tried.** The fixes of those bugs made the pause end. Tests of links with large packets [were undone](169-link-loses-large-packets.md).
Not built: a lease that the leader's word of a new view renews. A member that no hub reaches would then hold its callers for longer.

**Fix.** Once a view has stalled, the leader's probe [calls on the data lane too](../link-progress.md#calls-on-the-data-lane). One view then leaves all sick nodes out, and none is tried again while its links are dead.

**Test.** `nobody_else_refuses_while_the_roles_leave_a_sick_minority` in `crates/sim/tests/sick_nodes.rs`, which was expected to fail, and `a_sick_node_is_not_tried_again_until_its_links_are_mended`.

**Review.** None yet.

**Cost.** Such a probe opens data connections among its sample. A fault that lets a small call pass, and that small segments do not get past, is still found by trial: see [bug 670](670-faults-that-pass-a-call.md).
