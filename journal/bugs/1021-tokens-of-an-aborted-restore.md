# 1021. Tokens of an aborted restore outlive `FLUSHALL`, and swallow writes

**Status:** fixed

**Found by.** A tester of backups and restores, at 370d2925.

**How it showed.** Tuesday's restore was aborted, and after `FLUSHALL` Monday's went in with no `--overwrite`. Tuesday's payments were sent again. All were acknowledged, and a third were not applied.

**Cause.** An abort leaves the receipts that were written, `FLUSHALL` spares receipts, and they did not count as part of another backup.

**Fix.** An abort leaves a hidden key, which the next finished restore deletes. While it is there, any receipt is an obstacle. `--abort` and the runbook say that tokens stay.
Deleting the receipts would also forget tokens that this cluster has applied. Writing them last would only turn a write that is missed into one that is applied twice.
Since [1035](1035-tokens-of-a-finished-restore.md), every restore leaves that key.

**Test.** `the_tokens_that_an_aborted_restore_has_left_are_part_of_another_backup` in `crates/harbor/tests/library/backups.rs` failed before.

**Cost.** After an abort, the cluster's own tokens stand in the way too. Clients of an aborted restore, or of one with `--overwrite`, can still meet a token whose write is missing: that is the mixture which the operator has accepted.
