# 117. A power cut just after a log was defragmented loses acknowledged writes

**Status:** fixed

**Found by.** A developer who tried [the fine print](../fine-print.md) (F20).

**How it showed.** Three nodes ran on [a disk that forgets](../syncing.md#is-it-durable). The blocks of two nodes' segments were moved, with the call that `e4defrag` makes. A write was acknowledged, the power was cut, and the third node's disk was erased.
The cluster came back without that write, and with no complaint. The documents warned of this only for shared flushes, but it happened without them too.

**Cause.** ext4 commits such a move with its journal, up to 5 s later. Neither a flush of the device nor `fdatasync` hastens that. So after the cut the file had its old blocks, and the write lay in the new ones.

**Fix.** After each write that must be durable, on ext4 or an overlay, a node asks where the file's blocks are (`disk/extents.rs`). If they are not where they were at its last `fsync`, it touches the file, and makes another before the write counts.

**Test.** `a_write_outlasts_a_power_cut_though_its_file_was_just_defragmented` and `a_write_that_a_hub_flushed_outlasts_defragmenting_and_a_power_cut` in `crates/cli/tests/operate/disks.rs`. Without the fix, both read the older value.

**Review.** A tester ran 76 power cuts under load with about 470 moves, and the real `e4defrag` under several mount options. The first fix still lost writes in three ways. All are mended, and the tester's scripts pass.
- `fsync` commits nothing if the move came after the write, and changed no inode. So the file is touched first.
- It left out overlays, as in a container with no volume. See `a_write_in_a_container_outlasts_defragmenting_and_a_power_cut`, which failed first.
- It left out the `views` files. `any_file_whose_blocks_have_moved_has_its_inode_changed_before_it_is_synced` in `crates/harbor/src/disk/tests.rs` checks this and the first, though with no power cut.
Another tester ran the three scripts against the mends, 24 runs with random pauses, and four more sets of mount options. Nothing was lost.

A program that moves a file away and back to the very same blocks, between two writes, would still pass unseen. `e4defrag` does not, since it moves a file only into fewer pieces. Btrfs and XFS held, but no tool could be made to move a file on XFS.

**Cost.** One more system call for each write to the log, and on a plain member one more turn of its loop. A write that makes a file grow is synced twice. No format changes.
