# 119. A storm of undeclared bodies keeps everybody else out of its hub

**Status:** fixed

**Found by.** The developer who listed the queues.

**How it showed.** Beside 10,000 clients of one cell whose bodies discovered one berth, a write of an idle key had no answer in 30 s, in which 19,892 others committed.

**Cause.** Requests with reservations skip the hub's queue, and yet fill its window and its places. The argument was that each transaction's first request queues, so that they drain.
Since the fix of [71](71-storm-has-more-aborts-than-commits.md) that was false: a body that meets a storm asks for reservations at once.

**Fix.** Requests that queue always have an eighth of the window and of the places, whatever urgent ones hold (`admission/queue.rs::left_of`).

**Test.** `a_storm_of_undeclared_bodies_does_not_keep_every_place_at_its_hub` in `crates/sim/tests/starvation.rs`. Without the fix the write starves.

**Review.** A second reader read the counts of urgent requests on each way in and out, and saw the test fail without the fix. Nothing was found.
The random run now draws storms, and 3 of 100 such seeds fail without the fix.
Beside a tester's 12,000 undeclared clients of one key, idle keys answered within 27 ms.

**Cost.** A hub that is full of urgent requests may have an eighth of a window more under way.
