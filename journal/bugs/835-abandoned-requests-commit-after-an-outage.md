# 835. Without a majority, requests of clients that hung up still commit

**Status:** fixed

**Found by.** A tester of the Redis port, at 370d2925.

**How it showed.** With two nodes of three paused, a client timed out and retried eight times. Its one `INCR` counted nine times. Eight abandoned pops took eight jobs.

**Cause.** A hub goes on granting turns without its majority. So each try ran at once, and its record was in doubt by the time of the close.

**Fix.** [A write waits for proof](../abandoned-requests.md#where-the-proof-is-asked-for) that the node works, where it can still be withdrawn.

**Elsewhere.** Blocks, scripts, pops and `WATCH` turns pass the same gate. So does `FLUSHALL`, and each of its later pages follows a scan that the cluster has answered. After a pause, one page can still race with the sweep. Pops keep their own `Cancel`, since any close cancels it. If a majority's disks hang, a read is no proof until one write waits for them.

**Test.** `a_hub_without_its_majority_takes_no_write_that_its_client_could_not_withdraw`.

**Cost.** One `poll` for each batch that writes. One read before a write, if the node's Redis clients have had no answer for 500 ms. Neither was timed. A request of an outage's first half second can still commit.
