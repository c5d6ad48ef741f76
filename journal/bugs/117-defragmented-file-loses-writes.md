# 117. A power cut just after a log was defragmented loses acknowledged writes

**Status:** fixed

**Found by.** A developer who tried [the fine print](../fine-print.md) (F20).

**How it showed.** Three nodes ran on [a disk that forgets](../syncing.md#is-it-durable). The blocks of two nodes' segments were moved, with the call that `e4defrag` makes. A write was acknowledged, the power was cut, and the third node's disk was erased.
The cluster came back without that write, and with no complaint. The documents warned of this only for shared flushes, but it happened without them too.

**Cause.** ext4 commits such a move with its journal, up to 5 s later. Neither a flush of the device nor `fdatasync` hastens that. So after the cut the file had its old blocks, and the write lay in the new ones.

**Fix.** After each direct write on ext4, a node asks where the file's blocks are (`disk/extents.rs`). If they are not where they were at its last `fsync`, it makes another before the write counts.

**Test.** `a_write_outlasts_a_power_cut_though_its_file_was_just_defragmented` and `so_does_one_that_a_hub_flushed_for_its_members` in `crates/cli/tests/operate/disks.rs`. Without the fix, both read the older value.

**Review.** Left for a tester.

**Cost.** One more system call for each write to the log, and on a plain member one more turn of its loop. No format changes.
