# 1944. A restore's own token makes the next backup need `--overwrite`

**Status:** fixed

**Found by.** A tester of operations and a tester of the clients, on real processes.

**How it shows.** `harbor restore`, `FLUSHALL`, and a restore of another backup: "the cluster already holds part of another backup", though no client has used a token. `--overwrite` gets past it, and so does a wait of `token_retention_s`.

**Cause.** The command ends a restore under a token, so that it can repeat that step (`Attempt::finish` in `backup/attempt.rs`). `stored_obstacle` counts every receipt.

**Fix.** That step takes no token. It writes its attempt's salt under one of the cluster's own keys, which no backup holds, and a repeat finds it there.

**Test.** `bug_1944_a_flushed_cluster_that_has_had_no_token_takes_another_backup` in `crates/cli/tests/operate/open_bugs/repeats.rs`.

**Cost.** A repeat that comes after a later restore has finished is told that its own has been ended.
