# 4006. One full disk fills the others, and stops the cluster

**Status:** fixed

**Found by.** A tester of this round's fixes to room, on real processes. The fix of [4002](4002-a-full-disk-stops-its-node.md) had brought it in, and no release had it: there the full node died, and the others served.

**How it showed.** Three nodes had disks of the advised size, and another program filled one. Under overwrites of 1 MB the other two filled within 45 s. In most runs neither room on the first nor a restart of all helped.

**Cause.** A checkpoint's step was sized, or forbidden, by the least room of any member, while writes are refused only for a majority's. And a home planned from the log's start on its own disk, which stands still while that is full.

**Fix.** While writes go on without the full members, steps are sized without them too. A home whose disk is full plans from the start that its hub knows.
With that, seed 19 of the runs on finite disks had a write refused, for [the segments that earlier keepers leave](4003-short-disks-can-still-run-out.md). Those were trimmed only once a disk was tight. They now are once it has under four reserves free, which is what the log's budget leaves. Of the seeds 0 to 139, two failed with the old rule, one with two reserves, and none with four.
On short disks with stores, a change of view so costs a checkpoint sooner.

**Test.** `bug_4006_one_full_disk_does_not_fill_the_others` in `crates/sim/tests/log/room.rs`. The tester's script showed the bug in two runs of two before, and in none of three afterwards.
