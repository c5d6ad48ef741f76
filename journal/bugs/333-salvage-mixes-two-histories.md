# 333. A salvage believes a disk or table of another history

**Status:** fixed

**Found by.** A second reader, on real processes. Of three nodes, two were put back to older copies and started by writing off the third, as an operator may try before a salvage.

**How it showed.** With all three disks, the backup had 0 keys, where either side alone gave all of its own. If the old copies had run for longer, it said `Complete`, though the third disk showed 649 acknowledged transactions that it lacked.
Tables from before the attempt silently took the place of what the disks held. A disk that had been founded anew counted as a member's, and gave `Complete` too.

**Cause.** Only a forced start was expected to fork a history. A source with the same log id and an earlier view passed for one that is behind, so its start of the log, and its last durable epoch, were applied to the other side.

**Fix.** One function, `Chosen::is_apart`, judges disks and tables by all that they show: [their lineage, their view's root, and how far they got](../salvage.md#which-history). Saved tables carry their lineage.

**Test.** `a_disk_or_table_that_old_copies_have_left_behind_is_apart_and_changes_nothing`, `two_views_that_have_one_id_are_not_mixed` and `a_disk_or_table_of_a_second_founding_is_apart`, in `crates/sim/tests/log/salvage.rs`. Every random run within the promises asserts that no disk is apart.
