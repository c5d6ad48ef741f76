# 28. Short scripts and bodies fail their time limits under load

**Status:** fixed

**Found by.** Whoever traced the tests that failed now and then, and a reader of the libraries, at 86b2857.

**How it showed.** Of 32 scripts of 0.1 s on one core, 31 were refused. Of 64 Python bodies of 190 ms, 61 got `TimeLimit`. A pause of the process failed a script too. Three old tests failed now and then for the same reason.

**Cause.** Both limits went by the wall clock. A node runs up to 32 slow bodies at once, so each paid for all the others.

**Fix.** A script pays for its processor time. A body pays for that, and for the time in which it is found asleep, unless it sleeps on the GIL. [The journal](../running-bodies.md#what-a-body-is-charged) has the details, and the cases in which the wall clock still counts.

**Test.** `a_body_is_not_charged_while_it_waits_for_a_core` in `crates/harbor/tests/library/threads.rs`, `a_script_is_not_charged_while_it_waits_for_a_core` in `crates/redis/tests/redis/script_time.rs`, and `test_a_body_is_not_charged_while_it_waits_for_the_gil` in `python/tests/test_bodies.py`.
Each meets the time limit without the fix. Tests beside them show that a body that spins, sleeps or blocks is still given up. None of the three reproductions shows any more.

**Review.** Run. The fix had opened three holes, which are now mended. Each has a test in `crates/harbor/tests/library/threads.rs` that was seen to fail.
A body that slept for 20 ms between discoveries was never looked at, and ran for 50 times its limit (`a_body_is_charged_for_naps_between_its_discoveries`).
On a node that polls often, what a body computed between calls of `block_on` was dropped (`a_body_is_charged_for_its_work_between_wakings_on_a_node_that_polls_often`).
And a holder of the priority token that waited for the GIL shut its rivals out for as long as that took (`a_body_that_is_kept_from_running_does_not_keep_the_priority_token_for_ever`). It was made to pay by the wall clock once its turn of 12 s was over.
A body that was starved in each run reached the token at its sixth retry, so the bound of 8 stands. Sleeps of under 2 ms between discoveries may still go uncharged: 20 s at most, for 10,000 objects. A machine without `/proc` was not tried.
A third reader read the repair, ran its tests, and found nothing.

**The token's holder.** That repair brought this bug back for a body at its sixth retry. With 75 ms of work and a twentieth of the GIL, it met a limit of 200 ms.
No body pays by the wall clock for that now. A holder that has outstayed its turn keeps the token while it gets a 64th of the time, which is less than the node's own bodies can leave it.
One that falls a whole time limit behind that pace gives the token up, and goes on. Its machine is then at fault, and the bound on retries holds once that is over.
`a_body_that_gets_a_share_of_the_gil_meets_no_time_limit_under_the_priority_token` got `TimeLimit` before this.

**The review of that.** Run. A body that fell behind in every run took the token, gave it up and lost, without end, and shut its rivals out each time.
Now one that falls behind with no retry left gets `TimeLimit`. With the usual timing it has by then had two runs of 17 s or more under the token.
`a_body_that_is_kept_from_running_does_not_keep_the_priority_token_for_ever` now asks for that, and failed before.
By reading, the pace is judged only once a turn is over. So a starved holder that discovers a key every few seconds keeps the token until it has done its work.
A later reader read that last repair, and found nothing. A pause of the process counts for one turn's deadline at most. The test fails without the repair, having lost 10 runs.

**Cost.** Two system calls for each step of a body, and one or two reads of `/proc` for each look at a long one. That was not measured. On a busy machine an endless body or script keeps its thread for longer: until it has had its whole limit.
A holder of the priority token that is short of a core or of the GIL keeps its rivals, and all who want the token, waiting for up to 64 times its own work.
