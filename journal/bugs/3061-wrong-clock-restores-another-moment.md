# 3061. One node's wrong clock makes `restore --to` give another moment

**Status:** fixed

**Found by.** A tester of backups, on real processes.

**How it showed.** A node with no role and a slow clock served a full backup. A restore to a time before a bad write then had that write. With a fast clock, a moment that the archive lacked was not refused.

**Cause.** Full backups and the present were dated by whichever node answered, and a time chose its full backup by that date. The follower also subtracted one node's time from another's.

**Fix.** The commits' dates [turn a time into a position](../archives-by-position.md#which-full-backup-a-time-needs), and that chooses the backup. The hub dates each page of the feed, which adds about six bytes to it. The follower schedules by its own clock.

**Test.** `bug_3014_with_any_file_lost_damaged_or_misdated_each_state_is_right_or_refused` in `crates/harbor/src/backup/archive/tests.rs` misdates full backups by an hour each way.
