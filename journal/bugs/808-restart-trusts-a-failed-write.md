# 808. After a failed write, a restart trusts the page cache

**Status:** fixed

**Found by.** A tester of the log and the disks, at 370d2925.

**How it showed.** A lone node ran where `O_DIRECT` is refused. The write that opened a reused segment failed, and the node stopped. It was started again, and acknowledged 50 writes. After a clean stop and a remount all were gone.

**Cause.** Linux keeps a page whose write has failed, and marks it clean. So the start synced nothing, read an opening that the disk did not have, and wrote behind it. After the remount the segment had the opening of its earlier use, and passed for free.

**Fix.** Every read first drops the file's cached pages (`disk/file.rs`), whether or not the file was opened with `O_DIRECT`. It is part of [one rule](../durable-writes.md).

| Elsewhere | Verdict |
|---|---|
| File systems that accept `O_DIRECT` and ignore it; the scrub; the `views` files | Fixed by the same call |
| A disk that loses the write of an opening, and reports success | That is damage. One or two nodes now refuse to serve, by [their marks](../marks.md). In a larger cluster the disk counts as an old one from its next start |
| The scrub checks no opening | It still does not. A damaged one only makes a start read the segment whole |

**Test.** `a_read_comes_from_the_disk_though_the_cache_has_the_page` in `crates/harbor/src/disk/tests.rs`.

**Cost.** One system call for each read.
