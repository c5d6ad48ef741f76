# 1780. Writers that declare a large collection fall behind a light load

**Status:** fixed

**Found by.** A tester of the fix for [bug 72](72-declared-body-runs-again.md), on real processes, at 8ffb54bd. No release has it.

**How it showed.** Three Rust guests, one in each site, sent bodies at a steady rate for 5 s, with a deadline of 2 s. Each declared one collection of 5,000 items.
They pushed and popped on a `Queue`, or wrote an entry of a `Map`. The table has those that committed, of the queue's and of the map's. The rest got `DeadlineMissed`.

| | 9 nodes, sites 20 ms apart: 450 bodies | 6 nodes, sites 4 ms apart: 2,250 bodies |
|---|--:|--:|
| With that fix | 68; 48 | 1,480; 1,389 |
| The same, with nothing declared | All | All |
| Declared, from Python, at 590cc3e9 and at 8ffb54bd | All | All |
| Declared, from Rust, with that fix taken out | All | All |

The machine was very busy. Redis lists were no different.

**Cause.** That fix gave such a body *firm reservations*. So each of its turns went by way of the root, and those on one collection went one at a time, with no handoffs.
The manual says to declare hot keys, and a queue becomes large just when it has a backlog. It would then never drain.
Python was spared by mistake: the fix left out bodies that share a thread, to leave out Redis commands. So there it mended nothing.

**Fix.** Firm reservations are taken out, and bug 72 is open again. A body that is run again gives the right result, and a backlog that only grows is an outage.
We did not look for a cheaper form. Whatever keeps rivals out while a body fetches its parts costs each body that trip, one after another.

**Test.** `writers_that_declare_a_large_map_share_their_trips_between_sites` in `crates/harbor/tests/library/collections.rs`.

**Cost.** Bug 72.
