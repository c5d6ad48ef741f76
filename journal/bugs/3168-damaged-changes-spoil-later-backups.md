# 3168. Damage in a file of changes spoils the states after later, intact full backups

**Status:** fixed

**Found by.** A tester of backups, on real processes.

**How it showed.** One bit was flipped in a commit that two later full backups had. The latest state was refused.

**Cause.** A file ended only at 64 MiB, and a restore read and checked it from its first page.

**Fix.** Each full backup begins a new file. A restore also passes over a damaged page if the next shows that it lay before the backup, which helps archives of format 31 too. Each page has about 20 more bytes.

**Test.** `bug_3014_with_any_file_lost_damaged_or_misdated_each_state_is_right_or_refused` in `crates/harbor/src/backup/archive/tests.rs` damages the first file, and demands all states from the second full backup on.
