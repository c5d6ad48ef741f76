# 888. A waiter on a busy key outlasts its deadline many times over

**Status:** fixed

**Found by.** A tester of the library.

**How it showed.** A body of 20 ms calls `retry`, with a deadline of 1 s, while a writer keeps changing its key. `DeadlineMissed` comes after about 15 s.

**Cause.** `body_stepped` adds each step's time to the deadline, and the sum is kept from one waking to the next. So only the gaps between runs count.

**Fix.** `suspend` takes the added time back, so a waiter's alarm is the caller's own deadline. The allowance is there to save a long body's work, and a body that waits has given that up.

**Test.** `a_waiter_on_a_busy_key_ends_at_its_deadline` in `crates/sim/tests/waiting.rs`.

**Cost.** A body that first calls `retry` after its deadline now fails at once.
