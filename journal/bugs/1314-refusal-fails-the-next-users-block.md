# 1314. A refusal can still fail the block of a pooled connection's next user

**Status:** fixed

**Found by.** The author of the fix of [838](838-refused-watch-spoils-the-next-user.md), by reading.

**How it shows.** A block with no `WATCH` gets nil, if it names a key that was watched for an earlier user's refused `EXEC`. It gets an error if it names a key of a refused `WATCH`, or follows a `WATCH` that was itself wrong.

**Cause.** The guard is kept for a client that sends its block again, and the next user sends the same bytes.

**Fix.** [A refusal closes the connection](1313-rest-of-a-slow-pipeline-runs.md), in the packet of its last reply, so no pool hands it on. The guesses at whose block it is are deleted.

**Elsewhere.** A `WATCH` that is itself wrong, as for a reserved key, closes nothing: a client that reconnects by itself would [run its block unguarded](17-refused-watch.md).
It is now [answered `OK`](1551-block-runs-on-a-new-connection.md), so that its client says `UNWATCH`.

**Test.** `no_later_block_runs_on_a_connection_that_was_refused` and `a_refusal_ends_the_connection_once_nobody_counts_on_its_guard` in `crates/redis/tests/redis/refusals.rs`. They have the cases of five tests that went on with a refused connection.

**Cost.** A refused block cannot be sent again without its `WATCH`. A client that reconnects by itself must begin again from `WATCH`, as after any broken connection.

It caused [1551](1551-block-runs-on-a-new-connection.md).
