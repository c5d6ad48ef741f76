# Rounds, and a window that follows the latency

**Decision.** The scheduler admits in rounds, each of which gives an object to one cell. The code is `directory/scheduler/rounds.rs`. This entry is of their first form, which **lost to the ring on one real, crowded machine.** [With a tour in short legs](tour.md) they replaced it.
A hub's window stretches with the time that requests take to get their objects (`admission/stretch.rs`).

Waits are p50 / p99 in ms, and *k* is thousands of commits a second. *Cold* wants none of the hottest 1,000 objects. *Behind* means that over 1% had no answer when the run ended.
Simulated runs have a million objects: with 200,000, each cold one is written three times a second, and chains form far sooner. Nearly all are **one run of 1.5 to 4 s,** not verified unless a table says so.

## The problem
Under load the peak fell off a cliff, with a third to a half of the processors idle. On one machine b3ee2c13 gave up 3 to 32%. On twelve its p99 was 2,289 and 7,788, where [the floor](floor.md) had 56 and 76.
We gave the simulator hosts that take 9 to 30% of each thread's time, in stalls of 10 to 40 ms, and traced every turn. With 20% taken, the flat job had three limits, one behind the other.

1. **Reroutes** took a stalled host for a stalled link. It committed 44k and 74k, and 138k once they waited 100 ms. All harsh runs below wait that long.
2. **The window.** Each of its 7,200 places was kept for 55 ms, which allows 130k.
3. **Chains,** once a hop takes over 30 ms. With 30% taken, the chain behind a turn had 73 hops.

The peak's limit was the ring itself. A large batch, sorted by cell, is one wave, and only the cell that it has reached can work on it. A lap took a second, with 40% of the cores idle.

## The design
An object's *owner* is one of a vertex's children: a site, a cell or a member. Every vertex has rounds of its own, so work that a hub can admit stays there.

1. A request goes at once if no other owner has any of its objects in the open round. Readers share. Any other is parked, and claims nothing.
2. Six rounds may be unfinished, or as many as make one lap, if that is fewer. A round that outlasts the ring's patience is left behind, and its turns are late.
3. A new round takes those that have been parked for 100 trips, then up to 150 requests for hot objects from the next cells in order, and then all that fit. Within each step the oldest go first.
4. An object is hot while six turns or parked requests wait for it. Its turns' packets leave at once, and their hubs listen.
5. Full wait queues, bundles of long bodies, and the resting of slow members are the ring's own code. Rounds do not wait for an object that has a backlog of long bodies.

**Nobody starves.** A request waits for room under one object, and is moved to another at most once. If others keep that object full, it takes turns with them, as on the ring.
Once it has room, only the tour or an older request can take its objects, and after 100 trips only an older one. Rounds abort nothing, and a body that has lost four runs does not park, so the bound on retries stands.

## Choosing it, in a model
A small model with the simulator's prices ranked the ideas. Each cell is a p99, or the rate where 150k was not held.

| | Flat, 20% taken | 30% | Peak, quiet | 9% | 20% | Zipf 0.8, quiet |
|---|--:|--:|--:|--:|--:|--:|
| The ring | 139k | 105k | 78 | 132k | 78k | 114k |
| ... a pace of 4 ms to the root, not 1.9 | 143k | 120k | 78 | 137k | 76k | 116k |
| ... no window | 266 | 108k | 78 | 130k | 74k | 107k |
| ... no turn is ever late | | | 76 | 140k | 112k | 114k |
| Admit only when all objects are free | 492 | 130k | 63k | 42k | 41k | |
| Sort all that would make a long chain | 404 | 776 | 77 | 118k | 83k | 91k |
| Rounds in which a cell does not share an object | 299 | 549 | 145k | 96k | 69k | 27k |
| Rounds, with the old window | 343 | 121k | 91 | 1,162 | 142k | 730 |
| **Rounds,** a window of 1,200, and the longer pace | 248 | 381 | 90 | 808 | 143k | 705 |
| No busy objects at all | 227 | 276 | 40 | 135 | 227 | 40 |

So stalls alone force a p99 of 135 at 9%, and no scheduler gives 50 on such hosts. The highest rates that the model held:

| k | Flat, quiet | 20% | Peak, quiet | 9% | 20% | Zipf 0.8, quiet | 20% |
|---|--:|--:|--:|--:|--:|--:|--:|
| The ring | 420 | 145 | 255 | 120 | 30 | 105 | Under 15 |
| Rounds | 420 | 240 | 345 | 170 | 135 | 180 | 60 |

## The first trial
It had rounds only at the root, counted every turn, and marked nothing hot. Simulated, with cold p99 in brackets:

| | The ring | ... later reroutes, a wide window, the longer pace | Rounds too |
|---|--:|--:|--:|
| Flat, 20% | 44k; 74k | 153 / 273 | 164 / 339; 140 / 246 |
| Flat, 30% | 46k | 125k | 241 / 439 |
| Peak, quiet | 33 / 80 (55) | | 36 / 84 (50) |
| Peak, `uneven` | 78 / 1,946 (326) | 72 / 1,341 (254) | 66 / 266 (90) |
| Peak, 9% | 72k; 137k | 143k (338) | 95 / 770 (159) |
| Peak, 20% | 27k | 121k (2,635) | 140k (336) |
| Peak, `uneven`, after a stop of 500 ms | 46,000 behind after 3 s | | Drained in 2 s |
| `one-berth`: the storm; the others' p99 | 307; 109 | | 234; 52 |
| `far` | 285 / 784 | | 257 / 370 |
| `zipf-80` | 108k | | 129k |

On twelve real machines, with twelve hubs and all else equal, the peak had 72 / 1,975 on the ring, and 59 / 209 and 66 / 337 in rounds. With 24 hubs it had 94 / 2,289 and 140 / 7,788, against 66 / 402. All verified.
**On one crowded machine it was worse than the ring,** in four runs of four. Objects travelled for 82 to 110 ms, against 17 and 41.

## Why one machine was worse
The simulator had no such machine, so we added `--machines crowded`. Its ring has a p99 of 159, where real runs that held had 134 to 255. We then walked back along the chain behind each turn.

| The peak, simulated | Waits | p90 | Cold p99 | A hop between cells on the chain, ms |
|---|--:|--:|--:|--:|
| The ring | 71 / 159 | 121 | 132 | 2.5 |
| The trial | 76 / 282 | 144 | 117 | **6.2** |
| ... parked turns are hot, and a round's orders leave at once | 64 / 158 | 89 | 90 | 3.3 |
| ... and four rounds unfinished; or a tour of 600 | 66 / 183; 68 / 210 | 91; 141 | 89; 128 | |
| Hot from three waiting; from eight | 61 / 140; 66 / 146 | 82; 89 | 83; 89 | 3.0; 2.9 |
| ... from three, with a tour of 40 | 61 / 147 | 81 | 82 | 3.0 |
| **As built** | 65 / 149 | 89 | 87 | 2.9 |

**A hub with no hot turn reads its sockets only four times a tick,** and each hop waited for two such looks. The hottest object spends 72% of its time in handoffs, so each millisecond of a hop costs several in its lap.

## What else the trial lacked
- **A cheap root.** With prices a fifth higher the ring falls behind (148k), and our first version collapsed to 103k, with the root 240 ms behind. It counted every parked turn on all its objects, and its window stretched for the root's own queue.
  With both mended it had 145k, and with hot from eight too, 148k at 96 / 346. We did not try those two apart.
- **A bound on laps.** Under a light load a tour took in every cell, so six rounds were six laps. One berth at 2,000 a second then had a p90 of 69 ms, and the quiet peak a p99 of 88. With one lap those are under 50, and 76.

## As built, simulated
| | The ring | Rounds |
|---|--:|--:|
| Peak, quiet | 34 / 76 (55) | 33 / 76 (48) |
| Peak, `uneven` † | Behind, 145k (260) | 64 / 290 (97) |
| Peak, `harsh` † | Behind, 140k (553) | 129 / 1,144 (240) |
| Flat, `crowded` † | 67 / 89 | 68 / 90 |
| ... at 1.6 times the rate † | 239k | 230k |
| Flat, 20% † | 181 / 310 | 168 / 320 |

† Rounds had no bound on laps yet. On `harsh`, orders that waited for their pace changed nothing (942 for 822), nor did the longer pace (969 for 1,144), so it was left alone.

## The window
Every 50 ms a hub sets its window to the mean stay in it, in units of 25 ms, between one and four times the plain size.
The mean counts for at most twice the time for which objects travelled, since more requests do not help a root that is behind. The places in the directory, and the shares, do not stretch.

Under the ring a wide window [makes chains](tick.md#the-window-is-too-wide-for-a-full-machine). With n requests under way, one of the flat job's meets n / 12,500 others, and chains grow without end from one on.
That explains why 7,200 were safe and 14,400 were not. So a hub counts how often cold turns find a wait queue, and stretches only while that is under 0.75 a turn. Rounds need no such limit.

| The flat job on the ring, simulated | Fixed | Up to 0.75 meetings | Up to 0.9 |
|---|--:|--:|--:|
| 20% taken | 454 / 739, with 58,000 waiting at the hubs | 181 / 310 | 154 / 252 |
| `crowded`, 1.6 times the rate | 239k, 126 / 233 | 239k, 125 / 255 | 241k, 126 / 259 |
| ... hops in the chain behind a turn | 16 | 41 | 54 |

Those runs cut each stay short by itself. That hid stalls on the way to the root: 48 harsh nodes with a tiny window committed 68% of what was offered. Comparing the means passes 85%, which a test guards. We did not repeat the table.

## Real processes
600 processes on 32 EPYC cores, with stores in memory, a thin link, and 10 s after 4 s of warm-up. Three sets, each in this order, and all verified. The host was busiest in the first, and in its first runs.

| `shift-peak` | First | Second | Third | Mean ms in queues and travel | µs a commit | The root's cores |
|---|--:|--:|--:|--:|--:|--:|
| Rounds | 14% given up | 276 / 2,369 | 367 / 4,720 | 208; 104; 121 | 197; 178; 176 | 0.64 to 0.80 |
| The ring, a fixed window | 11% given up | 1.5% given up | 68 / 815 | 102; 42; 17 | 179; 160; 161 | 0.50 to 0.60 |
| The ring, a stretching one | 74 / 1,809 | 91 / 5,524, 0.08% given up | 71 / 1,574 | 20; 29; 18 | 162; 161; 162 | 0.61 to 0.65 |

`shift-change` had 54 / 75 or 76 under each of the three, in one run each. **No run held the peak well,** and each began with a backlog from its cold start.
The stretch shows no harm here, and no proven gain. Rounds have four times the ring's median, and cost a tenth more. The simulator hinted at that only with prices a fifth higher.
We suppose that a backlog makes rounds long, so that six of them keep objects for 100 ms, and cold requests queue behind them.

An earlier set, with a log that was written only for its timing and could not be read back, ranked nothing. The ring gave up 0.7, 3.8 and 7.4%, and rounds 2.1%. Two runs of rounds were stopped after over a minute, and **the ring's worst did not verify.**
We did not keep the reason. All ran for longer than that log is good for, and nothing like it came again in the twelve runs above.

## Wrong guesses
- **That rounds need no marks,** since an object that has waited leaves at once anyway. It does, but nobody is listening.
- **That the marks were the whole cure.** They are in the simulator, whose crowded machine has no backlog to work off.
- **That a longer tour helps,** for its shorter moves. It is the ring's wave again.
- That no window is needed. Without one the model's overloaded cluster parks most requests: 343k, against 377k.
- That free objects, or independent sets, are enough. The gain is in sharing a move within a cell.
- That a round needs a size limit. With 3,000, the flat job at 20% never drained.
- That each object should keep its own pace; a calendar of future rounds; fetching for parked requests. Drafts of all three lost in the model.

## What remained
1. **Match the ring on one real machine.** Bound the unfinished rounds by their time, not their number, and find what makes the root and the commits dearer.
2. Measure this version on many machines, and on the other workloads: `one-berth`, `far`, `limp` and the Zipf ones have figures only from the trial. Nor have the fresh draws of `--stability` been run.
3. With rounds as the default, 113 of the 114 stories of scheduling, starvation, overload, stability, local work, slow links, crowds, extensions and wide requests passed. The other expects the ring's followers to park.
   One case of [bug 73](bugs/73-long-waits-after-a-disturbance.md) did not show. That bug and [530](bugs/530-hottest-objects-keep-their-backlog.md) stay open: on 48 harsh nodes with a peak of 7,000 a second, rounds had 201 / 1,687 and the ring 145 / 1,082.
4. Then delete `heat.rs`, `ring.rs`, `parking.rs`, the ring's half of `policy.rs`, and the count of meetings.
