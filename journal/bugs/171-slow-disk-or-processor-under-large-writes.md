# 171. A role holder with a slow disk or processor keeps its roles while its large writes never pause

**Status:** open

**Found by.** A reader of the fix of [bug 133](133-large-writes-excuse-a-slow-holder.md), whose cost names both cases.

**How it showed.** In the simulator, a hub's disk took 400 ms more for each operation, and it wrote 4 MB four times a second. It still had its roles after 8 s. With one such write it handed over. A hub that seldom runs keeps them too. Only time is lost.

**Cause.** Bulk work excuses any lateness of the disk, and any of the node's that is not steady (`views/leader/detector.rs`).

**Tried.** The fix of bug 133, which finds slow links. A sound node under that load is late by turns as well, and `a_hub_that_is_late_only_while_it_writes_large_values_keeps_its_roles` forbids judging it. Nothing was tried for the disk.

**Test.** `a_hub_with_a_slow_disk_hands_over_though_it_writes_large_values_without_a_pause` in `crates/sim/tests/slow_holders.rs` is expected to fail.

**Review.** None yet.

**Cost.** None.

**Known issue.** A role holder whose disk or processor is slow keeps its roles for as long as it moves values of megabytes without a pause. Restart that node, which hands its roles over.
