# 3010. Running members miss a store that is put back

**Status:** fixed

**Found by.** A tester of stores, on real processes at 4d2deb90.

**How it showed.** Three stores were replaced in turn by copies that were 600 commits old, while their members ran. `status` stayed healthy. The next start of all was refused.

**Cause.** Only a process's first pass compared the store's mark with its bookmark.

**Fix.** Each pass compares every mark with the furthest that the member knows of. A hub that dismisses a keeper says how far that had marked, and a pass tells a copy of the marks from the original by its inode and birth. So a copy that is one write old is noticed too.
A copy that is poured over the store keeps the files' inodes, and the keeper would have hidden it with its next mark. So a keeper resigns if the date of its file of marks is not the one that it left. That costs two `fstat` calls for each write. The date is taken after the sync: our first try took it before, and every keeper resigned at its first pack, since a sync may touch the file. [The design](../belief.md#stores-that-are-a-little-old) lists what only the scrub or a restart finds.

**Test.** `bug_3010_running_members_notice_a_store_that_is_put_back_however_little` in `crates/sim/tests/log/belief.rs`, and `bug_3010_a_write_does_not_count_once_an_old_copy_is_poured_over_the_marks` in `crates/harbor/src/disk/tests.rs`.
