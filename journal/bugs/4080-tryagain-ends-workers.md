# 4080. `TRYAGAIN` can end an RQ or Celery worker

**Status:** open

**Found by.** The mender of [3160](3160-restart-ends-workers.md), by reading. The workers themselves were not run so.

**How it shows.** A worker's node is cut off for over 8 s, and its pop gets `TRYAGAIN`. Or a busy worker sends another command on an open connection just as its node stops. Both workers retry only a broken connection, so they exit.

**Cause.** Redis has no such error, and redis-py does not take it for a broken connection.

| Option | Verdict |
|---|---|
| Close a cut-off node's pops with no reply, as a stopping node does | The worker connects again, and its next command gets the error |
| Never answer `TRYAGAIN`, and only close | Every client would lose the certainty that nothing was applied |
| Answer `LOADING`, which redis-py takes for a broken connection | It breaks the programs that look for `TRYAGAIN` |

**Test.** `a_worker_that_waits_on_a_cut_off_node_gets_no_error` in `crates/redis/tests/redis/closing.rs`.
