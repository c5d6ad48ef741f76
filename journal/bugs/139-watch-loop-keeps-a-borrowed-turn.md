# 139. A `WATCH` loop with the same two keys in each attempt fails twice

**Status:** fixed

**Found by.** A tester of the clients.

**How it showed.** Of 3,176 prompt loops of `WATCH a; GET a; MULTI; SET a; INCR b; EXEC` on six strings, 87 failed twice. The manual says once.

**Cause.** The first attempt took a turn on the keys of another loop's failure, and lost it to fetch `b`. The second attempt kept that turn, which still did not hold `b` for writing.

**Fix.** A turn is kept only if it [had all](../watch.md#keys-that-a-turn-lacks) that the failed attempt used, in the right modes, and that attempt had no script and no large collection. Otherwise the next one is pinned.

**Test.** `a_loop_fails_once_though_its_first_turn_is_on_another_loop_s_keys` in `crates/sim/src/random/redis/watch_bound.rs` failed before. In the reproduction, none of 3,675 loops fails twice.

**Review.** A tester ran about 8,400 loops in crowds. Those with the same keys failed once at most, but for [bug 167](167-expired-key-costs-a-turn.md).

**Cost.** More turns are pinned, and those go one at a time in the whole cluster. The tester's loops that write a new key in each block ended 380 times a second, where they had 640. That is a development build against a release build, on a busy machine.
