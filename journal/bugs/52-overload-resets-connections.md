# 52. Overload resets connections

**Status:** fixed

**How it showed.** Of 120 clients that each sent one `MSET` of 15 MB, about 40 were reset.

**Cause.** A connection that found the shared buffers full was closed, be it for a request or for a reply.

**Fix.** It waits. A request is not read until there is room. So that unfinished requests cannot all wait for each other, one connection at a time has a pass to go beyond the bound.
A reply that finds no room stays charged to its transaction's budget until the client has read it, or there is room.
Only a client that stalls is closed then: one that sends nothing for 10 s with the pass, or reads less than 1 MiB in 10 s. [Bug 14](14-closed-connection-takes-item.md) has one more case.

**Test.** `requests_and_replies_that_find_no_room_wait_for_it` in `crates/redis/src/server/tests.rs`. Without the fix its connections are reset.
`a_connection_that_falls_silent_with_the_pass_is_closed` is beside it. The reproduction no longer shows.

**Cost.** The buffers may pass their 1 GiB by one connection's input, and by the replies that wait for room. While they are full, large requests are read one at a time.
