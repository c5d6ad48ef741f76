# The tour in short legs

**Decision.** [Rounds](rounds.md) are the only scheduler, and [the ring](ring.md) is [a patch](../experiments/ring). The objects that are written over 150 times a second tour the members together.
Each round takes one *leg* of that tour, of about 8 ms, whatever the backlog. All other requests go in the first round that they fit. The code is `directory/scheduler/tour.rs` and `line.rs`.

[Legs have since been paced apart from rounds](peak-backlog.md), which mended the collapse that is described here.

In a release build with the later tick, `shift-peak` then had 40 / 74 to 81 ms, where the ring's p99 was 84 to 97, and it held 1.2 times its rate. **A machine with nothing to spare does not work off a backlog,** in the slower builds below.

Waits are p50 / p99 in ms, and *k* is thousands of commits a second. Real runs have 600 processes on 32 EPYC cores. Unless a table says otherwise they are **single phases of 2 to 5 s, with the log in memory, and not verified.**
They had the tick of 682c3d09, in which a hub serves all its members at once. [The switches and scripts](../experiments/tour) are kept.

## What happens when the peak falls behind
We traced every turn for a second, and walked back along the latest cause of each. This machine was slower than the quiet one below, and could not hold the full rate.

| Far behind | The ring | The first rounds |
|---|--:|--:|
| Turns in a batch or round; of those, for hot objects | 5,500; 1,200 | 5,900; 3,300 |
| Batches or rounds a second | 5 | 12 |
| From its admission until a cold turn has its objects, mean | 140 | 87 |
| Turns that are hurried, where 0.28 are in good times | 0.57 | 0.56 |
| Turns a second on the hottest object, of 1,600 | 107 | 578 |
| A handoff on the critical path, mean | 3.2 | 2.6 |

1. **A handoff waits for a core.** It takes 0.15 ms if one is free, and a mean of 0.4 to 2 behind the members that a tick has woken. From 0.6 on, the hottest object needs several turns at each member, and so a lap of 400 ms or more. No scheduler changes that.
2. **Both schedulers then made their batches long.** A batch took a whole site, and a round a whole cell. Their turns held their other objects for hundreds of ms, so everybody waited for the hottest object.
3. **That is the work which grows with the backlog.** A turn that is waited for is hurried, which wakes its member and two hubs. And long queues made more objects hot. So a commit cost more, and handoffs grew slower still.
4. **No thread was full.** Hubs ran for 58% of the time, and the root for 44 to 67%. The machine was 16 to 26% idle in every backlog, so [the pacer](pacing.md), which waits for 82% busy, seldom lengthened the tick.

## Choosing it, in a model
We gave the model of [rounds](rounds.md#choosing-it-in-a-model) one crowded machine and a tick. Each cell is the p99 of all, and of those that want none of the hottest 1,000 objects. A leg is counted in handoffs, and a move between cells is five.

| Prices, as a share of a slow host's | 0.7 | 1.15 | 0.9, after a stop of 500 ms |
|---|--:|--:|--:|
| The ring | 100; 75 | 143k; 574 | Never drained |
| Rounds whose tour takes whole cells | 116; 64 | 144k; 225 | Drained in 2.4 s |
| Legs of 10, four unfinished | 126; 50 | **558; 67** | 2.4 |
| Legs of 20, four unfinished | **85; 51** | 637; 111 | 2.2 |
| ... and objects tour from 50 writes a second, not 150 | 90; 52 | 142k; 140 | Never |

## Real processes
On a machine that ran nothing else. Its host stole 0 to 2% in the first two rows, which ran one after the other.

| Each second's p99 | At 0.7 of the rate | 0.85 | The full rate |
|---|--:|--:|--:|
| The ring | 87, 89 | 114, 107, 123 | 263, 579, 904, 1,557 |
| Rounds with legs | 96, 86 | 108, 103, 103 | 145, 163, 141, 472 |
| ... with nothing stolen | 77, 79 | | 102, 103, 109; and 97, 99, 93 |

Each lever alone, at the full rate and with nothing stolen. Each cell is the median of three seconds.

| | p99 | µs a commit |
|---|--:|--:|
| As built, but hot from 24 waiting, and with reports of ended turns each 1.5 ms | 103; 97 | 146 |
| Legs of 4 ms; of 16 | 204; 117 | 137; 151 |
| Three unfinished rounds; four; seven | 160; 120; 113 | 140; 147; 149 |
| A tour from 50 writes a second; from 300 | 105; 108 | 147 |
| Turns are hurried from 50 writes a second | 124 | 155 |
| Hot from six waiting, as built | 111 | 147 |
| A turn is not hurried for being waited for | 160 | 139 |
| Reports wait for the tick, as built; beside 109 to 113 in that run | 112 | The root has 0.50 of a core, for 0.57 |

Three changes came after those runs, and none was timed alone: every request for a touring object waits for the tour, one leg that is a whole lap is the only unfinished round, and the window stretches to three times the objects' travel, not twice.

The root got cheaper in two ways. The open round's table is prefetched, and a request that has merely missed a round opens no entry for its object. We could not measure the second alone: 100 without it.

## What failed
- **Cold requests outside the rounds,** which wait only for a hot turn. That was the cheapest on a good day. On a slow host they formed chains among themselves, and 47 to 79k committed, against 93 to 98k with all in rounds.
- **A raised priority while a member awaits a handoff.** It took a handoff from 2.0 ms to 0.26 as a real-time thread, 0.42 with `nice` −12, and 1.2 with a short time slice. But grants and reports waited the longer, and p99 did not fall.
- **Granting a turn before its hot object comes,** so that the hub need only pass that on. With the priority it had 110 to 354, and it fell behind in several phases where plain rounds held.
- **A narrower window, which a request keeps when it misses a round** ([the patch](../experiments/tour/window.patch)). In the model that raised an overfull machine's rate from 130k to 169k.
  But its one whole run, verified, on the later tick, **committed 87k and gave up 54%.** A stay of 80 ms in 7,200 places allows no more. We did not run that tick without it. It also cost `far` its rate, and failed two stories.
- In the model, fewer unfinished rounds once they are large or old: 134 to 136k, for 130 to 140k. And a bound on a round's size: 120k.
- Cores of their own for the hubs, and members pinned to cores. Neither stopped a backlog from growing.

That run's build also had `one-berth` at 42 / 62 with a storm of 336 ms, and `zipf-80` at half its rate at 41 / 150.

## Wrong guesses
- That the root was the limit. It was once, at 0.87 of a core, in a draft that looked at every parked request in each round.
- That a request for a touring object may go at once while the tour has nobody waiting. In arrival order a member that had just turned slow got six turns between the others', and cost them a second.
- That the tour alone would mend that. Two vertices may each admit a visit of that member, and one case had 488 ms. So a hub now grants no second visit behind others while the first is open.
- That a model which matches the collapse also predicts its cure. See the window.

## What remains
1. **Recovery.** After a stop of 500 ms the quiet machine committed 127 to 145k for the next 5 s, so its backlog grew. It had 145k where legs did not grow with their round, so they now grow less.
   In the model a tick of 12 ms for 7.5 gives 163k for 140k. Not hurrying turns while rounds are large gives 145k, and keeping a wide window through a missed round 148k; both give 154k. None has run on real processes.
2. Whole runs of this build, many machines, the other workloads, and fresh draws of `--stability`.
3. Bugs [73](bugs/73-long-waits-after-a-disturbance.md) and [530](bugs/530-hottest-objects-keep-their-backlog.md) stay open: their tests still fail.

## On the landed code
One verified run each at 842c6de3, with the thin link, on a 32-core machine that had just been busy.

| | |
|---|---|
| `far`, 10 s after 6 | 273 / 439 ms, and none given up |
| `shift-peak`, 14 s after 4, with all nodes stopped for 500 ms at second 3 | **It was 2 s behind before the stop, and never caught up.** It committed 112,000 to 117,000 a second, at 182 µs, and gave up 15% |

So a backlog still makes the peak dearer than its machine can afford, and the earlier thresholds of the pacer do not cure that. We did not find where that first backlog came from.
