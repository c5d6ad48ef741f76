# 1309. An aborted restore leaves tokens without their writes

**Status:** fixed

**Found by.** The author of the fix of [1021](1021-tokens-of-an-aborted-restore.md), by reading.

**How it shows.** After `restore --abort`, or a restore with `--overwrite` on top of that, a transaction is sent again with its token. It is acknowledged, but its write is not there. The runbook warns of it.

**Cause.** A restore writes receipts and keys in any order, and an abort leaves what it has written.

**Fix.** A restore writes each receipt twice (`api/receipts/restoring.rs`). Before any key it writes it withheld, with a digest in place of its result, and such a token gets an error that says why. The results come last, after the roots. So an abort or another restore has nothing to clean up, and the same backup can still complete its tokens.

**Elsewhere.** The reverse was as wrong: a key written before its receipt was applied twice after an abort. The first pass mends that.

**Options.** Marking receipts at the abort needs to know which the attempt wrote, and a stamp of the attempt would lose the order of two uses.

**Test.** `a_token_that_is_acknowledged_after_an_aborted_restore_has_its_write` in `crates/harbor/tests/library/backups.rs` failed before. `wherever_a_restore_is_aborted_an_acknowledged_token_has_been_applied_once` stops the command after each step, and `a_token_of_an_aborted_restore_is_neither_acknowledged_nor_applied` covers Redis.

**Cost.** A file that has tokens is read twice more, and its receipts are written twice. The library holds them in memory until `finish`.

**What was left** is in [1555](1555-own-restore-writes-keys-before-tokens.md).
