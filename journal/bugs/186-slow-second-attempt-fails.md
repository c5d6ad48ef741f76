# 186. A `WATCH` loop fails twice if its second attempt takes over 200 ms

**Status:** fixed

**Found by.** The outside check of the promises.

**How it showed.** Of 3,000 loops on one key, in one Python process, one or two failed twice. The manual says once.

**Cause.** The client was slow. The `OK` that began one of the first turns lay behind the replies to 3,000 first attempts, and the hub takes a first turn back after 200 ms.
We traced 30,000 loops on nine processes, with the kernel's time of arrival for each reply. With a quick client none of 18,000 failed twice. With one that spent 0.1 ms on each read, 8 of 12,000 did, and each had taken 263 to 627 ms of its own over the second attempt.
The check itself passed five times of five, so its own failure was not traced again.

**Tried.** [No design can mend it](../watch.md#a-turn-must-end) and keep the promise that a first turn lets writers in after 200 ms: a write that is acknowledged between a `WATCH` and its `EXEC` must fail that `EXEC`.
A first turn of 500 ms would break that promise, and only move the limit.

**Test.** `a_client_that_thinks_for_so_long_fails_only_once` in `crates/sim/src/random/redis/watch_bound.rs` is expected to fail. Its control is `none_of_3000_prompt_loops_on_one_key_fails_twice`.

**Review.** A tester saw the same on real processes, with a client that thinks for 250 ms.

**Cost.** None.

**Second fix.** A loop whose first attempt took over 200 ms gets [a long turn](../watch.md#long-turns) at once, and so fails once. The test passes.

A loop that is prompt at first, and slow only in its turn, still fails again, within its bound. The proof above holds for it: until it is late, it is the same bytes as a client that has stopped, which must let writers in after 200 ms.
That is [1625](1625-watch-loop-that-slows-down-fails-again.md).
