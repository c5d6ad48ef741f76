# 244. On a node that is cut off, the `WATCH` loops of read-only users are refused one at a time

**Status:** fixed

**Found by.** A tester of the clients, at 32882645.

**How it showed.** Eight such loops were refused after 8, 19, 29 and 40 s, and four had no answer after 45 s.

**Cause.** They wait for their node's one turn before they have a transaction, so no lease runs for them. So does a `WATCH` that waits for its penalty to end.

**Fix.** Both waits read a key meanwhile, as [scans](194-walks-queue-to-be-refused.md) do, and are refused if that read is (`Host::unless_cut_off`).

**Test.** `the_watch_loops_of_read_only_users_do_not_queue_to_be_refused` in `crates/redis/tests/redis/faults.rs` had no reply in two minutes without the fix.

**Review.** A tester found that it held with 300 read-only users.

**Cost.** Two reads a second for each `WATCH` that waits so.
