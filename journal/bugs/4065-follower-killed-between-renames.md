# 4065. A follower that is killed between two renames leaves an archive that is called damaged

**Status:** fixed

**Found by.** A tester of archives, on real processes.

**How it showed.** After a gap, the follower was killed once the new changes had their name, and before their full backup had. The latest state was refused, and after another gap `--check` failed for good. No release had it.

**Cause.** Any run with no full backup passed for one that had lost it, and the next follower went on with that run.

**Fix.** The file before a run is marked as ended only after both renames. So a last run with neither that mark nor a backup is not yet part of the archive. Readers pass over it, and the next follower deletes it.

**Test.** `bug_4065_a_follower_may_be_killed_between_naming_a_run_and_its_full_backup` in `crates/harbor/src/backup/archive/tests.rs`.
