# 868. Frozen workers that only wait hold a queue up in turn

**Status:** fixed

**Found by.** A tester of guests.

**How it showed.** Fifty idle workers are frozen together. A job that comes 10 s later reaches a sound worker after another 10 s.

**Cause.** The hub watches only those who owe it something. So it finds each frozen waiter by a grant of its own, at 200 ms apiece.

**Fix.** Once the hub has fenced somebody who owed it something, all who have waiters must answer a probe, and so must guests that wait for turns. The silent are fenced together. To watch the pings would have cost the hub work for idle waiters, and missed a freeze of the last second.

**Test.** `idle_workers_that_are_frozen_together_hold_a_queue_up_only_once` in `crates/sim/tests/guest_bounds.rs`.

**Cost.** One probe for each such client, after each such fencing. One that is slow to answer runs its waiters again.
