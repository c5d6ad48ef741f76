# 167. A `WATCH` loop that reads an expired key fails twice

**Status:** fixed

**Found by.** A tester of the fixes in the Redis layer.

**How it showed.** Of 300 loops with the same keys in each attempt, one of which expired between the attempts, 12 failed twice. The manual says once.

**Cause.** Whoever meets an expired key deletes it. The turn held that key only for reading, and let go of the others to get it for writing.

**Fix.** A turn holds a key for writing if the failed attempt saw that it expires within a minute.

**Test.** `a_loop_fails_once_though_a_key_that_it_reads_expires` in `crates/sim/src/random/redis/watch_bound.rs` failed before. In the tester's script none of 300 loops fails twice.

**Review.** None yet.

**Cost.** Loops that only read such a key take turns at it. A read-only user's turn holds nothing for writing, and a key may be given its expiry after the failed attempt. Those loops may still fail twice, which was only read.
