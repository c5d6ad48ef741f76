# 69. A `WATCH` loop on a large collection starves

**Status:** open

**How it showed.** With distant sites, a loop on one large hash failed 32 times in a row. With no delay at all, loops on one large sorted set failed twice, where the manual says once.

**Cause.** A turn claims keys, and not their parts. To fetch a part it must let go, and a writer then takes the mark. So the loop needs several attempts.
All of them shared one allowance of 500 ms, and the connection was then barred from turns.

**Tried.** The starving is fixed. After an attempt that the turn itself lost, only the waits of the run that holds the keys count, and the 8 free replies begin again. So the loop has the library's bound of 8.
"At most once" is not mended, and nothing has been tried for it. Claiming the parts that the failed attempt used would help only a loop that reads the same fields each time.
A whole fix needs a turn that keeps a collection's root while it fetches parts. That is safe from deadlock only if nobody holds a part without its root.

**Test.** `attempts_that_the_turn_loses_do_not_use_up_the_client_s_time` in `crates/sim/src/random/redis/watch_bound.rs` lost 9 times without the fix, and its reproduction no longer shows.
`a_loop_on_one_large_collection_fails_at_most_once` in `crates/redis/tests/redis/watch_bound.rs` is expected to fail. Its reproduction still shows.

**Review.** By reading, the first fix let one run wait for twice 500 ms with nobody let in. Now it keeps its own waits. The reproduction of the starving then failed 6 times at most, in three runs.
Only that reproduction shows that the free replies must begin again: without that it lost 14 times, while the tests passed.

**Cost.** One loop may hold its keys for its allowance in each of up to 8 attempts.

**Known issue.** A `WATCH` loop on a large collection may fail up to 8 times, and not just once, though it uses the same keys each time. Let it retry, or use a script.
