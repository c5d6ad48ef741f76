# 70. Three ordinary `WATCH` loops lose for ever

**Status:** fixed

**Found by.** The outside check of the promises, at 86b2857.

**How it showed.** Beside one busy writer, three loops never committed: one that thinks for 250 ms, a read-only user's, and one that writes a key before `MULTI` and uses it in the block.

**Cause.** A turn's allowance never grew. Read-only users got no turns. And a write must commit before its reply, which ends the turn.

**Tried.** All three are fixed. Each attempt has 500 ms of its own, as for [bug 69](69-watch-loop-on-large-collection.md), and the library's sixth retry lets nobody in.
Read-only users get turns, one at a time on each node, with a pause between. A node remembers their failures apart from others', so they too may retry on another connection.
A write before `MULTI` now [commits inside the turn, with a receipt](../watch.md#writes-before-multi). So does a pop that finds its item, and a script runs inside it too.
Their siblings are fixed as well. A later `WATCH` joins the turn, and a `WATCH` of a new key no longer begins a new one. A loop that has failed in a turn, and changes its connection, gets [a pinned turn](../watch.md#pinned-turns).
A client that paused just once then failed 11 prompt attempts, while it was barred from turns. Now it waits for its turn after three.
What is left is a client that thinks for over 500 ms. It [cannot have a bound](../watch.md#a-turn-must-end) while writers are promised theirs, whatever the design.
A loop that backs off for over a second, and then retries on a new connection, is mended. A node counts the failures on each key that had no retry on their own connections.
While there are any, it remembers the last for four times as long as they have gone on, up to 64 s. So such a loop fails twice. A node keeps 1,024 keys, and [forgets half of them](245-pooled-watch-loops-are-forgotten.md) if it needs room.
A retry after longer, or at another node, cannot be told from a first attempt. To bound it, every `WATCH` would have to take a turn, or ask the whole cluster.
Nor can a node tell a retry from another loop on the same key, to which a pool has lent the connection. It then remembers the failure for only a second.

**Test.** In `crates/sim/src/random/redis/watch_bound.rs`, each of these lost 9 times without its fix: `a_client_may_think_for_longer_than_a_first_turn_lasts`, `a_read_only_user_gets_a_turn`, `a_read_only_user_may_retry_on_another_connection`,
`a_client_may_pause_once_for_longer_than_any_turn_lasts`, `a_loop_may_write_before_its_multi`, `a_loop_may_watch_other_keys_in_each_attempt`, `a_loop_may_watch_a_new_key_and_write_another` and `a_loop_with_a_new_key_each_time_may_retry_on_another_connection`.
`a_write_before_multi_is_applied_once_though_its_run_is_lost` fails if the receipt is ignored. A third of the random runs on strings now write before `MULTI`.
`a_loop_may_write_before_its_multi_what_its_block_uses` in `crates/redis/tests/redis/watch_bound.rs` now passes, and the reproduction no longer shows.
`a_client_may_think_for_longer_than_any_turn_lasts`, in the simulator, is expected to fail. `a_client_may_back_off_and_then_retry_on_another_connection` lost 9 times with a memory of one second, and passes. `a_failure_is_soon_forgotten_if_its_own_connection_has_retried` limits the cost.
`a_client_may_back_off_while_its_connection_serves_another_loop_on_the_same_key` and `a_loop_may_retry_at_another_node_each_time` are expected to fail too. The latter's control is `a_loop_may_retry_at_each_of_a_few_nodes_in_turn`, which fails once at each of three nodes, and then has its turn.
`many_fresh_failures_do_not_push_out_one_that_backs_off`, in `session/contention.rs`, is expected to fail: a node's memory of failures is bounded ([bug 245](245-pooled-watch-loops-are-forgotten.md)).

**Review.** The first fix let a turn grow to 4 s, and gave turns to read-only users like anybody else. Both were run against a writer. One slow client kept it out for 1.8 s at a time, and 20 read-only ones cut it to 60 writes, from 833.
The longer turns are taken out, and read-only users' turns are rationed. The writer then waited 0.52 s at most, beside a client that thought for 450 ms.
`no_client_earns_a_turn_that_keeps_a_writer_out_for_long` in the simulator's `watch_bound.rs`, and `read_only_users_take_their_turns_one_at_a_time` in `crates/redis/src/session/tests.rs`, both failed before.
A third reader found no fault in these repairs. But their tests ran a losing loop again if it had been slow, and the client of over 500 ms had no test. They are [in the simulator now](../changed-tests.md).
The receipts were run in over 800 random runs, and on five processes through 56 kills, pauses and cuts, with 35,570 writes before `MULTI`. None was lost or applied twice, and no two `EXEC`s committed on one value.
But a pop within a turn [took an item for a client that had gone](14-closed-connection-takes-item.md), and [pinned turns held others up](69-watch-loop-on-large-collection.md). Both are mended.
By reading, a run that had just been abandoned could still answer that a command wrote nothing, while the next run made it write. It now stays silent. That needs a thread to stall within a few instructions, and has no test.
The wait of a penalised `WATCH` breaks no promise: it refuses nothing, holds no key, and counts no failure. The longer memory is not yet attacked.
A tester's loop backed off for 1.2 s and retried on a new connection, on real processes. It failed twice, and 10 times or more before.

**Cost.** A read-only user can now make writers wait too, for one turn at a time on each node. If many such loops lose at once, they wait in line, which can take long.
A `WATCH` may wait for up to 64 s, on a connection that has often overrun its turns. A turn also holds the keys that its loop writes before `MULTI`, and a connection's first such write costs one more commit. For a second after a loop has failed in a turn, new turns on its keys at that node are pinned.
Where clients with a pool fail on a key now and then, or give up, every `WATCH` of it at that node may take a turn for up to 64 s, and a pinned one if the last failure earned that.

**Second fix.**
- A loop that has lost for want of time gets [a long turn](../watch.md#long-turns), of nearly a body's 5 s, and past that an error. A read-only user gets no longer turn, only the error.
- A node keeps a key's record for 64 s even if its failure seems to have been retried. After five failures that each came too late to be remembered, it takes them for one loop's. That bounds a loop whose connection a pool lends to another on the same key.
- A full memory no longer forgets. It folds failures into 65,536 places by a hash, where keys can only earn each other needless turns.
- A loop with over 4 MiB of keys got no turn at all. It now gets a pinned one.

The three tests that were expected to fail for these now pass. So do `a_loop_of_any_kind_may_take_nearly_as_long_as_a_body`, `a_loop_that_becomes_slow_keeps_its_bound` and `a_loop_that_no_turn_can_help_gets_an_error`.
The test that no writer waits for over 550 ms now holds for read-only users. For others it is `a_turn_keeps_a_writer_out_for_no_longer_than_its_client_thinks_or_a_long_turn_lasts`.

**Its cost** to writers is [in the design's entry](../watch.md#long-turns). **What is left** is [1622](1622-watch-loop-that-no-node-knows-again.md).
