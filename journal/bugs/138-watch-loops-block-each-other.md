# 138. `WATCH` loops that write before `MULTI` block each other

**Status:** fixed

**Found by.** A tester of the clients.

**How it showed.** 24 prompt clients ran `WATCH a; GET a; INCR b; MULTI; SET a; EXEC` on 8 keys, with no fault. A loop failed up to 18 times, and 9 times with the same keys in each attempt. Some took 45 s.

**Cause.** A command on keys outside the turn ran as a second transaction, while the turn kept its keys. Two connections could so wait for each other, where the library did not see it. Only the turns' timers ended that, and then the clients were penalised.

**Fix.** Nothing runs [beside a turn](../watch.md#keys-that-a-turn-lacks). Within an attempt every command runs inside it, and between attempts one on other keys ends it.

**Test.** `loops_that_write_each_other_s_keys_before_multi_do_not_block_each_other` in `crates/sim/src/random/redis/watch_bound.rs` failed before. In the reproduction, 8,510 loops ended in 40 s where about 100 had, none failed over twice, and the longest took 0.6 s. With the same keys, none of 9,459 failed twice.

**Review.** A tester of the fixes in the Redis layer found a regression: a loop that sent `EVAL_RO` with a new text in each attempt lost for ever. The turn took the storing of that text for the final `EXEC`, and ended.
An `EVAL`'s text is now committed as a mark is, and the turn goes on. `a_loop_may_send_a_new_script_that_only_reads_in_each_attempt` failed first. In the tester's script the loop fails once.

**Cost.** A turn holds every key that its attempt uses, and waits for a script on other keys as for one on its own. A loop that uses a new key before each `MULTI` may lose one more attempt than it did, and then has a pinned turn.
