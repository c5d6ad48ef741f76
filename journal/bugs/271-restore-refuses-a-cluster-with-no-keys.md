# 271. `restore` says that a cluster with no keys holds some

**Status:** fixed

**Found by.** A tester.

**How it showed.** A new cluster that had only run `EVAL "return 1" 0` was refused without `--overwrite`. And `backup` said "Saved 3 keys" for one key, one token and one script.

**Cause.** The Redis layer keeps scripts and receipts under plain keys with a reserved prefix. The check and the count passed over only the library's hidden keys.

**Fix.** Both pass over that prefix too. A backup still holds those keys.

**Test.** `the_scripts_and_tokens_of_redis_do_not_count_as_keys` in `crates/harbor/tests/library/backups.rs`. It fails without the fix.

**Review.** A tester reran the first case, which passes.

**Cost.** None.
