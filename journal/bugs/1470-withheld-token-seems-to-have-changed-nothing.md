# 1470. A token of an aborted restore seems to have changed nothing

**Status:** fixed

**Found by.** A tester of the fix of [1309](1309-aborted-restore-leaves-tokens-without-writes.md), on real processes at 85da50a6. It came with that fix.

**How it shows.** After `restore --abort`, 60 payments were sent again with their tokens. Each got a plain `harbor.Error`, which promises that the transaction changed nothing. In three runs, 10, 15 and 27 of them had been paid. A caller that believes the error pays again under a new token.

**Cause.** A withheld receipt gave `Error::Backup`, for which `is_unknown` is false.

**Fix.** It gives `Error::PartlyRestored`, which is unknown, and is `Unknown` in Python.

**Options.** `UnreadableResult` says that the transaction has committed, but these writes may be missing. Redis keeps its `ERR`, as for an unreadable receipt: only `TRYAGAIN` promises that nothing was applied.

**Test.** `a_token_whose_write_an_aborted_restore_has_left_is_not_said_to_have_changed_nothing` in `crates/harbor/tests/library/backups.rs` failed before.
