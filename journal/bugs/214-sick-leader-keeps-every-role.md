# 214. A leader whose data links fail keeps every role, and stops the cluster for good

**Status:** fixed

**Found by.** A tester of the core, at 9458b94e.

**How it showed.** The leader of five nodes lost its large packets, or could make no new connection. Its heartbeats still passed. The other four were sound, and committed nothing for as long as the fault lasted. No data was at risk.

**Cause.** The last fallback puts every role on the leader, and no step followed it. The fix of [bug 201](201-hub-loses-large-packets.md) mended the tester's two cases, which now end sooner. But a leader that had come to that step still never gave way.

**Fix.** A leader whose view fails with every role on itself hands the lead over (`views/leader/fallback.rs`). It tells all nodes who has given way in a row. The next leader gives those no role, and asks them last to lead.
The cause may lie with all nodes. So the second leader allows 8 such failures, the third 64, and so on, until a view has served for 8 s. The handover is the usual one: who may vote or count is unchanged.

**Test.** In `crates/sim/tests/sick_nodes.rs`, `a_leader_whose_views_fail_with_every_role_on_itself_gives_way` and `a_later_leader_gives_way_too` failed first.
`the_lead_does_not_keep_going_round_if_no_leader_does_better` allows three elections in 20 minutes of failing views.

**Review.** Not yet attacked.

**Cost.** A new message, `FormerLeaders`, in format 28. In format 27 the leader still stays. It gives way only after six failed views.
A cluster in which no view can work has a few elections in vain, ever further apart. If its third leader then turns out to be the one at fault, it stays for minutes.
