# 4122. Ctrl-C of a plain backup leaves the cluster keeping every write, and no command ends that

**Status:** fixed

**Found by.** A tester of the operator's tools, on real processes.

**How it showed.** A backup had started over, and then got SIGINT. Every later write was kept as a patch, even after `--stop-following` had said otherwise.

**Cause.** Only the backup's own end gave its lease back. The root ended one only in a view that had lasted 20 minutes, and each flush begins a new view.

**Fix.** The command gives its lease back at SIGINT or SIGTERM, and `--stop-following` ends all leases: a backup that still runs then starts over. After a kill, the root ends a lease 20 minutes after it first saw it, in whichever view.

**Test.** `bug_4122_a_killed_backups_lease_ends_however_often_the_view_changes_or_when_the_operator_says` in `crates/harbor/src/backup/archive/instalments.rs`.
