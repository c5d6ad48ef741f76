# 865. A moment at the limit of threads ends the Redis port, the sweeper or the handling of signals

**Status:** open

**Found by.** A tester who followed up other systems' reports.

**How it shows.** The system refuses threads for a few seconds. If a node's first Redis client comes then, the port closes for good, while `/ready` stays 200. After a failover in that moment, nothing is swept. After a SIGTERM in it, the node runs on with no HTTP port, deaf to signals.

**Cause.** Three threads are started late, and tried only once: that of `futures_timer` (`crates/redis/src/session/host.rs`), the sweeper's (`crates/harbor/src/api/sweeper.rs`), and the one that stops the node (`crates/cli/src/node.rs`). Nobody notices when a port's thread dies.

**Proposed fix.** Use the runtime's timer, try again for the sweeper, and stop on the main thread. Fail `/health` if a port's thread has ended.

**Test.** `the_redis_port_outlasts_a_first_client_at_the_limit_of_threads` and `a_second_signal_stops_a_node_that_had_the_first_at_the_limit_of_threads` in `crates/cli/tests/operate/open_bugs/threads.rs` are expected to fail. The sweeper has none.
The Redis port's case is now mostly hidden: a port that opens before its node serves starts the timer's thread at once. By reading, one that opens later is as before.
