# 313. A cut-off node runs the requests of Redis clients that have given up

**Status:** fixed

**Found by.** Acting out other systems' public bug reports, at 7147bca1.

**How it showed.** A node was cut off for 7 s. Its client gave each try of one `INCR` 2 s, hung up and tried again. The counter ended at 4.
With go-redis at its defaults and a cut of 12 s, each of 12 callers had one call applied twice, and was told of success.

**Cause.** The node held each try for up to 8 s, and committed all that it held when the cut ended. Only a blocking pop looked whether its client was still there.

**Fix.** A connection that is found closed while its node is out of service [runs nothing more](../abandoned-requests.md). The counter ends at 1, and go-redis has no call applied twice.

**Test.** `crates/redis/tests/redis/abandoned.rs`, and `a_node_that_was_paused_runs_nothing_for_a_client_that_has_hung_up_meanwhile` in `crates/cli/tests/operate/abandoned.rs`. Those of a cut, of a lost record, of a start and of a pause were seen to fail without the fix.

**Cost.** A client that sends and closes loses its requests if it meets an outage of over half a second. A Redis server that has clients wakes ten times a second, and each transaction can be withdrawn, which takes two allocations.
