# 1750. With no fault, a stock client's write counts twice behind long turns

**Status:** fixed

**Found by.** A tester of the fixes in the Redis layer, on real processes.

**How it showed.** Four `WATCH` loops on one key thought for 2 s each. go-redis 9.24, at its defaults, sent `INCR` of that key, timed out after 5 s, closed, and sent it again. 39 calls counted 41.
Before [long turns](../watch.md#long-turns) those loops did no harm, but 20 that thought for 0.3 s did the same.

**Cause.** A node that serves ran all that it had been sent, whenever the client closed.

**Fix.** It has two parts.
- A client that is still connected after its write has waited for 500 ms, and then closes with no further request, has given up. Its write is withdrawn (`Service::heed_timeout`). One that only sends closes right behind its last request, and is served however long that takes.
- A long turn lasts 4.5 s. With the first part alone, six writers that never paused still counted 16 too many in 42 s, beside clients that stalled in their turns. Each had begun to wait as the turn began, and so committed just as its 5 s ran out.

| Option | Verdict |
|---|---|
| Take long turns out | Slow loops would lose for ever again, and a queue of short turns or slow bodies would still count twice |
| Refuse a write that has waited for 2 s | Overload would become errors, against the fifth promise |
| **Go by when the close comes** | Chosen, and the only one built |

**Test.** `a_write_behind_a_long_turn_is_withdrawn_if_its_client_waits_and_then_closes` in `crates/redis/tests/redis/abandoned.rs`, and `a_closing_alert_is_not_taken_for_a_further_request` in `crates/redis/tests/redis/abandoned_tls.rs`.
`a_turn_keeps_a_writer_out_for_no_longer_than_its_client_thinks_or_a_long_turn_lasts` in `crates/sim/src/random/redis/watch_bound.rs` pins the 4.5 s.

**Cost.** A client that never reads, stays for over 500 ms and then closes, loses a write that has waited for all that time. It is the same bytes as one that has timed out, and not applying twice comes first. A loop that needs over 4.5 s gets an error.

**What is left** is [1553](1553-retry-without-a-token.md): a write may be committing just as its client gives up.
