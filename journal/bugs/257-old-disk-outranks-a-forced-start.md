# 257. One disk from the other side of a forced start outranks the cluster, and costs every write since

**Status:** fixed

**Found by.** A tester, at 6c73e848. It is as old as 86b2857. A developer found the second case, while attacking the fix of the first.

**How it showed.** A forced start served, from a survivor that had missed two cold starts. Later the power failed, and one node started on a disk from before that start.
The cluster stayed stopped, and neither a write-off nor erasing that disk helped. A second `force-start` left 0 of 100 new keys, in 7 runs of 7.
The second case is the mirror image. A forced start was undone after it had opened two views, but one of its disks was not erased. The next cold start took that log, and served without the writes since.

**Cause.** A cold start takes the log with the highest group number. A forced start counted on from the highest that it had heard of, which may be below that of a lost disk.
And a node [refused a forced start's log](252-failed-forced-start-drops-later-writes.md) only until that had recovered a second view.

**Fix.** A forced start's group number skips to the next million, as its view's does (`views/bootstrap.rs`). So its log outranks those from before it.
A node that had no part in that start refuses the log while it has no live view, however many it has had, unless its history still shows that node's last view (`ClusterState::is_forced_past`).
The model checker does not cover a forced start. In other starts a node only refuses more than it did.

**Test.** `nor_does_such_a_disk_outrank_that_start` and `a_disk_of_a_forced_start_that_was_undone_after_several_views_costs_no_write`, in `crates/sim/tests/log/forced.rs`. Each fails without its half of the fix.
In the tester's script, on 3 and 5 nodes, the old disk now keeps out, and a write-off ends the stop with every key.

**Review.** Not yet attacked.

**Cost.** Both losses become the stops of [bug 235](235-old-leader-of-a-forced-start.md), which erasing the odd disk ends. Those stops are now more likely. A disk from before a forced start may stop a cold start however long ago that was, and a disk of an undone start always does.
Two forced starts that know nothing of each other still get the same number. An older release that coordinates a forced start skips nothing. No format changes.
