# 272. A node goes on writing to files that were deleted or replaced

**Status:** fixed

**Found by.** A tester of the core, at 6c73e848.

**How it showed.** An older copy of a running node's directory was put back file by file, as `rsync` does it. Fifteen scrubs later the same was done to a second node of three, and `status` still said that one more could fail.
The third lost its disk in a power cut. A counter then read 20, where 70 had been acknowledged. With the files deleted instead, all data was gone.

**Cause.** A node keeps up to 16 files open. Its writes, its syncs and its scrub all went to inodes that no longer had a name, and succeeded.

**Fix.** Before each operation on an open file, the node checks that its name still leads to that inode. If not, the operation fails, and the node stops as for any error of its disk. At its next start the directory is an old or an empty one, and it catches up.
A file that is not open is found by name, so the scrub has always seen what became of it.
Twice in each period of the scrub, the node also stops if another data directory has taken its path. If the path leads nowhere, or to an empty directory, it [goes on in its own](10-log-leaves-its-directory.md): a node of one that was started again there would have no data at all.

**Test.** `a_file_that_is_deleted_or_replaced_while_it_is_open_is_neither_written_nor_read` in `crates/harbor/src/disk/tests.rs` covers writes on threads, asynchronous writes and reads. Without the fix they succeed. `a_file_whose_whole_directory_was_replaced_is_not_written` covers the path.

**Review.** A second tester found that the first case holds in five variants. No sound node stopped, on ext4, xfs, btrfs, tmpfs, overlayfs or FUSE, or under backups by copy and by hard link. NFS was not tried.
That tester lost the same writes by replacing whole directories, which the check of the path now ends. A third repeated those cases, and changed the path in 11 ways: all held.

**Cost.** One more system call for each operation on the disk. A node also stops if its files are replaced by true copies, or if it may no longer search its directory. A node of one stops too, though it alone still had the data in memory; if its path now leads to an older copy, its next start serves that copy, since [it cannot tell](101-old-disks-with-old-files.md). An idle node notices only at its next write or scrub. A replaced directory counts as sound until the next scrub, as damage does.
