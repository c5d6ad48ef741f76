# The ring on real machines

**Decision.** Three rules of [the ring](ring.md) changed once it had run on 24 real machines.

1. The ring's patience with a batch grows with the work under way: 20 ms, and 60 µs for each counted turn. It was a fixed 60 ms.
2. A lap is limited in *visits*, not requests. A visit takes all that one member has parked under one object.
3. A lap may have 4,800 visits. It had 3,600 requests.

With them no run collapsed as the first ring did. But on hosts that steal much time `shift-peak` is still past what the ring can do, and **its targets are missed there**.
[Many machines](many-machines.md) has the pairs against the first version.

Real runs are of 8 s, on 4-core AMD EPYC virtual machines whose hosts stole 0 to 15%, unevenly ([data](../results/ring-variants.csv)). Equal runs differed sixfold, and most skipped the check.
So they served to find causes, and the simulator to choose.

## The problem
The simulator gave the ring a p99 of 130 ms on slow and on noisy machines. The cluster gave 4,400 and 7,400 ms, where 07b6fc3 had 3,200. With a longer lap, three runs collapsed: 7 to 45% of *all* work was given up.

We logged every turn for 2 s, with a hash of each value read and written. That gives each object's exact path, and the critical path through all of them.

| Lap limit | A lap took, ms | The hottest object's commits a second, of 1,600 | The critical path |
|--:|--:|--:|---|
| 3,600 | 120 | 200 | Steps between cells, of 4 to 5 ms. Three machines had 35% of it |
| 7,200 | 250 | 220 | 81% is steps of objects outside the hottest 30, at 7 to 32 ms each. Two machines had 32% |
| 28,800 | over 1,000 | 60 to 80 | Nearly every transaction is in one convoy, and a cell takes 60 ms |

- **The limit starved the cheapest work.** Objects took turns to fill a batch, and there were more hot objects than places. So the hottest got one turn in each cell, though a second there costs a tenth of the first.
- **A larger lap does no more.** It serves about 30,000 hot requests a second at either size, of 33,000 offered. More objects hang together, and the longest chain picks out the worst hops.
- **A few machines set the pace.** A handoff's mean was 0.15 to 1 ms on most machines, and 1.4 to 3.8 on those with stolen time, the root or a site's vertex.

## The collapse
Once a lap was slow, each batch was "late" after 60 ms, and the ring went on without it. Lap piled on lap, each making the next slower. That is a delay feeding itself, which the ring was meant to rule out.

| Simulated, hosts with stalls of 12 ms | Given up | Cold requests' p99, ms |
|---|--:|--:|
| A timeout of 60 ms | 29% | never |
| 480 ms | 0 | 1,620 |

But a long timeout makes unrelated hot spots wait for one stuck object, and [the isolation stories](stability.md) need about 20 ms. What tells the two cases apart is how much is under way: one stuck object holds few turns.

| Patience, beyond 20 ms, for each turn under way | None | 15 µs | 30 µs | **60 µs** | 120 µs |
|---|--:|--:|--:|--:|--:|
| Cold p99, ms, with stalls of 13 ms (one seed) | 3,029 | 1,578 | 1,308 | **1,048** | 1,732 |

## The options
On `--machines uneven`, which we fitted to these runs. p99 and p99.9 in ms, one seed of 5 s; the last column is the cold stream's p99 on slow machines.

| | Uneven | Slow | Cold, slow |
|---|--:|--:|--:|
| **As chosen** | 1,096; 1,718 | 126 | 100 |
| Without visits | 1,564; 3,005 | 121 | 97 |
| A lap of 3,600 | 1,643; 2,531 | 126 | 100 |
| A lap of 6,000 | 1,051; 1,779, and cold 409 for 308 | 126 | 100 |
| Without remote handoffs | 1,144; 1,806 | 159 | 124 |
| Without rule 2 | 1,319; 2,021 | 130 | **76** |
| Cold requests last in a batch | 926; 1,428 | 124 | 100 |

Seeds differ by more than the last row does. Without rule 2 cold requests are within 1.5 times the flat job on slow machines, but with longer stalls they had 3,654 ms for 1,048. So it stays.

**Remote handoffs stayed at first, on the simulator's word.** Three real pairs showed nothing: 1,884, 300 and 1,131 ms with them, and 593, 287 and 1,893 without. Later pairs were all against them, and [they are gone](remote-handoffs.md#why-they-went).

## What did not help
| | |
|---|---|
| Calling objects hot from 25 or 12 writes a second | No better on uneven machines. At 12, slow ones had 1,605 ms for 131, we think from a full root |
| Keeping apart requests that would make tight chains between neighbouring cells | Within 15% either way, in a throw-away timing model fitted to the traces |
| Cold requests that wait aside, claiming nothing; less than a lap under way | No better in that model, and often far worse |
| Raising a waiting member's priority | It would help, if the member knew when the object comes. Under a whole lap's lead nearly all members wait at all times. Not run |

## What is left
[A later search](convoys.md) found the causes of this, and mended most of it.

**With a lasting backlog on hundreds of objects, cold requests wait at the hub.** The hot ones fill its 1,600 places in the directory, and those that remain are each taken for longer. In the set's worst quarter of an hour,
when the flat job too had up to 1.9 s, cold requests had 2.5 to 4.8 s. With stalls of 16 ms in the simulator they had 2,074 ms, and 553 with a window of 800 in place of 400.
But that also enlarges a slow member's share, and `a_link_that_turns_slow_costs_others…` then fails, by 1%. So the window is as it was.

We then counted four parked requests as one place. On a second set cold requests still had 4.5 s, and 4.6 with a window of 800 as well; each run also had a view change. So that is not the whole cause, and it is not in the code.
We had not found what was. The machines are 54 to 83% busy there, those of the root and one site most.
