# 214. A leader whose data links fail keeps every role, and stops the cluster for good

**Status:** fixed

**Found by.** A tester of the core, at 9458b94e.

**How it showed.** The leader of five nodes lost its large packets, or could make no new connection. Its heartbeats still passed. The other four were sound, and committed nothing for as long as the fault lasted. No data was at risk.

**Cause.** The last fallback puts every role on the leader, and no step followed it. The fix of [bug 201](201-hub-loses-large-packets.md) mended the tester's two cases, which now end sooner. But a leader that had come to that step still never gave way.

**Tried, and undone.** A leader whose view failed with every role on itself handed the lead over (baccfca9). It told all nodes who had given way in a row, and the next leader gave those no role.
The cause may lie with all nodes, so the second leader allowed 8 such failures, the third 64, and so on.

That caused a worse outage. On nine real nodes, four lost their large packets, and the leader was sound. Without the handover, commits paused for up to 17 s. With it they stopped in 4 of 4 runs, and in another for the last 222 s of a fault of 240 s.
With the leader among the four, it mended nothing either. The tester found these causes by reading, and the views fit them:
1. The first view with every role on the leader still had k = 2, whose write quorum the sound nodes could not fill. After that one failure the leader assigned a view with k = 1, which worked, and handed over at once.
2. It chose its successor by rank, and so chose a node that it had just shunned.
3. The successor shunned the former leader, and so ended the view that worked. It knew nothing of the stalls or the blame, and went back to k = 2.
4. Each sick leader then held out eight times as long as the last.

**Fix.** A smaller handover, with no new message (`views/leader/fallback.rs`):
- Only a view with every role on the leader *and* k = 1 counts. A sound leader's works beside any sick minority, since bugs [227](227-recovery-beside-a-sick-minority.md) and [236](236-sick-member-ends-long-recoveries.md) are fixed.
- The leader gives way when a second such view in a row is failing, and never while one serves.
- It draws its successor at random from those that it has not shunned. So the lead does not go round among the sick.
- If the successor's first failure is of that view, it takes the roles from the former leader at once, and keeps k low.
- The cause may lie with all nodes. So while no recovery ends, each leader holds out a third as long as all that went before, but for no more than four such views.

**Test.** In `crates/sim/tests/sick_nodes.rs`, `a_leader_whose_views_fail_with_every_role_on_itself_gives_way` was expected to fail, and `the_lead_does_not_stay_among_a_sick_minority` fails without the fix.
`a_sound_leader_does_not_give_way_to_sick_nodes` guards against what the first fix broke, and `a_sick_leader_gives_way_soon_however_long_the_outage_was` fails without the bound of four.
On real nodes, with the leader among four sick of nine, the sound ones served again within about 30 s. With a sound leader the tester's four cases paused for 12 to 17 s, as they do with no handover.

**Review.** A tester broke the first handover on real nodes, at da685682, as told above. The second's author ran that tester's cases, and simulated clusters of 5 to 40 nodes under six kinds of fault. In none did a sound leader give way.
Another tester attacked the second at 0fa4f57a, on no more than 15 nodes. The original cases now pause for 6 to 32 s. But it found a regression: while no majority has data links, a sound leader gives way too, perhaps to a sick node, and that one's term had no bound.
After an outage of 180 s the sound majority waited 53 s, and after one of 344 s it waited 109 s, where it had taken 0.6 s. The bound of four views mends the growth: after 180 s, three and five real nodes waited 17 and 18 s, and the lead moved every 26 s. Only its author has attacked that bound.
The pause that is left is [bug 237](237-pauses-beside-a-sick-minority.md).
The bound on a leader's holding out held for another tester, also with slow disks or lossy links on all nodes.

**Cost.** If no leader can do better, the lead moves on every 20 s or more, and each new leader first tries the earlier steps again. So an outage may end under a sick leader, which costs about half a minute more for each such leader.
