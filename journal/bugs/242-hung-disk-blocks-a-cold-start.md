# 242. Beside a hung disk, a restart stops the cluster, and `write-off` does nothing

**Status:** fixed

**Found by.** A tester of the operator's tools, at 32882645.

**How it showed.** One follower's disk hung, and a sound node restarted, so that together they were half the members or more. Nothing committed again, in 9 runs of 9 with 3 to 6 nodes. `write-off` and `force-start` gave up after a minute. No data was at risk.

**Cause.** The hung node answered heartbeats, so the leader stayed. But it saved nothing, so the entry that would admit the restarted node never committed. With a leader, no cold start begins.

**Fix.** A leader steps down if it has committed nothing for 12 s, a node asks to join, and the voters' majority needs one that cannot work (`views/leader/mod.rs`). The hung node cannot save a vote, and keeps out of the cold start that follows.
The same holds if the disk hangs halfway through the admission. The disk may be only slow, so a node that is elected again waits four times as long each time. Who may vote, coordinate or count is unchanged.

**Test.** `a_restart_beside_a_hung_disk_ends_as_it_would_beside_a_dead_node` in `crates/sim/tests/health.rs` fails without the fix. So does the test of each find below.

**Review.** A tester found that `force-start` still never ended, since it waits for every member that answers. It now refuses while a member's disk hangs, and says to write that off or to stop it (`nor_beside_a_hung_disk`, beside the rule).
The library's `force_start`, or one that is under way when a disk begins to hang, waits until that node is stopped. A tester saw a first `force-start` take its full minute, as the hang was not yet flagged. Both are in [bug 226](226-bare-majority-with-a-slow-node.md).

A second tester attacked this fix and those of bugs 243 and 248 to 251. All 90 histories were strictly serializable. The first cases held on 3 to 6 nodes, but there were three finds. Their fixes held for a third tester, in whose runs every restart ended.

| Find | Fix | Test |
|---|---|---|
| A regression: beside a disk that took over 12 s for a sync, each leader stepped down just too soon, and a restart never ended | The limit grows | `a_restart_beside_a_very_slow_disk_ends_by_itself` |
| The bug remained if the disk hung while the voter configuration was joint | A node that waits for its old voter id to be dropped counts as one that asks to join | `a_disk_may_hang_at_any_step_of_an_admission` |
| After the step-down, `status` said "no majority is within reach", and named a forced start | Where a majority answers, it advises a write-off (`views/bootstrap.rs`) | `a_majority_beside_a_hung_disk_advises_a_write_off_and_no_forced_start` |

**Cost.** It takes 12 s longer than beside a dead node. Beside a disk that takes over 12 s for a sync, a restart takes longer than before the fix: 91 to 117 s at 13 s a sync, where it was 65 s, 140 s at 20 s, where it was 100 s, and 270 s at 30 s, where it was 150 s. If the disk turns that slow in the middle of the admission, it takes 39 s, where it was 13 s.
