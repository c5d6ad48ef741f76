# 1625. A `WATCH` loop that is slow only in its turn fails more than once

**Status:** open

**Found by.** It is what the fix of [186](186-slow-second-attempt-fails.md) left.

**How it shows.** The first attempt is prompt, and the second takes over 200 ms. It fails too, though it uses the same keys. The loop ends within its bound of 8.

**Why it stays.** A prompt loop's first turn is promised to let writers in after 200 ms, and a write that is acknowledged between a `WATCH` and its `EXEC` must fail that `EXEC`. A longer first turn would only move the time. [The manual](../../docs/limits.md#watch-loops) states the limit.
That proof does not cover a read-only user who is slow in each attempt, which is [1751](1751-slow-read-only-loop-fails-twice.md).

**Test.** `a_first_turn_on_a_large_collection_lets_others_in_after_200_ms` in `crates/sim/src/random/redis/watch_bound.rs` pins the second failure.

**Verdict.** It follows from a choice, which is the 200 ms of a first turn. So it counts as open.
