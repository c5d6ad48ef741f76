# 1316. An outage drops the requests of a client that has just sent them and closed

**Status:** open

**Found by.** It is what the fix of [732](732-stall-drops-what-was-sent-before.md) left.

**How it shows.** A client sends to a node that serves, and closes without reading. An outage begins before the node's next read is answered, or the close lies behind more input than the socket holds. The requests never run. Nothing acknowledged is lost, but the client does not learn of it.

**Cause.** The node cannot tell it from a client that has given up, and will send its requests again.

**Fix.** None that is safe is known. [Going by when the close came](../abandoned-requests.md#when-the-close-came) would apply retries twice.

**Test.** `a_client_that_has_sent_and_closed_just_before_a_pause_is_served` in `crates/redis/src/session/tests.rs` is expected to fail.
