# 865. A moment at the limit of threads ends the Redis port, the sweeper or the handling of signals

**Status:** fixed

**Found by.** A tester who followed up other systems' reports.

**How it shows.** The system refuses threads for a few seconds. If a node's first Redis client comes then, the port closes for good, while `/ready` stays 200. After a failover in that moment, nothing is swept. After a SIGTERM in it, the node runs on with no HTTP port, deaf to signals.

**Cause.** Three threads are started late, and tried only once: that of `futures_timer` (`crates/redis/src/session/host.rs`), the sweeper's (`crates/harbor/src/api/sweeper.rs`), and the one that stops the node (`crates/cli/src/node.rs`). Nobody notices when a port's thread dies.

**Fix.** The Redis port starts the timers' thread before it opens, and fails to open without it. The sweeper is tried again each second for as long as its view lasts. A node that has no thread for a graceful stop halts at once, which is safe.

**Test.** The three in `crates/cli/tests/operate/open_bugs/threads.rs`.
