# 1551. After a refused `WATCH`, a client that reconnects by itself runs its block unguarded

**Status:** fixed

**Found by.** A second reader, in what the fix of [1314](1314-refusal-fails-the-next-users-block.md) left.

**How it shows.** A `WATCH` or its `EXEC` gets `TRYAGAIN`. The program sends the block all the same, or again, and its client library connects again unasked. The block runs with no guard, and an update can be lost, as in [17](17-refused-watch.md). The manual says to begin again from `WATCH`.

**Cause.** A refusal now closes the connection, and the guard ends with it. Before that fix, the guard stayed. Redis does the same after a broken connection, but breaks none for an error.

**Fix.** Two rules, whose reasons are [in the design's entry](../abandoned-requests.md#guards).
- A `WATCH` that fails is answered `OK`, and its `EXEC` gets the error. So it closes nothing, and the client's library knows that it must say `UNWATCH` before a pool lends the connection.
- A refused connection that has a guard stays open, and runs nothing. It is closed when its client gives the guard up or begins again, or with an `ERR` that invites no retry.

**Test.** In `crates/redis/tests/redis/refusals.rs`: `a_client_that_reconnects_by_itself_runs_no_block_without_its_guard` and `a_refusal_ends_the_connection_once_nobody_counts_on_its_guard`.
`no_later_block_runs_on_a_connection_that_was_refused` has the cases of the test that wanted a close at once.

On three processes, eight redis-py 8.2 clients that reconnect by themselves ran such loops for 25 s of restores. They lost 90 of 849 updates before, and none of 399 after. Plain redis-py and go-redis 9.24 clients counted exactly through 8 restores.

**Cost.** A cut-off node holds a `WATCH` for its 8 s, and then the attempt's next command for as long. A library that lends a connection on after a refused `EXEC`, with no `UNWATCH`, gives its next user a broken connection, or one error if that sends a block. redis-py and go-redis say `UNWATCH`.

**What is left** is [1623](1623-refused-connection-serves-no-more.md).
