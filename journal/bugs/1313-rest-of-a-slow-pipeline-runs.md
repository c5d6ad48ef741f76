# 1313. The rest of a refused pipeline runs if it comes slowly

**Status:** open

**Found by.** The author of the fix of [837](837-resent-pipeline-is-applied-twice.md), by reading.

**How it shows.** A client stalls for over 50 ms exactly between two requests of a pipeline, or sends one for over a second. The first part gets `TRYAGAIN`, and the rest runs. If it sends the whole again, the rest counts twice.

**Cause.** The protocol does not say where a pipeline ends, so the node [goes by a pause](../abandoned-requests.md#the-end-of-a-refused-pipeline).

**Proposed fix,** not tried. Close the connection after a refusal. Every client would then have to connect again.

**Test.** `a_refusal_covers_the_rest_of_a_pipeline_whose_client_stalls_between_two_requests` in `crates/redis/tests/redis/refusals.rs` is expected to fail. It was seen only there.

**Seen on real processes** by a tester of the Redis gate, as its 1063. go-redis sent 60,000 `INCR`s over a link of 1 MB/s as a restore ended, and reported success with the key at 79,096. To close such a connection would be safe, where serving it is not.
Its 1065 is a third way: commands run behind the `TRYAGAIN` that an `EXEC` gets for a refused `WATCH`, since `Session::refuse` does not begin a refusal.
