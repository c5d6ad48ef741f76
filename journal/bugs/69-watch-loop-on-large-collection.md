# 69. A `WATCH` loop on a large collection starves

**Status:** fixed

**How it showed.** With distant sites, a loop on one large hash failed 32 times in a row. With no delay at all, loops on one large sorted set failed twice, where the manual says once.

**Cause.** A turn claims keys, and not their parts. To fetch a part it must let go, and a writer then takes the mark. So the loop needs several attempts.
All of them shared one allowance of 500 ms, and the connection was then barred from turns.

**Fix.** If a failed attempt used a large collection, or one has grown large by the time of its turn, the next [has the priority token from its start](../watch.md#pinned-turns). So nobody writes the root while it fetches parts.
And after an attempt that a turn itself lost, only the waits of the run that holds the keys count, and the 8 free replies begin again.
A loop whose own block makes a small collection large is [bug 131](131-watch-loop-that-makes-a-collection-large.md).

**Test.** `a_loop_on_one_large_collection_fails_at_most_once`, in `crates/redis/tests/redis/watch_bound.rs` and in `crates/sim/src/random/redis/watch_bound.rs`. Both failed without the fix.
Beside the second, `also_if_it_has_grown_large_since_the_failure` has the turn find that out. And `attempts_that_the_turn_loses_do_not_use_up_the_client_s_time` lost 9 times without the new allowance, and `nor_do_they_use_up_its_free_replies` did if only the free replies were not renewed.
Neither reproduction shows now.

**Review.** By reading, the first fix let one run wait for twice 500 ms with nobody let in. Now it keeps its own waits. The pinned turns have had no second reader.

**Cost.** Turns on large collections, and of loops that run scripts, go one at a time in the whole cluster, and bodies that resort to the token queue with them. That has not been measured. One loop may hold its keys for its allowance in each of up to 8 attempts.
