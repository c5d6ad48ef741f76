# 67. A restarted node's waiter is never woken

**Status:** fixed

**Found by.** A reader of the core, at 86b2857.

**How it showed.** A program whose first transaction waits was killed and started again, while its first request was still in its hub's queue. The new waiter slept on after its condition came true.

**Cause.** A restarted member numbers its requests afresh (trap 40). The hub knew a waiter's turn by that number, took the end of the dead process's turn for a revocation of the new one's, and forgot the waiter.

**Fix.** The hub keeps the number of the turn in which the waiter ran, which is its own and is never used twice.

**Test.** `a_restarted_program_that_waits_for_the_same_thing_is_woken` in `crates/sim/tests/waiting.rs`. Without the fix it sleeps on.

**Review.** A second reader read what a former self's turn can do to a waiter in each other stage, and found no fault. The first reproduction was run again, and no longer shows.

**Cost.** None known.
