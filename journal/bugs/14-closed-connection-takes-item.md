# 14. A connection that closed long ago takes an item

**Status:** fixed

**How it showed.** A client sent `BLPOP`, then 900 kB more, and closed. An item that was pushed 10 s later went to it, and was lost. Its later commands ran.

**Cause.** The socket was not read while the pop waited, and a close arrives only behind all that was sent before it.

**Fix.** A pop reads ahead, into a buffer that is charged to the connection. Beyond 64 MiB, or if the node's buffers are full, a close could hide again.
Then the pop may still take an item that is there, but it may not wait: it fails, and the connection is closed, as at Redis's limit on a query buffer.
A connection can still break between a pop's commit and its reply, as in Redis. RESP has no acknowledgement, so only `ONCE` or `BLMOVE` can cover that.

**Test.** `nor_does_one_that_has_sent_more_than_the_sockets_hold` in `crates/redis/tests/redis/blocking.rs`. Without the fix the pop goes on waiting.
`all_that_is_sent_while_a_pop_waits_runs_after_it` is its control. Neither reproduction shows now.

**Review.** Run over TLS, with up to 30 MB behind the pop. A closed client took nothing, and its commands did not run. A live one got every reply, in order.
To close a live client breaks the promise that overload refuses nobody. That is counted under [bug 52](52-overload-resets-connections.md).

**Cost.** A live client that sends over 64 MiB behind a pop that waits is closed, where it was held back. While the node's buffers are full, 128 KiB is enough for that.
