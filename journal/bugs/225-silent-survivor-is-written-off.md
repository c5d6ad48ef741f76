# 225. A forced start drops the log of a survivor that falls silent for 12 s, and reports success

**Status:** open

**Found by.** A tester. It is what is left of bugs [187](187-cut-off-after-its-order.md) and [202](202-forced-view-does-not-wait.md).

**How it showed.** Two disks of three were emptied. The third node had every write, and was killed or cut off for 30 s once the forced view had begun. After 12 s the command said that the cluster serves, and 0 of 300 keys were left, in 5 runs of 5.
The node then dropped its log. An absence of 5 s loses nothing. Before the fix of bug 202, 1 s was enough.

**Cause.** The names in the order bind only the coordinator. Once the group is founded, the leader writes off any member after 12 s of silence (`views/leader/survivors.rs`).

**Tried.** Nothing yet. The likely fix is to write off one that has taken part only on a later order that leaves it out. The leader would have to learn each order's names, and the command to choose them afresh.
Without that, a survivor that dies for good would hold the start up for ever, which `a_forced_start_goes_on_without_a_survivor_that_dies_before_it_reports` forbids.

**Test.** `a_forced_start_keeps_a_survivor_that_takes_half_a_minute_to_restart` in `crates/sim/tests/log/forced.rs` is expected to fail.

**Review.** None, as there is no fix.

**Cost.** None.

**Known issue.** If a node that takes part in a forced start falls silent for 12 s before it has reported its log, the start goes on without it, and `force-start` reports success. Writes that only it had are lost, and it drops its log when it returns. Copy the data directories first, and restart no node meanwhile.
