# 2261. A script that calls `KEYS` starts a backup over

**Status:** fixed

**Found by.** [The check of the promises](../promise-checks.md#with-handovers-spreading-and-streams), by reading, and then on five nodes.

**How it shows.** With such a script every half second, one of two backups of 100,000 keys gave up after ten tries: "a restore or a flush has come between". The other was right. The runbook says that a backup goes on through any number of changes of view.

**Cause.** The script writes the marker of a flush that is about to begin. `crates/harbor/src/backup/archive/instalments.rs` gives up at any patch of the marker.

**Fix.** It gives up at none. No snapshot begins in the midst of a flush or a restore, so each instalment is of a whole state, and the patches between two are exact whoever wrote them.

**Test.** `a_backup_goes_on_through_a_script_that_lists_keys_and_through_a_flush` in `crates/harbor/src/backup/archive/instalments.rs`.

**Cost.** After a flush or a restore, the backup holds an entry in memory for each object that that wrote.
