# 127. A paused node carries out an old step of a restore

**Status:** fixed

**Found by.** A tester of the operator's tools, at a2ed5d75.

**How it showed.** A node was paused as `harbor restore --abort` reached it, and the command went on to another. When the node woke it aborted a later restore, and clients were served half a backup. In the same way it began the restore of a command that was long dead, and the cluster refused every client with no command running.

**Cause.** Nothing tied an order to begin or abort to the state in which it was given.

**Fix.** A hidden key holds the id of the last such order (`backup/order.rs`). A command first reads it, and its order counts only if that is unchanged, in the transaction that changes the marker. An abort that finds nothing to abort changes the key too, and so does a command that resumes a restore. This replaces the token of the first step. The key is in no backup. The other steps already named their attempt.

**Test.** `a_late_abort_ends_no_restore_that_was_begun_or_resumed_after_it` and `a_late_beginning_shuts_nobody_out_after_a_restore_or_an_abort` in `crates/harbor/src/http/backup/restore.rs`. Both fail without the comparison. The tester's script holds in all three forms.

**Review.** A tester found that it held under the original script, 57 pauses at random instants, and 26 rounds under load and faults, also mixed with 86b2857. The siblings are [bug 128](128-late-command.md). If a command is interrupted and no other is given, a paused node may still begin its restore. That writes no key, and `--abort` lets clients in again.

**Cost.** One more request for each command, and one hidden key. Of two commands that are given at the same moment, one fails. The steps of format 28 have changed, and a node refuses the `--abort` of an older release, as it does that release's restore. This release's `--abort` needs a node of this release.
