# 3062. After an aborted `--exact`, tokens say "applied" of writes that it has deleted

**Status:** fixed

**Found by.** A tester of backups, on real processes.

**How it showed.** An exact restore was aborted while it deleted keys. A repeated token then got its old result, though its key was gone.

**Cause.** The cluster's own receipts kept their results until the last key was deleted.

**Fix.** A first walk withholds every result, as the loading does for the backup's. So a token gets `Unknown` after an abort, even if its write is still there. An exact restore takes one more walk over the keys.

**Test.** `bug_3062_after_each_step_of_an_exact_restore_every_token_tells_the_truth` in `crates/harbor/src/backup/archive/tests.rs` tries the tokens on the state after each commit.
