# 1309. An aborted restore leaves tokens without their writes

**Status:** open

**Found by.** The author of the fix of [1021](1021-tokens-of-an-aborted-restore.md), by reading.

**How it shows.** After `restore --abort`, or a restore with `--overwrite` on top of that, a transaction is sent again with its token. It is acknowledged, but its write is not there. The runbook warns of it.

**Cause.** A restore writes receipts and keys in any order, and an abort leaves what it has written.

**Proposed fix,** not tried. Mark the receipts of an unfinished restore, and answer their tokens with an error. Deleting them would apply some writes twice.

**Test.** `a_token_that_is_acknowledged_after_an_aborted_restore_has_its_write` in `crates/harbor/tests/library/backups.rs` is expected to fail.
