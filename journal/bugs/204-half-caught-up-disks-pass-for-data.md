# 204. `force-start` takes disks that have only begun to catch up for a majority with data

**Status:** fixed

**Found by.** A tester of the operator's tools, at 9458b94e.

**How it showed.** Two disks of five were replaced, and a third node lagged. While they caught up, the two nodes with every write were cut off from them, and still answered the command. It forced a start without those, and 0 of 300 keys were left.

**Cause.** The last mend of [bug 179](179-forced-by-a-cut-off-node.md) counted every disk that had a segment. An emptied one has that as soon as it enters a view.

**Fix.** `force-start` forces nothing while a node answers that its coordinator does not hear (`crates/admin/src/cluster/coordinator.rs`). It no longer judges which disks have data.
The first fix did, by whether a disk knew that it was behind. But one that was put back to an older copy cannot know, so two of those still left out the third.

**Test.** `nor_by_a_majority_of_disks_that_have_fragments_and_are_behind` and `nor_by_a_majority_of_disks_that_were_put_back` in `crates/cli/tests/operate/membership.rs`. Each failed first.

**Review.** The first fix held when a tester ran its case. So did the second, for emptied founders that restart while they catch up, in formats 27 and 28, and for founders killed at birth.

**Cost.** A node that is cut off must be stopped before a start is forced without it, even if its data is old.
