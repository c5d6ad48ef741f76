# 4066. A restore from an archive cannot be run again once a new full backup has come

**Status:** fixed

**Found by.** A tester of archives, on real processes.

**How it showed.** A restore began while the follower was taking a full backup, and was killed. The same command then said that the cluster held part of another backup.

**Cause.** A state's id is the hash of its file. That had the changed keys last, and could have the full backup's date, so it depended on which full backup it was made from. The fix of [3169](3169-restore-of-the-latest-cannot-be-repeated.md) had relied on the position alone.

**Fix.** The changed keys are merged in, in the order of a snapshot, and the file that a restore loads has no date. A full backup that format 31 took in instalments is in another order, so a state that is made from it keeps an id of its own.

**Test.** `bug_4066_a_state_has_the_same_id_from_any_full_backup` in `crates/harbor/src/backup/archive/tests.rs`.
