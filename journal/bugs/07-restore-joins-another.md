# 7. `restore` says "Restored", and keys are missing

**Status:** fixed

**Found by.** A reader of the views and the operator's commands, at 86b2857.

**How it showed.** A restore was aborted, the cluster emptied, and the same file restored again. The first command joined the second restore, wrote the rest of the file, and let clients in.

**Cause.** A step named only the backup. Finishing also succeeded if there was no marker at all. And the cluster was found empty before the marker was written, so two restores could both pass.

**Fix.** Beginning returns an *attempt*, which every write and the finish must name (`backup/attempt.rs`). A step of an attempt that has ended is refused, and not repeated.
The command's first and last steps have tokens, so a repeat of either is told from a new one. The cluster is found empty once more, after its clients are shut out.

**Test.** `a_command_whose_restore_was_aborted_joins_no_other` in `crates/cli/tests/operate/backup.rs`.
Without the fix the first command reports success. The first reproduction no longer shows.

**Review.** A second reader ran 78 rounds of one to three restores and aborts at once, of two files, on three real nodes, some of which were paused or cut off meanwhile. No command said "Restored" with keys missing.

**Cost.** New steps in format 28, and one more byte in the marker. The command and the nodes must both be of this release to restore; either release can abort.
Of two commands that load one file at once, the slower fails, though the faster has restored it all.
