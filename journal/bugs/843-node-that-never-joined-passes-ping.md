# 843. A node that has yet to join passes every Redis health check

**Status:** fixed

**Found by.** A tester of the Redis port, at 370d2925.

**How it showed.** A node on an empty disk said `PONG` all the while that it caught up.

**Cause.** `Node::is_cut_off` asked only how long the leader had been missed.

**Fix.** A node is also cut off until it has caught up, and a hub has taken it in.

**Elsewhere.** `ROLE`, `INFO` and `HELLO` ask the same function.

**Test.** `a_node_that_has_yet_to_join_fails_its_health_checks`.

**Cost.** A client that connects with a `PING` just after a start is refused, where its commands would have waited.
