# 810. With ext4's journal on another device, a write that grows a segment is never flushed

**Status:** fixed

**Found by.** A tester of the log and the disks, at 370d2925.

**How it showed.** On Linux 6.1, with external journals and `data=writeback`, three nodes acknowledged an `MSET` of 2.7 MB. It was gone after a power cut.

**Cause.** Any ext4 with a journal was trusted. But the sync of a changed inode leaves the flush to the journal's commit, and before Linux 6.15 that may flush only the journal's device.

**Fix.** A file that has grown gets [the full sync](../durable-writes.md), which ends with an `fdatasync` that has no commit left to rely on.

| Elsewhere | Verdict |
|---|---|
| The first record of a segment that is not yet allocated | Fixed: it grows the file |
| A file that grows within its last block | Fixed: only its extents were compared, and now its length is too |
| A hub's flush just after `identity.toml` was written | Fixed: it flushes through a file that never changes |
| The first write to a file whose inode the kernel has just read | Fixed, from our knowledge of ext4, with no test: the journal is committed, and the file synced again |

**Test.** `a_write_that_makes_a_segment_grow_outlasts_a_power_cut_though_its_files_syncs_flush_nothing` in `crates/cli/tests/operate/disks.rs`, which feigns the flaw. The tester's script passes on a real 6.1.

**Cost.** That of [bug 809](809-fast-commit-forgets-a-move.md).
