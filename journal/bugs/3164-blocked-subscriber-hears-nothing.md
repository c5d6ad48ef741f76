# 3164. A RESP3 subscriber hears nothing while it waits in a pop

**Status:** fixed

**Found by.** A tester of public reports and stock clients, at 4d2deb90.

**How it showed.** After `SUBSCRIBE` and `BLPOP jobs 0` on one connection no message came, and after 40 MB the connection was closed.

**Cause.** Messages were written only between two pieces of input, and a pop sleeps within one.

**Fix.** A pop, or a blocked `XREAD`, writes them while it waits. So does a pipeline between its `CHANGES`. The inbox keeps how far a message has been sent, so a delivery may be dropped at any point.

**Test.** `bug_3164_a_subscriber_hears_while_it_waits_in_a_pop` in `crates/redis/tests/redis/channels.rs`.
