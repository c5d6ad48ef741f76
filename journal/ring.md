# The scheduler: a ring of sorted batches

**Decision.** The ring replaced [the sweep](sweep.md), until [rounds](tour.md) replaced it. It has four rules, and learns no window from measured delays.

1. An object is hot if it is written 50 times a second, or has a long wait queue. Both limits fall as sites lie further apart. [Three hot turns](convoys.md) make a queue long.
2. A request is parked if it wants a hot object, or any object of a hot request under way.
3. The ring goes round the cells, and admits each one's parked requests as one batch, sorted by member, with [readers last](popular-reads.md) and [long bodies in layers](stability.md#long-bodies-in-layers). At most one lap is under way, of at most 4,800 visits.
4. The ring neither waits for a full wait queue nor adds to it. A queue is full if it holds a turn that is late or at a slow member, or 20 ms of bodies.

On simulated slow and noisy machines it holds `shift-peak` with a p99 of about 130 ms, where the sweep fell behind. It is 820 lines, for 1,300. It is **worse** under Zipf 0.8, and
transactions with no hot object wait a little longer. Handoffs within a cell stay; [remote handoffs](remote-handoffs.md), the priority boost and the tour backlog are gone.
It is now [a patch](../experiments/ring), as is [the sweep](../experiments/sweep).

**Real machines [changed three of its rules](ring-on-real-machines.md), and [then three more](convoys.md),** after the runs below. Every figure here is from the simulator, on [modelled machines](machines.md). The runs are short, 1 to 7 s, with 200,000 to 500,000 objects. That flatters whoever falls behind.

## The problem
The sweep admitted only some 20 ms ahead of each hot object, so that cold objects were not held for long. But then the tour's work lies on a few machines at a time, and on slow ones
it [has no speed to spare](sweep.md#the-collapse-on-real-machines). A whole lap under way keeps all machines at work. It also holds cold objects for a lap, and rule 2 keeps that wait from spreading.

## Against the sweep
p99 in ms; two figures are two seeds. The sweep is that of 24f200d. *Cold* is a further stream of 2,000 a second that wants none of the hottest 1,000 objects.

| | Machines | Ring | Sweep | Cold: ring | Cold: sweep | Flat job |
|---|---|--:|--:|--:|--:|--:|
| `shift-peak` | quiet | 65, 68 | 71, 69 | 53, 55 | 48, 46 | 46 |
| | slow | **128, 123** | 597, 512 | 96, 98 | 97, 95 | 68 |
| | noisy | **123, 131** | 353, 316 | 95, 104 | 95, 97 | 80 |
| At 1.3 times its rate | quiet | 80 | | 67 | | |
| At 1.5 times | quiet | 536 | 635 | 166 | **62** | 49 |

Much of that gap is the sweep's remote handoffs, which it ordered for too many objects. With none it had 215 ms on slow machines, and 76 for the cold stream.

| | Machines | Ring | Sweep |
|---|---|--:|--:|
| `one-berth`: the storm; the other stream | quiet | 210; 48 | 230; 54 |
| A berth at 800 a second, beside a burst of 20,000 on a second object, and a third with twice the 2 ms bodies that it can do | ideal | **27** | 81 |
| The same: that burst is over after | ideal | **621** | 1,092 |
| `limp`'s slow member: the longest wait of anybody else, for two onsets | ideal | 501, 578 | 626, 655 |
| `far` | ideal | **621** | 823 |
| `chase`: the chasers; the others | ideal | 109; 22 | 104; 17 |
| `experiments/discovery/hot.toml`: chasers; hot stream; storm | ideal | 100; 55; 86 | 115; 76; 135 |
| `small` | quiet | 148 | 152 |
| `overload`, with a surge of 1 s | quiet | 298 | 299 |
| `zipf-80`: p50 / p99 | ideal | 63 / 1,545 | 174 / **611** |

The root is paused for 1 s in `shift-peak`, from 0.3 s on, which also ends the view. p99 in each second:

| Machines | Ring | Sweep | Cold: ring | Cold: sweep |
|---|---|---|---|---|
| quiet | 838, 769, 136, 66, 64 | 1,069, 762, 214, 73, 68 | 647, 389, 100, 52, 52 | 649, 302, 56, 52, 49 |
| slow | 1,154, 2,611, 2,464, 1,815, 951 | 1,973, 1,861, 1,829, 1,596, 1,103 | 789, 669, 460, 134, 153 | 794, 581, 485, 359, 119 |

Of 40 freshly drawn workloads ([data](../results/ring-unseen.csv)), by the worst stream's p99, the ring is better by over a tenth in 10 and the sweep in 5. The ring's best is
209 ms against 395, and its worst 52 against 36.

## Rule 4
It stands for the sweep's separate tours, its blame, and its setting aside for stuck queues. Whatever is slow drops out of the ring, and goes as fast as its own queue empties.

- **Late** meant that the ring had waited 60 ms at a cell and seen no turn end there; [the wait now grows with the work under way](ring-on-real-machines.md#the-collapse). A fixed 120 ms from admission made whole laps late on slow machines: 835 ms, against 568 with 440 ms.
- An object that was passed over resumes at the same cell, so no cell starves.
- Objects take turns to fill a batch, so one's backlog keeps no other's requests out. The hottest is cut short first, which also shortens the lap.
- The ring does not wait for an object with a backlog even while its queue has room. When it did, the storm stood still after every four cells, and took 330 ms.
- A request steps aside for a late queue only once. With three tries its waits added up: under a very slow minority the worst of 12 seeds was 10.4 s, against 8.0.

**It is not enough for slow members.** With rule 4 and a rest between visits, a slow minority made the others wait 21 to 32 s. They have [a rule of their own](slow-members.md): their requests keep off the ring.

## What pays
`shift-peak`'s p99 in ms, with one mechanism off at a time, in a late draft of the ring. Each column is one seed.

| | Slow | Slow | Noisy | Noisy | |
|---|--:|--:|--:|--:|---|
| All on | 126 | 127 | 150 | 185 | |
| No handoffs of either kind | 235 | | 259 | | Stay |
| No remote handoffs | 146 | 150 | 222 | 260 | [Gone later](remote-handoffs.md#why-they-went), on the word of real machines |
| No priority boost | 135 | 127 | 177 | 157 | [Gone](../experiments/priority-boost) |
| No tour backlog | 126 | | 150 | 185 | [Gone](../experiments/tour-backlog) |

Neither loser helped past the limit (1.15 times the rate on slow machines: 1,288 with both, 1,238 and 1,267 without one) or after the pause. Before [one tick](one-tick.md) the boost did help in one pair, 344 against 549.
Both were built for 600 processes on one machine, which the simulator does not model, and we have not timed that again.

In the simulator, remote handoffs paid only for objects written over 400 times a second. For all hot objects they cost more in packets than they saved: before one tick, 568 ms on slow machines, against 344 with none and 277 for the few.

## Wrong guesses
| | |
|---|---|
| Rate alone says what is hot | Not with 80 ms between sites, where an object has a queue at 6 writes a second: 1,550 ms, against 593 if two queued writers also make it hot |
| Then two writers should do everywhere | Delay feeds that. At 1.5 times the peak the cold stream had 360 ms, not 166. But five, with 30 ms between sites, gave one drawn workload 1,982 ms, not 234. So the limit is 24 at 4 ms, and [falls with distance](#lukewarm-objects-between-distant-sites) to 2 at 80 |
| Rule 2 should spread to whoever meets a parked cold request | Half as many more were parked, and the cold stream had 470 ms, not 224 |
| Less than a lap under way protects cold requests | With at most 500 requests, hot ones had 1,098 ms, and cold ones still 203 |
| A member's requests must be sorted into layers, as in the sweep | No difference under Zipf 0.8, whose bodies are empty. [Long ones do need it](stability.md#long-bodies-in-layers) |

## Lukewarm objects between distant sites
In `wide`, 50,000 objects are each written 6 times a second, and arrival order serves them well. But by chance a few in a hundred crossed one of the two limits for *hot*, and each such request waited for a lap.
In `far` the same objects do need the ring. p99 in ms, of both files cut to a twentieth (72 nodes in 24 cells), one seed:

| A long queue; writes over the rate that make an object hot | At 40 ms | At 80 ms |
|---|--:|--:|
| No ring | 150 | 1,245 |
| 2; 8, as it was | 202 | 428 |
| 3; 8 | 176 | 434 |
| 3; 12 | 159 | 515 |
| **3 at 40 ms and 2 at 80; 12** | 159 | 451 |
| 3; 8, with a higher rate | 156 | 498, and 888 for 562 in the whole file on 200,000 objects |

Raising the limit at 10 ms as well, from 6 to 12, doubled the p99 of two fresh draws. The whole of `wide`, on a million objects, had 207 ms, where arrival order has 157. It now has 159. On real processes its p99 is [still 11 to 15% above the first version's](one-machine.md#the-latest-pairs).

## What is missed
- **Zipf 0.8.** Its laps must be far larger than 3,600. With 20,000 it holds on ideal machines at 263 ms, but after the pause on slow ones *all* requests then stay at over 1 s. We chose the cold requests.
  On quiet machines neither scheduler holds it.
- **1.5 times the peak.** The tour falls behind, and cold requests feel it more than under the sweep: one that meets a hot request waits for a lap.
- **A stall on slow machines.** The hot backlog has not drained 4 s later.
- **Slow members, and drawn workloads:** [what is mended, and what is not](stability.md).
