# 1611. `TimeLimit` can rest on values that never became durable

**Status:** fixed

**Found by.** A reader of the member's code. It was then seen in the simulator.

**How it shows.** A hub is cut off. A body there reads a write that can never commit, runs for too long on that value, and gets `TimeLimit`. On the true state it might have committed. Nothing is applied.

**Cause.** `TooLarge` and `OutOfMemory` wait for the log, since they tell of the data. `TimeLimit` was answered at once.

**Fix.** It is a refusal like those (`member/timing.rs::stop`). A run whose session has ended since it got its objects is run again, unless it has no retry left. One that was handed nothing, or a snapshot, fails at once.

**Cost.** The error comes one commit later, and a node that is cut off says `Unavailable`. A body that hangs across a change of view is run once more.

**Test.** `a_body_gets_no_time_limit_on_values_that_never_become_durable` in `crates/sim/tests/threads.rs`.
