# 3014. An archive's missing file is not noticed, and an old state is restored as the latest

**Status:** fixed

**Found by.** A tester of backups, on real processes.

**How it showed.** After a gap, the newest file of changes was deleted. `--check` said that the archive was intact, and a restore gave the full backup's state.

**Cause.** A full backup could be ahead of the changes, so a chain that ended early passed for a follower that had stopped. Nothing led from one run to the next.

**Fix.** [Files are named in an order that makes any lack a lost file](../archives-by-position.md), and an empty file says that a later one exists. The latest state is refused, too, if the full backup after a gap is missing. A full backup gets its name about a second later. An archive of format 31 cannot show one of these losses, and the restore then says that.

**Test.** `bug_3014_with_any_file_lost_damaged_or_misdated_each_state_is_right_or_refused` in `crates/harbor/src/backup/archive/tests.rs`.
