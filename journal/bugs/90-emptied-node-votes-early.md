# 90. An emptied node votes and answers before it has caught up

**Status:** open

**How it showed.** A node of three was started on an empty disk. While still `catching-up` it answered a read, and its vote elected a leader. No answer was wrong.

**Cause.** By design, a node gets its vote when Raft readmits it (`views/joining.rs`). By then it has Raft's whole log, but not its fragments. Its answers come from its hub, and never from its disk, so serving does not wait either.

**Tried.** Nothing yet. The fix to try: keep a restarted member a learner, with a vacant voter id in its place, until it says that it is sound (`views/condition.rs`), and hold its clients meanwhile.
Catching up needs a live view, and so a majority of votes. So a cold start needs a rule of its own, and so do two restarts in turn (trap 20). The model checker must have both first.

**Test.** `an_emptied_node_catches_up_before_it_answers` in `crates/sim/tests/health.rs`, which is expected to fail. It shows the answer, and not the vote.

**Cost.** None yet. The fix would keep a node's clients waiting for a checkpoint of all the data.

**Known issue.** A node on an empty or old disk votes and answers clients before it has caught up, though no wrong answer has come of it. Route clients by `/ready`, which waits for that.
