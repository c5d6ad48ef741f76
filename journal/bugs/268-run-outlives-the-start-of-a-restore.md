# 268. A run that began before a restore sees half of it, and a `WATCH` turn commits there

**Status:** fixed

**Found by.** A tester.

**How it showed.** A script in a `WATCH` turn was reading keys as `restore --overwrite` began. It counted some old keys and some restored ones, and its write of that count was acknowledged. Any body could see such a mixture in a run that was thrown away.

**Cause.** A hole in the fix of [bug 8](08-member-serves-half-a-restore.md). A run outlives a change of view if what it has read is the same. It looked for the marker only before its body and after it, and not at a discovery or a confirmation.

**Fix.** A run that has not read the marker heeds the node's alert before and after each pause. If that is raised, it starts over, and the next run reads the marker first.
[Bug 273](273-ended-run-commits-in-mid-restore.md) has the runs that had ended by then.

**Test.** `a_run_that_began_before_a_restore_discovers_nothing_of_it` and `a_run_that_began_before_a_restore_neither_confirms_nor_commits_early_during_it` in `crates/harbor/tests/library/backups.rs`. Both fail without the fix.

**Review.** A tester reran both cases. `WATCH` turns, scripts and bodies with tokens kept exact counts through 53 restores. That tester also found a torn transaction, which is [bug 273](273-ended-run-commits-in-mid-restore.md).

**Cost.** One more run for a transaction that pauses after such an alert, once at most. A view that the node has missed, or one that was assigned around dead links, raises the alert too.
