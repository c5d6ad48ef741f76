# 1313. The rest of a refused pipeline runs if it comes slowly

**Status:** fixed

**Found by.** The author of the fix of [837](837-resent-pipeline-is-applied-twice.md), by reading.

**How it shows.** A client stalls for over 50 ms exactly between two requests of a pipeline, or sends one for over a second. The first part gets `TRYAGAIN`, and the rest runs. If it sends the whole again, the rest counts twice.

**Cause.** The protocol does not say where a pipeline ends, so the node [goes by a pause](../abandoned-requests.md#the-end-of-a-refused-pipeline).

**Seen on real processes** by a tester of the Redis gate. go-redis sent 60,000 `INCR`s over a link of 1 MB/s as a restore ended, and reported success with the key at 79,096.
The same tester found a third way: commands ran behind the `TRYAGAIN` that an `EXEC` gets for a wrong `WATCH`.

**Fix.** A connection that has been refused is never served again, and is closed (`session/refusal.rs`). The refusal begins where a job's reply is made, so no kind of job is left out.

**Test.** In `crates/redis/tests/redis/refusals.rs`: `a_refusal_covers_the_rest_of_a_pipeline_whose_client_stalls_between_two_requests`, `a_refusal_covers_the_rest_of_a_pipeline_that_never_pauses` and `nothing_runs_behind_the_exec_of_a_watch_that_was_wrong`.

**Cost.** A client must connect again after `TRYAGAIN` or `UNKNOWN`, also after a failed `PING`. The last refusals of a pipeline may come a second later. A shared connection that never pauses is refused for up to 10 s.

**What is left** is in [1552](1552-retried-redis-write-that-could-be-spared.md).
