# 214. A leader whose data links fail keeps every role, and stops the cluster for good

**Status:** open

**Found by.** A tester of the core, at 9458b94e.

**How it showed.** The leader of five nodes lost its large packets, or could make no new connection. Its heartbeats still passed. The other four were sound, and committed nothing for as long as the fault lasted. No data was at risk.

**Cause.** The last fallback puts every role on the leader, and no step followed it. The fix of [bug 201](201-hub-loses-large-packets.md) mended the tester's two cases, which now end sooner. But a leader that had come to that step still never gives way.

**Tried, and undone.** A leader whose view failed with every role on itself handed the lead over (baccfca9). It told all nodes who had given way in a row, and the next leader gave those no role.
The cause may lie with all nodes, so the second leader allowed 8 such failures, the third 64, and so on.

That caused a worse outage. On nine real nodes, four lost their large packets, and the leader was sound. Without the handover, commits paused for up to 17 s. With it they stopped in 4 of 4 runs, and in another for the last 222 s of a fault of 240 s.
With the leader among the four, it mended nothing either. The tester found these causes by reading, and the views fit them:
1. The first view with every role on the leader still had k = 2, whose write quorum the sound nodes could not fill. After that one failure the leader assigned a view with k = 1, which worked, and handed over at once.
2. It chose its successor by rank, and so chose a node that it had just shunned.
3. The successor shunned the former leader, and so ended the view that worked. It knew nothing of the stalls or the blame, and went back to k = 2.
4. Each sick leader then held out eight times as long as the last.

**Left to try.** The tester's ideas, for another handover:
- Use k = 1 in the last fallback, or count only failures at k = 1 towards giving way.
- Prefer a successor that is not shunned, and then the least blamed.
- Pass the stalls and the shunned nodes on to it.
- Cap how long a leader holds out.

**Test.** `a_leader_whose_views_fail_with_every_role_on_itself_gives_way` in `crates/sim/tests/sick_nodes.rs` is expected to fail.

**Review.** A tester broke the handover on real nodes, at da685682, as told above.

**Cost.** None remains. The handover's message has left format 28.
