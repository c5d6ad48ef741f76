# 3160. A node's routine restart ends its RQ and Celery workers

**Status:** fixed

**Found by.** A tester of public reports and stock clients, at 4d2deb90.

**How it showed.** Idle workers exited with code 1 when their node got SIGTERM. They outlived a kill.

**Cause.** A stopping node answered a waiting pop with `TRYAGAIN`, where Redis only closes. Both workers retry only a broken connection. And one that connected again before the process had ended got the same error for its first command.

**Fix.** A stopping node closes a waiting pop's connection with no reply, and takes no new connection. So such a client is no longer told that its pop certainly took nothing.

Any other command on an open connection still gets `TRYAGAIN`, since that tells its client that nothing was applied.

**Test.** `bug_3160_a_node_that_stops_gives_no_error_to_a_waiting_worker_or_to_one_that_connects_again` in `crates/redis/tests/redis/closing.rs`.
