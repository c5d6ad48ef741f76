# 1215. A read-only Redis user can make writers wait

**Status:** open

**Found by.** A reader of the project's records at 370d2925. It is what [bug 18](18-read-only-watch.md) and [bug 70](70-watch-loops-lose-for-ever.md) left.

**How it shows.** Once its `EXEC` has failed, such a user's next `WATCH` takes a turn on the keys. Writers wait until that turn ends, for up to 500 ms.

**Cause.** A turn is what bounds a loop's retries, and it is given whatever the user's rights.

**Proposed fix.** Give a read-only loop a snapshot in place of a turn.

**Test.** `the_watch_loop_of_a_read_only_user_delays_no_writer` in `crates/redis/tests/redis/weak_spots.rs` is expected to fail.
