# 185. A `WATCH` loop still fails twice if a key that it reads expires in its turn

**Status:** fixed

**Found by.** A developer, by reading. It is what [bug 167](167-expired-key-costs-a-turn.md) left.

**How it showed.** In the simulator, a loop with the same keys in each attempt failed twice if one of them got its expiry after the failed attempt, if the loop backed off for over 2 s, or if its user was read-only.

**Cause.** The failed attempt decided which keys the turn would hold for writing. It could not know of a later expiry, and a read-only user's turn held none so.

**Fix.** The turn decides, before it runs anything. If a key that it has only for reading expires within 2 s, it gives way to a turn that has that key for writing. Nobody can change an expiry once it has begun.

**Test.** `a_loop_fails_once_though_a_key_that_had_no_expiry_or_a_late_one_expires` and `a_read_only_user_s_loop_fails_once_though_a_key_that_it_reads_expires` in `crates/sim/src/random/redis/watch_bound.rs` failed before.

**Review.** A tester's loop on a key that expires in its turn failed once on real processes, and twice before. Read-only users were not tried.

**Cost.** Such a loop queues twice for its turn, and has one more commit. Loops that share a key in its last 2 s still take turns at it, and now those of read-only users do too. That breaks no promise.
A first turn that lasts for over 2 s, on very slow disks, can still meet a key that it cannot delete. That was only read.
