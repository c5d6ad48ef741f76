# 572. A cut-off node passes every health check of a Redis client

**Status:** fixed

**Found by.** Acting out public bug reports of similar systems, at 7147bca1.

**How it showed.** 20 s into a cut, `PING` said `PONG` and `INFO` said `role:master`. `ROLE` was unknown.

**Cause.** Those replies were constants.

**Fix.** They [follow the state of the node](../abandoned-requests.md#health-checks).

**Test.** `health_checks_tell_an_idle_node_that_is_cut_off` in `crates/redis/tests/redis/abandoned.rs`.
