# 1314. A refusal can still fail the block of a pooled connection's next user

**Status:** open

**Found by.** The author of the fix of [838](838-refused-watch-spoils-the-next-user.md), by reading.

**How it shows.** A block with no `WATCH` gets nil, if it names a key that was watched for an earlier user's refused `EXEC`. It gets an error if it names a key of a refused `WATCH`, or follows a `WATCH` that was itself wrong.

**Cause.** The guard is kept for a client that sends its block again, and the next user sends the same bytes.

**Proposed fix,** not tried. Close the connection after such a refusal, so that no pool hands it on.

**Test.** `no_guard_that_a_refusal_has_left_fails_the_next_user_of_the_connection` in `crates/redis/tests/redis/refusals.rs` is expected to fail. It was seen only there. The wrong `WATCH` was only read.
