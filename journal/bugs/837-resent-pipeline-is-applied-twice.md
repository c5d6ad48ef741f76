# 837. Part of a pipeline is applied twice after `TRYAGAIN`

**Status:** fixed

**Found by.** A tester of clocks and stock clients, at 370d2925.

**How it showed.** As a restore ended, go-redis reported success for 2,000 `INCR`s that had counted to 3,488.

**Cause.** A pipeline's first transaction was refused, and its next ran. go-redis sends all of it again if the first reply is `TRYAGAIN`.

**Fix.** After a refusal, the session refuses everything [until the client pauses](../abandoned-requests.md#the-end-of-a-refused-pipeline).

**Elsewhere.** `UNKNOWN`, a failed `PING` and a refused command over all keys begin the same.

**Test.** `nothing_that_was_sent_behind_a_refusal_runs`, and `a_refusal_covers_the_rest_of_a_pipeline_that_is_still_on_its_way`. The simulator's clients assert it of every pipeline.

**Cost.** A refusal comes 50 ms and two round trips later. On a shared connection, other callers are refused for up to a second.
