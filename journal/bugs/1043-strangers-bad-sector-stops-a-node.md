# 1043. Another program's bad sector stops a sound node

**Status:** fixed

**Found by.** A tester of the fix of [bug 809](809-fast-commit-forgets-a-move.md), which caused it.

**How it showed.** Another program on the same ext4 kept rewriting a page whose sector failed. The node stopped with "the disk failed" as soon as it made a segment.

**Cause.** [The full sync](../durable-writes.md) forgave the first `syncfs` and let the second decide. But that too reports any file's failure, and the page was dirty again by then.

**Fix.** After either fails, the inode is touched and synced, and that decides. `syncfs` does all its work though another file fails, and a journal whose commit has failed refuses every later sync.

| Elsewhere | Verdict |
|---|---|
| No journal shows, and the kernel's `fsync` [may skip the inode or the flush](521-ext4-without-a-journal-skips-syncs.md) | Only `syncfs` can prove the write there, so one more must succeed, or the node stops. 370d2925 stops there too |

**Test.** `another_programs_failed_writes_stop_no_node` in `crates/cli/tests/operate/disks.rs`.

**Cost.** The table of mended kernels is back, though only for this case.
