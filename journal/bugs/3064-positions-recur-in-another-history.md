# 3064. After disks are put back, an archive or a reader of the feed joins two histories

**Status:** fixed

**Found by.** A tester of archives, and a tester of clients, on real processes.

**How it showed.** A node went back to a copy, and its follower went on once the epochs had passed its position. The archive then restored accounts whose sum no state had had. A reader's copy kept 20 keys that the cluster lacked.

**Cause.** A position named only the cluster and an epoch, and a cluster that is put back comes to the same epochs again.

**Fix.** Each cold start draws a name, and [positions carry it](../archives-by-position.md#a-positions-history). The hub refuses one of another history, so every interface gets a gap, and a follower ends. A position's text has nine more characters. Raft's file, a backup's first frame and the files of changes have new shapes, and the old ones are still read.

**Test.** `bug_3064_no_reader_and_no_archive_goes_on_in_another_history` in `crates/harbor/src/backup/archive/tests.rs`, and the tests in `crates/core/src/types/position.rs`.
