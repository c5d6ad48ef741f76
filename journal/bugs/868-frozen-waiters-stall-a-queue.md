# 868. Frozen workers that only wait hold a queue up in turn

**Status:** open

**Found by.** A tester of guests.

**How it shows.** Fifty idle workers are frozen together. A job that comes 10 s later reaches a sound worker after another 10 s.

**Cause,** by reading. The hub watches only those who owe it something. So it finds each frozen waiter by a grant of its own, at 200 ms apiece.

**Proposed fix,** not tried. Once one of an object's waiters is fenced, probe all of them. Or pass over guests whose pings have stopped.

**Test.** `idle_workers_that_are_frozen_together_hold_a_queue_up_only_once` in `crates/sim/tests/open_bugs.rs`.
