# 245. A node forgets the failure of a `WATCH` loop whose client has a pool

**Status:** fixed

**Found by.** A tester of the clients, at 32882645. The third case, by reading.

**How it showed.** Beside a busy writer, two prompt loops lost every attempt. One backed off for 1.2 s, while its connection watched another key. The other used 100 keys, and retried at once on a new connection.

**Cause.** There were three, in [the node's memory of failures](70-watch-loops-lose-for-ever.md).
- Any next `WATCH` on the connection passed for the retry, so the failure was kept for only a second.
- A failure with over 8 KiB of keys was not noted.
- Nor was any, while 1,024 keys had failed in the last second.

**Fix.** Only the next attempt is a retry, and only of the keys that it watches. A wide failure is noted under as many of its watched keys as fit, and earns a pinned turn, which discovers the rest. A full memory drops half of its keys (`session/contention.rs`).

**Test.** `a_client_may_back_off_while_its_connection_watches_other_keys` and `a_loop_on_hundreds_of_keys_may_retry_on_another_connection`, in `crates/sim/src/random/redis/watch_bound.rs`, lost 9 times without the fix. `a_failure_is_remembered_however_many_came_before`, beside the code, fails if a full memory notes nothing, as before the fix.

**Review.** A tester found a new bug, and two loops that still lost 20 times of 20.
- Others' wide failures filled the memory, and pushed out a loop on one key. Now a full memory keeps the failures that await a retry, and of those the first keys of each. `wide_failures_do_not_push_out_one_that_awaits_its_retry` failed first.
- The keys of a second `WATCH` could crowd out those of the first, by which a retry is known. Now those come first. `a_loop_with_hundreds_of_keys_in_a_second_watch_may_retry_on_another_connection` failed first.
- On a connection that was barred from turns, another loop's success began the count of failures anew. Now only a success on a key of the last failure does. `a_loop_that_has_paused_keeps_its_bound_though_its_connection_watches_other_keys` failed first.

A second tester found that these held, and that old failures which were retried on other connections still pushed fresh ones out. Wide failures now have a memory of their own, and a failure that still earns a turn is kept before any other.
`failures_that_were_retried_on_other_connections_push_out_none_that_awaits_its_retry` failed first, and the tester's two loops now fail once. A third tester found its price: a full memory now drops a loop that backs off for over a second, as it did at 3288264, and no longer a prompt one. That, and a loop whose connection serves another on the same key, are left to [bug 70](70-watch-loops-lose-for-ever.md).

**Cost.** For a second after a wide loop has failed, new connections' turns on its keys are pinned. A connection that has watched other keys since its failure counts as another, so after a long back-off its loop fails twice. The memory is bounded: if over 500 keys fail on one node within a second, it may forget some.
