# 888. A waiter on a busy key outlasts its deadline many times over

**Status:** open

**Found by.** A tester of the library.

**How it shows.** A body of 20 ms calls `retry`, with a deadline of 1 s, while a writer keeps changing its key. `DeadlineMissed` comes after about 15 s.

**Cause,** by reading. `body_stepped` adds each step's time to the deadline, and the sum is kept from one waking to the next. So only the gaps between runs count.

**Proposed fix,** not tried. Go by the caller's own deadline whenever the transaction begins to wait for a change.

**Test.** `a_waiter_on_a_busy_key_ends_at_its_deadline` in `crates/sim/tests/open_bugs.rs`.
