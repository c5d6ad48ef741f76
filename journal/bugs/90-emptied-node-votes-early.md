# 90. An emptied node votes and answers before it has caught up

**Status:** fixed

**Found by.** The outside check of the promises, at 86b2857.

**How it showed.** A node of three was started on an empty disk. While still `catching-up` it answered a read, and its vote elected a leader. No answer was wrong.

**Cause.** By design, a node got its vote when Raft readmitted it. By then it had Raft's whole log, but not its fragments. Its answers come from its hub, and never from its disk, so serving did not wait either.

**Fix.** Until it has caught up, a node holds its transactions and scans, and neither votes nor stands (`Joining::abstains`). It does not refuse while the cluster commits. This holds in every format.
The letter ends where nobody could catch up otherwise: in the first election of a cold start, and when a removed leader must hand over and all who stay are behind. And what such a node stores still counts toward a quorum, since that is how it catches up.
[The journal](../catching-up.md#where-the-letter-ends) has the argument. The model checker shows that a cluster never serves again without the first or the last of those, and `the_only_member_that_stays_may_crash_at_any_moment_of_a_shrink` shows the second.

That first fix left three votes that the others could do without, and a second one took them away.
An empty disk voted in every cold start that lacked a member. And it voted in a second cold start, since by then it had Raft's log. Now a disk records that it was found empty or lacking, until its node has caught up.
The coordinator lets only as many of those vote as a majority needs, unless the others have already failed to elect anybody.
Third, a removed leader could hand over to a node that was behind, though a sound one stayed. It now asks who has caught up, in every format, and waits for such a node.

**Test.** `an_emptied_node_catches_up_before_it_answers` in `crates/sim/tests/health.rs`, which was expected to fail, and `crates/sim/tests/catching_up.rs`. Without the fix the node answers, and its vote elects a leader. The first reproduction no longer shows.
The control plane's own tests have no log, so their harness now calls a node caught up once it is in a live view. None of their steps or assertions changed.

Without the second fix, three more failed: `an_empty_disk_has_no_vote_in_a_cold_start_that_can_do_without_it`, `a_node_that_was_behind_at_a_power_cut_has_no_vote_in_the_cold_start` and `a_removed_leader_hands_over_to_a_node_that_has_caught_up`.
The model checker has the coordinator's rule. With one vote more it finds a needless one, and with one fewer a cluster that never serves again.

**Review.** A second reader found no way to lose data, by reading: the fix only withholds votes. Stories showed two regressions. Both are mended, and their tests failed first.
A joiner that had restarted abstained, though it cannot catch up before its change has ended. If the leader died then, three sound nodes of four elected nobody (`a_newcomer_that_has_restarted_votes_if_the_leader_dies_while_it_joins`).
In format 27 a leader asked the same abstaining node to take over again and again (`a_leader_that_is_ignored_hands_over_to_another`).
By reading, a node that is `catching-up` and may stand was also passed over when it alone reached the absentees. That is mended too, with no test of its own. The reader also found the three needless votes. Their fix is left for a second reader.
A third reader read both repairs, and saw both tests fail without them. A node that is leaving does not pass for a joiner, and a leader that is ignored goes on with its work. Nothing was found.
A tester ran 26 blackouts with empty disks, and 17 rollbacks to 86b2857 just after such a start. No answer was wrong. Votes were not observed directly.

**Cost.** After every start, clients wait until the node has read its log back, and for a checkpoint of all the data if it lacks an epoch that it may have acknowledged. That reading is no longer paced, and is done at every start.
While more than f members are down or behind, there is no election. That is a new wait in an even cluster of six or more, with exactly half of it down or behind. It is more than the f that are promised.
By reading, it is also new if the leader dies in the moment before a restarted node hears that it is admitted. And a node that is behind cannot lead, even if it alone reaches both sides of a partial partition.
A leader of 86b2857 may still try to hand over to such a node, so wait for `up` between the restarts of an upgrade. No format changes. [The journal](../catching-up.md#what-it-costs) has the measured wait.
The second fix has two new messages, so in a cold start of format 27 those two needless votes remain. The mark is one more byte after the saved Raft log, which older builds ignore, by reading.
A cold start that spares votes may have a bare majority. If that elects nobody, it takes another, some 5 s later.
