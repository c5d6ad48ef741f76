# 811. A cluster of two takes damage before its last records for a torn write

**Status:** fixed

**Found by.** A tester of the log and the disks, at 370d2925.

**How it showed.** A pair acknowledged 40 concurrent writes, and was killed. One byte of the same write was damaged on each disk, with intact records behind it. The pair served without up to 11 writes, and said "Healthy".

**Cause.** Many epochs are in flight, so a later record need not say that the damaged one was durable. The recovery then ended the log at the hole.

**Fix.** A recovery refuses if more than f members lack the epoch after the log's end, and have had a later one or were emptied (`reports.rs::check_end`).
One or two nodes also record each epoch in [a file of its own](../marks.md) before they acknowledge it. That file remembers found damage too, until the node has caught up.

| Elsewhere | Verdict |
|---|---|
| The same epoch damaged on more than f disks of a larger cluster | Fixed, if records follow it. The very last records of more than f disks of three or more still pass for torn, which is beyond the promise |
| The last records of both disks of a pair; a lone node's last write and the record after it (the rest of bugs 12 and 105) | Fixed by the marks |
| A salvage of such disks | It reads the marks, and so reports a gap |

**Test.** `a_hole_before_the_last_record_of_every_disk_is_no_torn_write`, `a_pair_refuses_to_serve_if_its_last_write_is_damaged_on_both_disks` and `a_lone_node_refuses_to_serve_if_the_whole_end_of_its_log_is_gone` in `crates/sim/tests/log/damage.rs`, and `found_damage_is_remembered_through_a_restart_until_it_is_mended` in `scrub.rs` beside it.

**Cost.** Format 30. A pair's commit waits for two syncs, where it waited for one. A lone node's waits for two as before, and its log takes a page less.
