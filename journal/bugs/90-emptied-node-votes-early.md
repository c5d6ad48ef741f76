# 90. An emptied node votes and answers before it has caught up

**Status:** open

**Found by.** The outside check of the promises, at 86b2857.

**How it showed.** A node of three was started on an empty disk. While still `catching-up` it answered a read, and its vote elected a leader. No answer was wrong.

**Cause.** By design, a node got its vote when Raft readmitted it. By then it had Raft's whole log, but not its fragments. Its answers come from its hub, and never from its disk, so serving did not wait either.

**Fix.** Until it has caught up, a node holds its transactions and scans, and neither votes nor stands (`Joining::abstains`). It does not refuse while the cluster commits. This holds in every format.
The letter ends where nobody could catch up otherwise: in the first election of a cold start, and when a removed leader must hand over and all who stay are behind. And what such a node stores still counts toward a quorum, since that is how it catches up.
[The journal](../catching-up.md#where-the-letter-ends) has the argument. The model checker shows that a cluster never serves again without the first or the last of those, and `the_only_member_that_stays_may_crash_at_any_moment_of_a_shrink` shows the second.

**Tried.** No node answers early any more. But the exceptions for votes are wider than they must be, in three places.
An empty disk votes in every cold start that lacks a member, though six or more can often do without it. It also votes in a second cold start, since by then it has Raft's log.
And in format 27 a removed leader may hand over to a node that is behind, though a sound one stays.
None of these was mended. For the first two, the coordinator would have to learn whose log of fragments is new, and tell each member whether its vote is needed. That changes the cold start's messages.

**Test.** `an_emptied_node_catches_up_before_it_answers` in `crates/sim/tests/health.rs`, which was expected to fail, and `crates/sim/tests/catching_up.rs`. Without the fix the node answers, and its vote elects a leader. The first reproduction no longer shows.
The control plane's own tests have no log, so their harness now calls a node caught up once it is in a live view. None of their steps or assertions changed.

`an_empty_disk_has_no_vote_in_a_cold_start_that_can_do_without_it` is expected to fail.

**Review.** A second reader found no way to lose data, by reading: the fix only withholds votes. Stories showed two regressions. Both are mended, and their tests failed first.
A joiner that had restarted abstained, though it cannot catch up before its change has ended. If the leader died then, three sound nodes of four elected nobody (`a_newcomer_that_has_restarted_votes_if_the_leader_dies_while_it_joins`).
In format 27 a leader asked the same abstaining node to take over again and again (`a_leader_that_is_ignored_hands_over_to_another`).
By reading, a node that is `catching-up` and may stand was also passed over when it alone reached the absentees. That is mended too, with no test of its own. The reader also found the votes that keep this bug open.
A third reader read both repairs, and saw both tests fail without them. A node that is leaving does not pass for a joiner, and a leader that is ignored goes on with its work. Nothing was found.

**Cost.** After every start, clients wait until the node has read its log back, and for a checkpoint of all the data if it lacks an epoch that it may have acknowledged. That reading is no longer paced, and is done at every start.
While more than f members are down or behind, there is no election. That is a new wait in an even cluster of six or more, with exactly half of it down or behind. It is more than the f that are promised.
By reading, it is also new if the leader dies in the moment before a restarted node hears that it is admitted. And a node that is behind cannot lead, even if it alone reaches both sides of a partial partition.
A leader of 86b2857 may still try to hand over to such a node, so wait for `up` between the restarts of an upgrade. No format changes. [The journal](../catching-up.md#what-it-costs) has the measured wait.

**Known issue.** In some cold starts, and when the leader of a cluster in format 27 is removed, a node may vote or lead before it has caught up, though the others could do without it. It answers no client early, and no data is at risk. Nothing needs doing.
