# 1316. An outage drops the requests of a client that has just sent them and closed

**Status:** limit

**Found by.** It is what the fix of [732](732-stall-drops-what-was-sent-before.md) left.

**How it shows.** A client sends to a node that serves, and closes without reading. An outage begins before the node's next read is answered, or the close lies behind more input than the socket holds. The requests never run. Nothing acknowledged is lost, but the client does not learn of it.

**Cause.** The node cannot tell it from a client that has given up, and will send its requests again.

**Why no design mends it.** Let the node find a request and a close together, and let its next read reveal a pause. Either the pause began just after it had looked, and the client only sends. Or it ended just before, and the client has timed out and sent the request to another node.
A machine that is paused with its clocks sees the same in both cases. After a cut, a request and a close that were seconds apart [arrive together too](../abandoned-requests.md#when-the-close-came).
To serve the one client is to apply the other's request twice, and not applying twice comes first. [The manual](../../docs/limits.md#redis-connections-around-an-outage) states the limit.

**Test.** `a_client_that_has_sent_and_closed_just_before_a_pause_is_served` in `crates/redis/src/session/tests.rs` is expected to fail.
