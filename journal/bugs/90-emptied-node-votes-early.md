# 90. An emptied node votes and answers before it has caught up

**Status:** fixed

**How it showed.** A node of three was started on an empty disk. While still `catching-up` it answered a read, and its vote elected a leader. No answer was wrong.

**Cause.** By design, a node got its vote when Raft readmitted it. By then it had Raft's whole log, but not its fragments. Its answers come from its hub, and never from its disk, so serving did not wait either.

**Fix.** Until it has caught up, a node holds its transactions and scans, and neither votes nor stands (`Joining::abstains`). It does not refuse while the cluster commits. This holds in every format.
The letter ends where nobody could catch up otherwise: in the first election of a cold start, and when a removed leader must hand over and all who stay are behind. And what such a node stores still counts toward a quorum, since that is how it catches up.
[The journal](../catching-up.md#where-the-letter-ends) has the argument. The model checker shows that a cluster never serves again without the first or the last of those, and `the_only_member_that_stays_may_crash_at_any_moment_of_a_shrink` shows the second.

**Test.** `an_emptied_node_catches_up_before_it_answers` in `crates/sim/tests/health.rs`, which was expected to fail, and `crates/sim/tests/catching_up.rs`. Without the fix the node answers, and its vote elects a leader. The first reproduction no longer shows.
The control plane's own tests have no log, so their harness now calls a node caught up once it is in a live view. None of their steps or assertions changed.

**Review.** Left for a second reader.

**Cost.** After every start, clients wait until the node has read its log back, and for a checkpoint of all the data if it lacks an epoch that it may have acknowledged. That reading is no longer paced, and is done at every start.
While more than f members are down or behind, there is no election. That is a new wait only in an even cluster of six or more, with exactly half of it down or behind. No format changes.
