# 28. Short scripts and bodies fail their time limits under load

**Status:** fixed

**How it showed.** Of 32 scripts of 0.1 s on one core, 31 were refused. Of 64 Python bodies of 190 ms, 61 got `TimeLimit`. A pause of the process failed a script too. Three old tests failed now and then for the same reason.

**Cause.** Both limits went by the wall clock. A node runs up to 32 slow bodies at once, so each paid for all the others.

**Fix.** A script pays for its processor time. A body pays for that, and for the time in which it is found asleep, unless it sleeps on the GIL. [The journal](../running-bodies.md#what-a-body-is-charged) has the details, and the cases in which the wall clock still counts.

**Test.** `a_body_is_not_charged_while_it_waits_for_a_core` in `crates/harbor/tests/library/threads.rs`, `a_script_is_not_charged_while_it_waits_for_a_core` in `crates/redis/tests/redis/script_time.rs`, and `test_a_body_is_not_charged_while_it_waits_for_the_gil` in `python/tests/test_bodies.py`.
Each meets the time limit without the fix. Tests beside them show that a body that spins, sleeps or blocks is still given up. None of the three reproductions shows any more.

**Cost.** Two system calls for each step of a body, and one or two reads of `/proc` for each look at a long one. That was not measured. On a busy machine an endless body or script keeps its thread for longer: until it has had its whole limit.
