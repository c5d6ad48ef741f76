# 4202. A Redis user who may only write can end views, and hold all clients up

**Status:** open

**Found by.** A reader of the project's records, who saw that the known issues lacked it.

**How it shows.** The role `read-write` may send `FLUSHDB` outside database 0, since [2185](2185-application-may-not-clear-its-cache.md), and scripts that call `KEYS`. Each takes a change of view, and holds every client of the cluster up. Nothing limits how often.

**Cause.** Both write a marker, which only a new view makes every node read (`api/shutting_out.rs`).

**Proposed fix,** not tried. Clear a small database in one ordinary transaction, and ration the rest for each user, as the hushes of read-only guests are.

**Test.** `bug_4202_a_user_who_may_only_write_cannot_end_a_view` in `crates/redis/tests/redis/open_bugs.rs` is expected to fail.
