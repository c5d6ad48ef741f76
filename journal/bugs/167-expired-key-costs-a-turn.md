# 167. A `WATCH` loop that reads an expired key fails twice

**Status:** fixed

**Found by.** A tester of the fixes in the Redis layer.

**How it showed.** Of 300 loops with the same keys in each attempt, one of which expired between the attempts, 12 failed twice. The manual says once.

**Cause.** Whoever meets an expired key deletes it. The turn held that key only for reading, and let go of the others to get it for writing.

**Fix.** A turn holds a key of the loop for writing if the failed attempt saw that it expires within 2 s. Since [bug 185](185-key-expires-in-a-turn.md) the turn itself looks.

**Test.** `a_loop_fails_once_though_a_key_that_it_reads_expires` in `crates/sim/src/random/redis/watch_bound.rs` failed before. In the tester's script none of 300 loops fails twice.

**Review.** A tester broke the first fix, which looked a minute ahead, and also took keys that a script had discovered. Loops that shared a key with a short life ran 15 times slower, and one with a wide script never ended.
Both are mended, and the tester's scripts pass. `a_key_with_many_seconds_to_live_is_not_about_to_expire` failed first, and `a_turn_does_not_declare_the_expiring_keys_that_a_script_has_found` fails without the second mend. Both are in the simulator's `watch_bound.rs`. Another tester measured the cost that is left: loops that share a lease which is renewed with `EX 2` run ten times slower.

**Cost.** Loops that only read such a key take turns at it, in its last 2 s. That breaks no promise.
