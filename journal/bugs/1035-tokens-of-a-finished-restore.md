# 1035. Tokens of a finished restore outlive `FLUSHALL`, and swallow writes

**Status:** fixed

**Found by.** A tester of backups and salvage, at 1c473572.

**How it showed.** Tuesday's backup was restored by mistake. After `FLUSHALL`, Monday's went in with no `--overwrite`. Tuesday's 300 payments were sent again and acknowledged, and none was applied.

**Cause.** The fix of [1021](1021-tokens-of-an-aborted-restore.md) counted tokens as part of another backup only after an abort.

**Fix.** However a loading ends, a hidden key keeps the backup's id, or says that there were several. Beside it, any receipt is an obstacle to another backup. The same backup may go in again, since it brings the writes of its own tokens.

**Elsewhere.** A restore that another replaced with `--overwrite` was forgotten too, and so was an abort once a later restore had finished. All three endings share `Marker::end_loading`. A restore that an older release finished has left no such key.

**Test.** `the_tokens_that_a_finished_restore_has_left_are_part_of_another_backup` in `crates/harbor/tests/library/backups.rs` failed before. The test of 1021 ended by demanding no obstacle while the aborted restore's token was still there. It now demands one.

**Cost.** One hidden key. In a cluster that was ever restored into, its own tokens stand in the way of another backup too, until their time is up.
