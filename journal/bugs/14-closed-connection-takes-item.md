# 14. A connection that closed long ago takes an item

**Status:** fixed

**How it showed.** A client sent `BLPOP`, then 900 kB more, and closed. An item that was pushed 10 s later went to it, and was lost. Its later commands ran.

**Cause.** The socket was not read while the pop waited, and a close arrives only behind all that was sent before it.

**Fix.** A pop reads ahead, into a buffer that is charged to the connection. Beyond 128 MiB, or if the node's buffers are full, a close could hide again.
Then the client is held back, and the pop waits on. When an item comes, it first reads until the socket has been quiet for a second, or 64 MiB more have come, which is far more than a closed socket still holds.
A connection can still break between a pop's commit and its reply, as in Redis. RESP has no acknowledgement, so only `ONCE` or `BLMOVE` can cover that.

**Test.** `nor_does_one_that_has_sent_more_than_the_sockets_hold` in `crates/redis/tests/redis/blocking.rs`. Without the fix the pop goes on waiting.
`all_that_is_sent_while_a_pop_waits_runs_after_it` is its control. `and_takes_nothing_if_it_has_closed_meanwhile` in `crates/redis/src/server/tests.rs` has the buffers full. Neither reproduction shows now.

**Review.** Run over TLS, with up to 30 MB behind the pop. A closed client took nothing, and its commands did not run. A live one got every reply, in order.
The first fix closed a live client that sent too much. That is mended under [bug 52](52-overload-resets-connections.md), and the repair has had no second reader.

**Cost.** A pop whose client has been held back takes its item up to a few seconds late, and another may take it first. Each such loss reads up to 64 MiB more, and at 1 GiB the connection is closed, as in Redis.
