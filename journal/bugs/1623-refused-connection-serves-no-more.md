# 1623. A Redis client that has read `TRYAGAIN` must send again on another connection

**Status:** limit

**Found by.** The author of the fix of [1313](1313-rest-of-a-slow-pipeline-runs.md).

**How it shows.** The node runs nothing more on a connection that it has refused, and closes it. Stock clients connect again by themselves, and others must.

**Why no design mends it.** One client sends `INCR`, reads the refusal, and sends it again. Another sends the first `INCR` of a pipeline of two, stalls for as long without reading, sends the second, reads the refusal, and sends both again.
Until the second `INCR` is answered, the node has had the same bytes at the same times from both. If it serves the first client, the second counts three for two. No delay of the refusal helps, since the first client waits for it and the second may stall for as long.
Not applying twice comes first.

The same holds for a guard after a refused `EXEC`, if the client sends some other command before it sends the block again. That command is the same bytes as a pool's next user's, so the connection is closed. A program must begin again from `WATCH`, as after any `EXEC` in Redis. [The manual](../../docs/limits.md#redis-connections-around-an-outage) states the limit.

**Test.** `a_refusal_covers_the_rest_of_a_pipeline_whose_client_stalls_between_two_requests` in `crates/redis/tests/redis/refusals.rs` is the second client, and passes. `a_client_that_has_read_a_refusal_may_send_again_on_that_connection`, beside it, is the first, and is expected to fail.
