# 1621. A half-run pipeline that stalls loses its connection, and a stock client sends it all again

**Status:** limit

**Found by.** A second reader. It was the second case of [1552](1552-retried-redis-write-that-could-be-spared.md).

**How it shows.** A pipeline is refused halfway, and then stalls for 1 s or goes on for 10 s. The node closes the connection. A client that retries by itself sends all of it again, and the part that had run counts twice, unless it has tokens.

**Why no design mends it.** What comes after the stall is [the same bytes](../abandoned-requests.md#the-end-of-a-refused-pipeline) as the requests of a pool's next users. A pipeline that never pauses is the same bytes as a connection that many callers share.
The node can run them, refuse them for ever, or close. To run them applies the rest twice, as in [1313](1313-rest-of-a-slow-pipeline-runs.md). To refuse for ever turns the others away on a sound cluster, against the fifth promise. So it must close at some time, and a pipeline can be slower than that. [The manual](../../docs/limits.md#redis-connections-around-an-outage) states the limit.

**Test.** `a_pipeline_that_stalls_after_its_start_has_run_keeps_its_connection` in `crates/redis/tests/redis/refusals.rs` is expected to fail.
