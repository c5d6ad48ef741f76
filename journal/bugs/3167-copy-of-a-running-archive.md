# 3167. A copy of a running archive cannot be restored

**Status:** fixed

**Found by.** A tester of backups, on real processes.

**How it showed.** The names were listed, the follower ended its newest file, and the files were then read. The copy was refused for lack of a file that had not existed when it began.

**Cause.** The mark that a later file exists was within the earlier file, and so was read later than the names.

**Fix.** That mark is now [an empty file](../archives-by-position.md#how-a-lost-file-shows), which is listed with the others. The loss of the last file still shows.

**Test.** `bug_3167_a_copy_of_the_files_that_were_listed_before_the_next_was_begun_restores` in `crates/harbor/src/backup/archive/tests.rs`.
