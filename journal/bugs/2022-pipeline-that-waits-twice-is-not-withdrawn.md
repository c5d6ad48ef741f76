# 2022. A pipeline that waits more than once may run after its client has given up

**Status:** fixed

**Found by.** A tester of the fix of [1921](1921-timed-out-pipeline-counts-again.md), by reading and then on real processes. It is a remainder of that bug.

**How it shows.** A pipeline waits 0.9 s for one key, and then for another. Its client closes 1.2 s after its last request. The rest runs, and so counts twice if the client sends it again.

**Cause.** `Service::note_timeout` begins its half second anew for each transaction. So a close is taken for a sender's if the transaction at hand is younger than that.

**Fix.** The connection keeps how long its transactions have been held up since its last byte (`Quiet`), and the next one begins with that. Input that had already come does not end it.

Only a transaction that lasts for over 100 ms counts. To count all the time since the last byte would drop the end of every long bulk load whose sender lingers before it closes.
A client that gives up on such a load, which nothing holds up, sends the same bytes at the same times as that sender. So that is among [the retries that no node can tell](1553-retry-without-a-token.md).

**Test.** `a_pipeline_that_waits_twice_is_withdrawn_if_its_client_waits_and_then_closes` in `crates/redis/tests/redis/abandoned.rs`, and the one after it.

**A mistake in the fix.** Under TLS, the records' overhead counts as input that had already come. So a sender's short last request was overlooked by the next transaction, which then took its close for giving up. An earlier tester's script showed that once in 42 cases. The first verdict on a close now stands, and `a_closing_alert_is_not_taken_for_a_further_request` has such a record.

**What was left.** Such a request could still be overlooked if it and the close both came between two transactions. The fix of [2110](2110-java-close-passes-for-a-request.md) dates each request as it is decrypted, and has mended that: see `bug_2022_a_short_request_between_two_transactions_is_not_taken_for_a_close` in `crates/redis/tests/redis/abandoned_tls.rs`.
