# 277. A Redis command that comes before its node's first view runs with no format

**Status:** fixed

**Found by.** A tester of the operator's tools, at 4fd519db.

**How it showed.** Clients reconnected as soon as a restarted node's port was open. A long `ZREMRANGEBYRANK` was refused as too large, and a script's status had its bytes changed, as in format 27.
During an upgrade, such a node stored a token in format 28 though the cluster used 27. After a rollback it was never forgotten.

**Cause.** The Redis layer asked for the format as it submitted a batch, and kept the answer while that waited. With no view there was none, which one place took for the newest, and the others for an old one.

**Fix.** It takes the format from each run, as the library does (`Tx::format`). Its own way to ask is gone.

**Test.** `a_command_that_comes_before_the_first_view_runs_in_the_format_of_that_view` in `crates/redis/tests/redis/library.rs` fails without the fix.

**Review.** A second tester reran the first case, and 22 upgrades under kills, pauses and cold starts, with clients that reconnected at once. Every reply was in the format of its time. The same checker failed the build before.

**Cost.** None.
