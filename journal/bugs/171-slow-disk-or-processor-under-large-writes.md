# 171. A role holder with a slow processor keeps its roles while its large writes never pause

**Status:** open

**Found by.** A reader of the fix of [bug 133](133-large-writes-excuse-a-slow-holder.md), whose cost names both cases.

**How it showed.** At first a slow disk did so too, which is mended. In the simulator, a hub's disk took 400 ms more for each operation, and it wrote 4 MB four times a second. It still had its roles after 8 s. With one such write it handed over. A hub that seldom runs keeps them too. Only time is lost.

**Cause.** Bulk work excused any lateness of the disk. It still excuses any of the node's that is not steady (`views/leader/detector/mod.rs`).

**Fix, for the disk.** Every member stores as much of a large write, so their disks can still be compared. Only a long poll makes the writer's seem slower, and that delays its answers too.
So bulk work now excuses a disk by twice the node's slowest recent answer, and no more.

**Tried, for the processor.** The fix of bug 133, which finds slow links. A sound node under that load is late by turns as well, and `a_hub_that_is_late_only_while_it_writes_large_values_keeps_its_roles` forbids judging it.

**Tried, and undone, for a hub's [shared flush](../shared-flushes.md).** The hub reported its flush as its disk's time, and then handed over. But only hubs flush, so they all seem slower than the usual node, and views also ended where every flush took 400 ms.
To compare hubs alone takes a new field in the answer to a heartbeat. With six cells, one such hub delayed no other cell's commits: their longest wait was 25 ms.

**Test.** In `crates/sim/tests/slow_holders.rs`, `a_hub_with_a_slow_disk_hands_over_though_it_writes_large_values_without_a_pause` failed without the fix, and the two after it guard the other side. The first of those fails if long polls excuse nothing.
`a_hub_with_a_slow_processor_hands_over_though_it_writes_large_values_without_a_pause` is expected to fail: its machine is four times slower.
So is `a_hub_whose_flushes_alone_are_slow_hands_over`. The test after it failed with what we tried.
On five real nodes with sound disks, in a debug build on a busy machine, 45 s of writes of 4.5 MB at every node ended no view.

**Review.** A tester gave a real hub syncs of 400 ms under 4 MB writes. It handed over, and did not when all disks were alike. A hub whose shared flush alone is slow keeps its roles.

**Cost.** No format changes. A role holder whose disk cannot keep up with large writes, where most can, now hands over.

**Known issue.** A role holder whose processor is slow keeps its roles for as long as it moves values of megabytes without a pause. So does a hub whose shared flush alone is slow. Restart that node, which hands its roles over.
