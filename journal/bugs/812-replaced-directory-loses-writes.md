# 812. A lone node goes on acknowledging into a directory that was replaced

**Status:** fixed

**Found by.** A tester who followed up earlier leads, at 370d2925.

**How it showed.** A running node's directory was moved aside, and a copy took its path. The node acknowledged some 350 more writes. After a clean restart none was there.

**Cause.** The fix of bug 272 looked at the path twice a day. And nothing told the copy what it lacked.

**Fix.** The path is checked after each sync, before the write counts. It is also checked each second while the node is awake, for one that is idle or has lent its segment, and at a stop.
A node that finds a copy of its directory there adds [its marks](../marks.md) to that, and stops. A start on a copy that lacks an acknowledged write then refuses to serve, until the real directory is put back.

| Elsewhere | Verdict |
|---|---|
| A member whose hub writes for it | It may be counted for up to a second after the swap. Its next start treats the copy as an old disk, one of the f |
| A node that is killed before it has looked | It has acknowledged nothing since the swap. The copy is then a disk that was put back while its node was stopped |
| A running `rsync --delete` | See [bug 1040](1040-copy-put-back-file-by-file.md) |

**Test.** `a_lone_node_whose_directory_is_replaced_by_an_older_copy_neither_goes_on_nor_serves_that` in `crates/cli/tests/operate/older_copies.rs`, and `a_file_whose_whole_directory_was_replaced_is_not_written`, which no longer makes the check itself.

**Cost.** Two system calls for each sync, and for each second. On file systems other than ext4, a plain member's write takes one more turn of its loop.
