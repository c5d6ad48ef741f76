# 279. `restore --overwrite` ends a script that was loaded for good

**Status:** fixed

**Found by.** A tester of the fix of [bug 275](275-expired-key-in-a-backup-deletes-a-live-one.md). It is older than that.

**How it showed.** `EVAL`, a backup, `SCRIPT LOAD` three days later, and a restore over that. `EVALSHA` then answered `NOSCRIPT`.

**Cause.** `EVAL` stores a script with an expiry, and the backup's copy replaced the one that had none.

**Fix.** A script is named by its text, so of two copies the one that lasts longer stays (`backup/attempt.rs`).

**Test.** `a_restore_shortens_no_script_s_life` in `crates/redis/tests/redis/library.rs` fails without the fix.

**Review.** A second tester reran the first case, and restored 3,000 scripts, loaded, run and flushed on either side of the backup, with a node killed. The longer life always stayed.

**Cost.** None.
