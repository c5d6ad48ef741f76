# Bundles: long bodies on several contended objects

**Decision.** A parked request keeps off the ring if it wants two or more contended objects, and the bodies on one of them are long: 1 ms, and an eighth of a trip.
Those that are linked by conflicts wait until their last *bundle* is nearly over. Then one stop's go together, in layers. The code is `directory/scheduler/bundles.rs`.

## The problem
Draw 20057 holds its load until a surge of 3 s, and then never again: [bug 73](bugs/73-long-waits-after-a-disturbance.md). Its 26 objects are a fifth busy.
The ring let in a few requests for each object whose wait queue had room, whatever their other queues held. Each then held some objects while it queued for the rest.
Batches stayed small however long the backlog was, so their layers were thin, and the chains grew. Less got done the more there was to do.

## Options
Draw 20057. p99 in ms, 5 s after the surge. Before the surge it is 200 to 600.

| Rule | After |
|---|--:|
| As it was | 5,402 |
| A turn that is let in on credit earns none. Our first guess at the cause, and wrong | 5,401 |
| A request goes only if all its queues have room, in some 35 variants | 1,221 to 3,255 |
| The same, but the oldest goes regardless after 20 ms, or 80 | 5,001; 3,927 |
| The same, but a batch may add 16 times the room | 758 |
| All of one stop's go at once, when few such turns are left; at most 50 | 477 to 1,370 |
| The same with at most 200 | 203 to 364 |
| **The same for each set of linked requests, with a bound on each object's work** | 272 |

So it is the size of a batch that cures it, and not care in admission. A long backlog makes full layers, and so drains faster than a short one.

- **The last bundle is nearly over when no object has more than three of its turns.** We first asked whether they would take less than two trips. Between sites 80 ms apart, bodies of 1 ms then went one by one, and draw 63127 collapsed.
- **Shorter bodies stay on the ring.** In bundles that draw had 891 ms, for 866, and 878 before its stall, for 589.
- **Nobody joins a turn that is late,** until it has waited for 500 trips. If a bundle stands still, those go who need none of its busy objects.

| Draw | Before | With bundles |
|---|--:|--:|
| 146 | 3,973; 349 given up | 166 |
| 225 | 2,404 | 179 |
| 172, which is behind from the start | 488 given up | About 700 given up |

[The fresh draws](stability.md#with-bundles) have the rest.

## What it costs
A bundle may give one object 32 trips of work, which is a third of a second by default. Under a backlog, whoever else wants that object waits as long. Each look at the requests that wait goes over them all, so looks are the rarer the more there are.
