# 3015. A burst of writes makes `--keep` delete an archive's whole history

**Status:** fixed

**Found by.** A tester of archives, on real processes.

**How it showed.** A job wrote faster than the follower's link could carry. Each gap took a full backup, each of those deleted the oldest, and after 15 s the moment before the job was gone.

**Cause.** `--keep` counted every full backup, whatever had brought it about.

**Fix.** Only a backup that began a whole period after the last such [counts](../archives-by-position.md#which-full-backups-count-for---keep). An archive with many gaps therefore takes more room.

**Test.** `bug_3015_a_burst_of_gaps_keeps_its_full_backups_and_deletes_no_older_state` in `crates/harbor/src/backup/archive/tests.rs`.
