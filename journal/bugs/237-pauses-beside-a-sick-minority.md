# 237. Sound nodes refuse while the roles leave nodes whose data links fail

**Status:** open

**Found by.** A developer. It is what is left of bugs [201](201-hub-loses-large-packets.md), [214](214-sick-leader-keeps-every-role.md) and [227](227-recovery-beside-a-sick-minority.md).

**How it showed.** Four of nine simulated nodes had dead data links, and their heartbeats passed. Commits paused for 14 s, and sound nodes refused, against promise 4. With the leader among the four it was 25 to 47 s.
Where only one real hub lost large packets, nodes with busy clients refused once or twice, in 5 of 14 runs. No data is at risk.

**Cause.** No probe shows such a fault, so the leader finds a view that works by trial, at about 3 s for each. A sick hub renews no lease meanwhile. Each sick leader adds about 20 s, or 30 s after a long outage, in which the lead may have passed to it from a sound one.
The fallback is called off after 8 s of service, then 16, and so on up to 8 minutes. If the fault is still there, the trials begin again.

**Tried.** The fixes of those bugs made the pause end. Tests of links with large packets [were undone](169-link-loses-large-packets.md).
Not built: a lease that the leader's word of a new view renews. A member that no hub reaches would then hold its callers for longer.

**Test.** `nobody_else_refuses_while_the_roles_leave_a_sick_minority` in `crates/sim/tests/sick_nodes.rs` is expected to fail.

**Review.** None, as there is no fix.

**Cost.** None.

**Known issue.** If the data links of role holders or of the leader fail, or lose large packets, while their heartbeats pass, commits pause until the roles have reached sound nodes. With several such nodes that takes 10 to 20 s, or half a minute and more if the leader is among them, and sound nodes may refuse meanwhile. An outage of the majority may leave even a single such node as the leader. The pause may come back, ever more seldom, while the fault lasts. Stop the faulty nodes, or mend their links, and send refused requests again with their tokens.
