# 69. A `WATCH` loop on a large collection starves

**Status:** fixed

**Found by.** A reader of the Redis layer, at 86b2857.

**How it showed.** With distant sites, a loop on one large hash failed 32 times in a row. With no delay at all, loops on one large sorted set failed twice, where the manual says once.

**Cause.** A turn claims keys, and not their parts. To fetch a part it must let go, and a writer then takes the mark. So the loop needs several attempts.
All of them shared one allowance of 500 ms, and the connection was then barred from turns.

**Fix.** If a failed attempt used a large collection, or one has grown large by the time of its turn, the next [has the priority token from its start](../watch.md#pinned-turns). So nobody writes the root while it fetches parts.
And after an attempt that a turn itself lost, only the waits of the run that holds the keys count, and the 8 free replies begin again.
A loop whose own block makes a small collection large is [bug 131](131-watch-loop-that-makes-a-collection-large.md).

**Test.** `a_loop_on_one_large_collection_fails_at_most_once`, in `crates/sim/src/random/redis/watch_bound.rs`. It failed without the fix, as did its twin on a real node.
Beside it, `a_loop_fails_at_most_once_though_its_collection_has_grown_large_since_the_failure` has the turn find that out. And `attempts_that_the_turn_loses_do_not_use_up_the_client_s_time` lost 9 times without the new allowance, and `attempts_that_the_turn_loses_do_not_use_up_the_client_s_free_replies` did if only the free replies were not renewed.
Neither reproduction shows now.

**Review.** By reading, the first fix let one run wait for twice 500 ms with nobody let in. Now it keeps its own waits.
The pinned turns were run against other clients, which found two faults. Both are mended.
Turns that waited in line could take all of a node's places, or a key's share of them. With 200 turns and 128 places, two other writes waited for 15 s.
Now they have one share between them: `pinned_turns_that_wait_in_line_hold_up_no_other_command` in the simulator's `watch_bound.rs`.
And nothing took a pinned turn from slow scripts. Beside scripts of 0.4 s a writer waited for 2.7 s, and now for 0.4 s, since a turn's processor time counts:
`a_script_uses_up_the_time_of_its_turn` in `crates/redis/src/session/tests.rs`. Both tests failed before.
By reading, a body that resorts to the token waits only for older turns, and loses no run by that.
A later reader switched the pinning off. Both tests of large collections fail in the simulator. The one on a real node now allows 8 failures, and [passes](../changed-tests.md#since-86b2857).

**Cost.** Turns on large collections, and of loops that run scripts, go one at a time in the whole cluster, and bodies that resort to the token queue with them. So a loop that has failed waits for all that failed before it, [on whatever key](../watch.md#pinned-turns): with 90 clients that thought for 100 ms, the longest loop took 8.0 s, and 1.4 s before. One loop may hold its keys for its allowance in each of up to 8 attempts.
