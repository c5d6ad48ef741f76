# 152. A storm of undeclared bodies on a busy key takes a lap for each, and holds lone writes up

**Status:** fixed

**Found by.** A tester of the fixes for turns.

**How it showed.** Two nodes kept one key busy. For 2 s, 1,500 clients of a third wrote it without declaring it. One declared write from a fourth then waited 57 s, where 86b2857 took 0.2.
Behind the requests of clients that had all missed their deadlines, it waited 21 to 35 s.

**Cause.** Since the fix of [71](71-storm-has-more-aborts-than-commits.md), each body of a storm asks for reservations, and holders go one at a time. Each was parked first, so one committed in each lap of the steady load.
Whoever came after it in its batch met its reservation, and was parked again, in every lap. And the fix of [120](120-visits-for-those-who-gave-up.md) missed requests that waited for a reservation or for precedence.

**Fix.** All in `directory/gate.rs`.
- A request that has waited for a holder takes over from it at once, and is not parked.
- Before its second retry, it goes on without reservations if they would probably not save it a run. That is so if the holder has ended with the very same objects, or must wait further up for one that has left the cell.
- Requests that were given up are taken out of both lines.

**Test.** `a_storm_of_undeclared_bodies_on_a_busy_object_does_not_take_a_lap_for_each` and the two after it, in `crates/sim/tests/starvation.rs`. Without the fix those storms took 54 to 124 s, in one cell, in three, and in three sites. Each must now end in 12.
All three fail without it. In the reproduction the lone writes now take 0.2 to 0.7 s, with deadlines and without.

**Review.** A tester ran 19 shapes of storm on real nodes. Nobody starved. But in three cells, storms of four-key bodies had more aborts than commits in 5 runs of 21, and in none before: [bug 71](71-storm-has-more-aborts-than-commits.md).

**Cost.** A body that went without reservations, and needed them, loses one more run. While a line of holders lasts, younger writers of their objects wait, and the object does not tour.
From its second retry on, a body whose object is busy in another cell still takes a lap to itself, which is part of [73](73-long-waits-after-a-disturbance.md). No format has changed.
