# 14. A connection that closed long ago takes an item

**Status:** fixed

**Found by.** A reader of the Redis layer, and the outside check of the promises, at 86b2857.

**How it showed.** A client sent `BLPOP`, then 900 kB more, and closed. An item that was pushed 10 s later went to it, and was lost. Its later commands ran.

**Cause.** The socket was not read while the pop waited, and a close arrives only behind all that was sent before it.

**Fix.** A pop reads ahead, into a buffer that is charged to the connection. Beyond 128 MiB, or if the node's buffers are full, a close could hide again.
Then the client is held back, and the pop waits on. When an item comes, it first reads until the socket has been quiet for a second, or 64 MiB more have come, which is far more than a closed socket still holds.
A connection can still break between a pop's commit and its reply, as in Redis. RESP has no acknowledgement, so only `ONCE` or `BLMOVE` can cover that.

**Test.** `a_client_that_hangs_up_takes_nothing_though_it_has_sent_more_than_the_sockets_hold` in `crates/redis/tests/redis/blocking.rs`. Without the fix the pop goes on waiting.
`all_that_is_sent_while_a_pop_waits_runs_after_it` is its control. `a_client_that_is_held_back_behind_a_pop_takes_nothing_if_it_has_closed_meanwhile` in `crates/redis/src/server/tests.rs` has the buffers full. Neither reproduction shows now.

**Review.** Run over TLS, with up to 30 MB behind the pop. A closed client took nothing, and its commands did not run. A live one got every reply, in order.
The first fix closed a live client that sent too much. That is mended under [bug 52](52-overload-resets-connections.md).
That repair was run over TLS with the buffers full. Four clients closed behind 0.3 to 3 MB and took nothing, and four live ones were answered, with up to 150 MB.
But the fix of [bug 70](70-watch-loops-lose-for-ever.md) had brought this bug back: a pop within a `WATCH` turn did not listen for its client's close, and took an item that came later.
That is mended, and `a_pop_within_a_turn_takes_nothing_once_its_client_has_gone` in `crates/sim/src/random/redis/watch_bound.rs` failed before.
By reading, a network that loses packets for a whole second, just as a client that was held back is read, looks like a quiet client. That is one more way for a connection to break unseen.

**Cost.** A pop whose client has been held back takes its item up to a few seconds late, and another may take it first. Each such loss reads up to 64 MiB more, and at 1 GiB the connection is closed, as in Redis.
