# 242. Beside a hung disk, a restart stops the cluster, and `write-off` does nothing

**Status:** fixed

**Found by.** A tester of the operator's tools, at 32882645.

**How it showed.** One follower's disk hung, and a sound node restarted, so that together they were half the members or more. Nothing committed again, in 9 runs of 9 with 3 to 6 nodes. `write-off` and `force-start` gave up after a minute. No data was at risk.

**Cause.** The hung node answered heartbeats, so the leader stayed. But it saved nothing, so the entry that would admit the restarted node never committed. With a leader, no cold start begins.

**Fix.** A leader steps down if it has committed nothing for 12 s, a node asks to join, and the voters' majority needs one that cannot work (`views/leader/mod.rs`). The hung node cannot save a vote, and keeps out of the cold start that follows.
Who may vote, coordinate or count is unchanged.

**Test.** `a_restart_beside_a_hung_disk_ends_as_it_would_beside_a_dead_node` in `crates/sim/tests/health.rs` fails without the fix.

**Review.** A tester found that `force-start` still never ended, since it waits for every member that answers. It now refuses while a member's disk hangs, and says to write that off or to stop it (`nor_beside_a_hung_disk`, beside the rule).
The library's `force_start`, or one that is under way when a disk begins to hang, waits until that node is stopped.

**Cost.** It takes 12 s longer than beside a dead node.
