# 521. On ext4 without a journal, older kernels' syncs leave writes undurable

**Status:** fixed

**Found by.** Reading `fs/ext4/fsync.c` for [lending](../lending.md).

**How it would show.** A power cut loses acknowledged writes, or a whole new segment.

**Cause.** Two bugs of Linux, in `ext4_fsync_nojournal`.

| Kernels | A sync may skip | Because |
|---|---|---|
| 5.5 to 6.4 | The device's flush | It returns early if the inode is clean, as after any overwrite |
| Before 7.0, 6.19.11, 6.18.21, 6.12.80 and 6.6.131 | The inode, with the file's length and extents | It writes the inode's block only if the inode is marked dirty. Converting an extent does not mark it, and background writeback clears the mark before the block is written. Commit 1308255bbf84 mends that |

**Fix.** Every sync goes through `os/syncs.rs`, which adds `syncfs` unless that is proven needless: by the kernel's version, by another type of file system, or by a journal that sysfs shows.
Under an overlay, every ext4 of the machine must show one. Whatever cannot be read counts as the worst case, so a failure to detect costs only speed.

- Where inodes may be skipped, `syncfs` follows each change of a file's length or extents. For a segment that is once, as it is prepared. A node remembers it while the file is closed, so lending and reuse pay nothing.
- `syncfs` flushes *before* its last wait for the inodes' blocks (`sync_filesystem`), so another flush follows it.
- Where flushes may be skipped, which we assume before 6.5, `syncfs` follows every sync, members do without AIO, and the node warns that it is slow.

No kernel syncs the maps of free blocks without a journal, so such a file system needs `e2fsck` after a power cut, for any program.

The table of kernels has since given way to [one rule](../durable-writes.md).

**Tried.**

| Option | Verdict |
|---|---|
| Touch the inode before each `fsync` | Racy: writeback can clean it in between |
| Make up only where the lack of a journal is detected | Fails under an overlay, and on the unsafe side |
| `RWF_DSYNC` on direct writes | Without FUA it ends in the same function, and it never covers the inode |
| `syncfs` everywhere, with no detection | It waits for every other program's writes too. In an earlier trial, `syncfs` on the path of a growing log took the main job's p99 from 119 ms to 294 |

**On a real kernel.** Debian's 6.1.170 in QEMU, with one node. These are the device's flushes during 30 acknowledged `SET`s. The skipped inode is known only by reading.

| | Before | After |
|---|--:|--:|
| No journal | **2** | 62 |
| A journal | 63 | 62 |

**The cost is not settled.** The hosts of [our later runs](../log-bytes.md) had 6.18.44 and 7.3, and so paid none. We ran the flat job for 5 s with a million objects, once each and in this order, with [a patch](../../experiments/syncing/syncfs-beat.patch) that feigns the version. Other work on the machine outweighed the differences.

| | p50 / p99, ms | The log's mean / p99 |
|---|--:|--:|
| No `syncfs` | 375 / 842 | 88 / 140 |
| `syncfs` for each new segment | 179 / 579 | 82 / 138 |
| ... which all members put off to the next tenth of a second, so that they share its work. Not adopted | 82 / 138 | 51 / 80 |

**Tests.** `bug_521_every_acknowledged_write_was_flushed_by_an_old_kernel_without_a_journal` in `crates/cli/tests/operate/disks.rs` cuts the power under a feigned old kernel, whose `fsync` and `fdatasync` do nothing. 9fe499d3 fails it.
