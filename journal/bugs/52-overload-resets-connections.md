# 52. Overload resets connections

**Status:** open

**How it showed.** Of 120 clients that each sent one `MSET` of 15 MB, about 40 were reset.

**Cause.** A connection that found the shared buffers full was closed, be it for a request or for a reply.

**Tried.** It waits now. A request is not read until there is room. So that unfinished requests cannot all wait for each other, one connection at a time has a pass to go beyond the bound.
A reply that finds no room stays charged to its transaction's budget until the client has read it, or there is room.
Only a client that stalls is closed then: one that sends nothing for 10 s with the pass, or reads less than 1 MiB in 10 s. [Bug 14](14-closed-connection-takes-item.md) has one more case.
What is left is clients that send a long pipeline before they read. With the buffers full, the node waits for them to read, and they wait for it to read.
A pass for replies would end that. It must be the same pass as for requests, or their two holders wait for each other. But then a slow reader holds up every large request, so it was not built.

**Test.** `requests_and_replies_that_find_no_room_wait_for_it` in `crates/redis/src/server/tests.rs`. Without the fix its connections are reset.
`a_connection_that_falls_silent_with_the_pass_is_closed` is beside it. The reproduction no longer shows.
`clients_that_send_all_before_they_read_do_not_wait_for_each_other`, beside them, is expected to fail.

**Review.** Run: 300 clients over TLS, each with a request or a reply of 15 MB. All were answered, and the node took 1.5 GB. Clients that send all before they read are still reset, so the bug is open again.
By reading, a client that trickles its request can keep the pass, and so hold up large requests for as long as the buffers stay full.

**Cost.** The buffers may pass their 1 GiB by one connection's input, and by the replies that wait for room. While they are full, large requests are read one at a time.

**Known issue.** While a node's 1 GiB of buffers is full, it may close a client that sends megabytes of a pipeline before it reads any reply, or that sends over 128 KiB behind a blocking pop. Read replies as you send, or keep pipelines short.
