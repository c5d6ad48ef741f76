# 1312. A Redis request at the start of an outage can count twice

**Status:** fixed

**Found by.** The author of the fix of [835](835-abandoned-requests-commit-after-an-outage.md), by reading.

**How it shows.** A client sends a write in the first 500 ms of an outage, gives up, and sends it again. Both commit. So may a run that had passed its last check when its node was paused, or one whose client's close has not arrived. `ONCE` prevents it.

**Cause.** An answer of the cluster counts as proof for 500 ms, and a record that has left cannot be taken back.

**Fix.** Proof belongs to a connection, and new input ends it. So a write begins only after the cluster has answered something that was asked after the request had come. No request that arrives in an outage makes a record.

**What only a token can help.** Take a request that arrived before the fault, and has been committed. Let the fault begin just before its reply leaves. The client sends it again, to any node.
That node gets the same bytes as from a client that has had its reply and wants a second `INCR`, which must count. So no design counts both clients rightly, unless the request has a name.
Likewise a client whose close has not arrived looks like one that still waits. A later check, as the record leaves, would spare those that still waited for their keys when the fault began. It would only move the last moment, and [was not built](../abandoned-requests.md#where-the-proof-is-asked-for).

**Test.** `a_write_that_is_sent_just_after_an_outage_has_begun_and_then_again_counts_once` in `crates/redis/tests/redis/refusals.rs`.

**Cost.** One read before each write, or each pipeline of writes. In a `WATCH` turn it counts among the 8 free replies.

**What is left** is in [1552](1552-retried-redis-write-that-could-be-spared.md) and [1553](1553-retry-without-a-token.md).
