# 52. Overload resets connections

**Status:** fixed

**Found by.** The outside check of the promises, at 86b2857.

**How it showed.** Of 120 clients that each sent one `MSET` of 15 MB, about 40 were reset. After a first fix, clients that sent a whole pipeline before they read were still reset. So was one that sent much behind a blocking pop.
A client that trickled its request held up all large ones, and 29 that never read kept the whole 1 GiB from everybody else.

**Cause.** A connection that found the shared buffers full was closed. The first fix let it wait, with one pass for requests. But a client that is held back reads nothing, so replies need the pass too.

**Fix.** One connection at a time has a pass to go beyond the bound, both ways (`crates/redis/src/server/room.rs`). It also passes the budget for replies, whose holders may be waiting for the pass. So it waits only for its own client.
If others wait, it makes way after a second: a reserve of 256 MiB covers what it holds, and it goes to the end of the line. A pop that cannot read ahead [waits on, and catches up before it takes an item](14-closed-connection-takes-item.md).
Memory is bounded, so clients that stall can still fill it all. Then either they are closed, or others wait for ever. [Those that are in the way](../redis-edges.md#when-the-buffers-are-full) are closed.
Spilling to disk was not built. It needs a bound too, and would share the disk with the log.

**Test.** In `crates/redis/src/server/tests.rs`: `requests_and_replies_that_find_no_room_wait_for_it`, `clients_that_send_all_before_they_read_do_not_wait_for_each_other`, `clients_that_never_read_keep_no_pipeline_out`,
`a_client_that_trickles_gives_the_pass_up_and_is_answered`, `a_client_that_trickles_does_not_keep_the_pass_if_the_reserve_is_empty` and `a_client_that_sends_more_behind_a_pop_than_there_is_room_for_is_held_back`. All but the first failed with the first fix alone.
`the_holder_of_the_pass_does_not_wait_for_room_for_its_reply` is in `crates/redis/src/session/tests.rs`. The reproduction no longer shows.

**Review.** The first fix was run with 300 clients over TLS, each with a request or a reply of 15 MB. So was the second, with 40 clients that never read and filled the buffers. 21 of those were closed, and everybody else was answered within 51 s.
A pipeline that never ended kept the pass for ever if the reserve was full. Now one that is in the way adds no replies until its client has read the rest.
`a_pipeline_that_never_ends_does_not_keep_the_pass` failed before.
A later reader saw `the_holder_of_the_pass_does_not_wait_for_room_for_its_reply` fail without its rule, and the first test if a connection that finds no room is closed.
A tester's 180 clients sent pipelines of 12 to 24 MB before they read. None was reset.

**Cost.** The buffers may pass their 1 GiB by the reserve, and by what one connection holds: up to 1 GiB behind a pop, and otherwise a request, its replies and a script. While they are full, large requests are served one at a time.
Each client that stalls with the pass holds the others up for a second, or for 10 s if the reserve is full. One that reads slowly then holds them up until it has read what it was owed, at 1 MiB in 10 s or faster.
