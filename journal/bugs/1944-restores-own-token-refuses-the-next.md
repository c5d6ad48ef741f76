# 1944. A restore's own token makes the next backup need `--overwrite`

**Status:** open

**Found by.** A tester of operations and a tester of the clients, on real processes.

**How it shows.** `harbor restore`, `FLUSHALL`, and a restore of another backup: "the cluster already holds part of another backup", though no client has used a token. `--overwrite` gets past it, and so does a wait of `token_retention_s`.

**Cause.** The command ends a restore under a token, so that it can repeat that step (`Attempt::finish` in `backup/attempt.rs`). `stored_obstacle` counts every receipt.

**Proposed fix,** not tried. Record whether a restore has written any of its backup's receipts, and count tokens only then.

**Test.** `a_flushed_cluster_that_has_had_no_token_takes_another_backup` in `crates/cli/tests/operate/open_bugs/repeats.rs` is expected to fail.
