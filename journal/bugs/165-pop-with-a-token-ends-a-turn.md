# 165. A `WATCH` loop that pops with `ONCE` loses for ever

**Status:** fixed

**Found by.** A tester of the fixes in the Redis layer.

**How it showed.** Beside two busy writers, a loop that sent `ONCE t BLMOVE` before its `MULTI` failed 50 times of 50, though the list had items.

**Cause.** In a turn, a blocking pop first only looks. A nil would have used a token up, so a pop with a token ended the turn at once.

**Fix.** It looks too, and a look that finds nothing stores no receipt. A token now also counts among the keys that an attempt has used, so a turn that lacked it is followed by a pinned one.

**Test.** `a_loop_may_pop_with_a_token` in `crates/sim/src/random/redis/watch_bound.rs` failed before. `a_pop_that_only_looks_does_not_use_its_token_up` guards the fix. In the tester's script the loop fails once.

**Review.** A tester ran about 3,700 such pops with resends, under 25 faults. No item was lost or doubled.

**Cost.** A new token is a new key, so such a loop may fail twice. A pop that does have to wait is [bug 168](168-pop-that-waits-ends-a-turn.md).
