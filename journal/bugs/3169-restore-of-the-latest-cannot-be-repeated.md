# 3169. An interrupted restore of an archive's latest state cannot be run again

**Status:** fixed

**Found by.** A tester of backups, on real processes.

**How it showed.** The restore of a prefix was killed while the archive went on. The same command then said that another restore was unfinished.

**Cause.** The latest state was another by then, and so had another id.

**Fix.** With `--exact` or `--overwrite`, the restore of a prefix takes the place of any with the same prefix. With no flag, the command asks the cluster which state the unfinished one had taken for the latest, and finishes that.

**Test.** `bug_3063_the_restore_of_a_prefix_takes_the_place_of_any_of_the_same_keys_and_of_no_other` in `crates/harbor/src/backup/restore.rs`, and `bug_3169_a_restore_of_the_latest_state_is_finished_though_the_archive_has_gone_on` in `crates/cli/tests/operate/backup.rs`.
