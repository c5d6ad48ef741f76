# 2022. A pipeline that waits more than once may run after its client has given up

**Status:** open

**Found by.** A tester of the fix of [1921](1921-timed-out-pipeline-counts-again.md), by reading and then on real processes. It is a remainder of that bug.

**How it shows.** A pipeline waits 0.9 s for one key, and then for another. Its client closes 1.2 s after its last request. The rest runs, and so counts twice if the client sends it again.

**Cause.** `Service::note_timeout` begins its half second anew for each transaction. So a close is taken for a sender's if the transaction at hand is younger than that.

**Not tried.** `Presence` could keep the time of the last byte, and the last time at which it saw the connection open. But then every long bulk load whose sender lingers for a second before it closes would lose its end, though nothing held it up. That needs a test of its own with stock tools.

**Test.** `a_pipeline_that_waits_twice_is_withdrawn_if_its_client_waits_and_then_closes` in `crates/redis/tests/redis/abandoned.rs` is expected to fail.
