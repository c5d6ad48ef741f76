# 273. A run that had ended before a restore commits in the middle of it

**Status:** fixed

**Found by.** A developer, by reading, beside [bug 268](268-run-outlives-the-start-of-a-restore.md).

**How it showed.** A body had ended, and waited for a key that it had written. A restore began. The write then committed, and was acknowledged by a cluster that should refuse all clients.
By reading, a restore without `--overwrite` could then replace it. The same held for a record that the restore's change of view had lost, and for a call of a procedure that was first sent to a hub in the new view.

**Cause.** Only the body's wrapper looks for the marker. The node keeps an ended run, and commits it in a later turn if what it has read is the same. A hub runs a procedure without that wrapper.

**Fix.** When the driver raises the alert, it tells the node (`Node::outdate_runs`). A run of that time then makes no further record: it is treated as after a conflict, and the next run reads the marker.
Calls that were submitted before the alert, and not yet offered, run on their own node.

**Test.** `a_run_that_had_ended_and_was_waiting_for_its_key_does_not_commit_during_a_restore` in `crates/harbor/tests/library/backups.rs`. It fails without the fix. Lost records and calls were checked by reading only. The simulator raises no alert.

**Review.** A tester found the case of a lost record on real nodes, before this fix: 6 of 6 scripts were acknowledged in mid-restore, and the restore left half of three. With the fix all 8 were refused, and counts were exact through 32 restores. Procedures were not tried.

**Cost.** At each alert, one more run for each transaction that has a run under way and has yet to commit.
