# 345. A healthy Redis server that stops refuses the commands that it holds

**Status:** fixed

**Found by.** Reading the fix of [bug 313](313-abandoned-request-runs-later.md) with intent to break it.

**How it showed.** A command that was waiting for a key as the server began to stop, and got it within the second that is allowed, was told that its connection was closed and the node out of service.

**Cause.** The task that looks at the node ended with the listener, which half a second later seemed a pause. And the server had shut its sockets for reading, which seemed a close.

**Fix.** That task lasts as long as the server.

**Test.** `a_healthy_server_that_stops_takes_no_client_for_gone` in `crates/redis/tests/redis/abandoned.rs`, which was seen to fail.

**Cost.** None.
