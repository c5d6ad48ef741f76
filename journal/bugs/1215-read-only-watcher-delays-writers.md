# 1215. A read-only Redis user can make writers wait

**Status:** limit

**Found by.** A reader of the project's records at 370d2925. It is what [bug 18](18-read-only-watch.md) and [bug 70](70-watch-loops-lose-for-ever.md) left.

**How it shows.** Once its `EXEC` has failed, such a user's next `WATCH` takes a turn on the keys. Writers wait until that turn ends, for up to 500 ms.

**Cause.** A turn is what bounds a loop's retries, and it is given whatever the user's rights.

**Why no design mends it.** `EXEC` must fail if a watched key was written since `WATCH`. Let a writer that never waits write between each `WATCH` and its `EXEC`. Then the loop fails for ever, but every transaction is promised a bound on its retries.
So some writer must wait for some attempt. A snapshot would pass an `EXEC` whose key was written, with values older than a write that was acknowledged before the `EXEC` was sent.

[The wait is bounded](../../docs/limits.md#watch-loops), and writers have half of the time. A block with no `WATCH` reads a snapshot, and delays nobody.

**Test.** `the_watch_loop_of_a_read_only_user_delays_no_writer` in `crates/redis/tests/redis/weak_spots.rs` is expected to fail.
