# 3170. `--overwrite --prefix` does not say that it has left a mixture

**Status:** fixed

**Found by.** A tester of backups, on real processes.

**How it showed.** 37 newer keys stayed under the prefix, and the command said only that no other key was changed.

**Cause.** The count of kept keys was of the whole cluster, so the command left it out.

**Fix.** It counts the keys with the prefix, and prints that. The homes filter that walk.

**Test.** `bug_3170_the_restore_of_a_prefix_counts_the_keys_that_it_has_kept_there` in `crates/harbor/src/backup/restore.rs`.
