# The peak's warm-up, and working off its backlog

**Decision.** Two changes, and a switch for [cores of their own for the hubs](own-cores.md). A lap has 2,400 visits, three batches may be unfinished, and queues of one or two go regardless.

1. **Grow the table of descriptors at the start.** We think that members pass 64 descriptors as they dial their cell, and that Linux then makes a threaded process sleep while it doubles the table.
   Each such sleep would lie on a hot object's path. We measured the remedy, and did not trace the sleep.
2. **A full batch serves whole members.** The objects used to share it equally, so it visited nearly every member, and the hottest took all the loss ([bug 530](bugs/530-hottest-objects-keep-their-backlog.md)).
   Now the members take turns, each with all of its requests. So a longer backlog means fewer handoffs and packets for each turn.

The first two sweeps are of `shift-peak` on 600 processes and 32 EPYC cores, with a million objects, 3 s of warm-up, and a burst of 75,000 at second 3. Each row is **one run,** and all verified. Waits are in ms.
*Stolen* is the core-seconds that the host took. Second 2 shows what the warm-up left. Later seconds flatter every row, since the load stops at 7 or 8 s.

## The first sweep
The table is grown, unless the row says otherwise.

| | Stolen | Second 2: p99 | Whole run: p50 / p99 |
|---|--:|--:|--:|
| As it is, with the table not grown | 18; 6 | 8,190; 7,424 | 247 / 8,420; 254 / 7,603 |
| Grown | 18; 13 | 286; 7,245 | 152 / 4,904; 190 / 7,073 |
| **Whole members,** a draft | 2 | 151 | 84 / 1,104 |
| ... with a lap of 2,400, not 4,800 | 1 | 268 | 95 / 1,430 |
| A lap of 9,600 | 4 | 6,675 | 262 / 5,598 |
| A handoff's grace is 50 ms, not 5 | 7 | 6,610 | 136 / 5,290 |
| Hot from eight hot turns, not three | 16 | 7,858 | 678 / 8,132 |
| ... and from 100 writes a second | 1 | 6,716 | 327 / 6,063 |
| Three batches unfinished | 6 | 4,537 | 155 / 4,055 |
| Eight times the least patience | 14 | 6,241 | 193 / 5,387 |

## The second sweep
All serve whole members. It ran on another machine, which built a fifth sooner, and has no row for the old rule. *Cold* wants none of the hottest 1,000 objects.

| Lap | | Stolen | Second 0: p99 | Whole run: p50 / p99 | Cold: p99 |
|---|---|--:|--:|--:|--:|
| 4,800 | | 0 | 151 | 84 / 1,198 | 446 |
| | The same, on a busy host | 28 | Over 1% given up | **890 / 8,057** | 2,167 |
| | The table is not grown | 1 | 2,989 | 150 / 2,619 | 592 |
| 2,400 | | 2; 0 | 333; 181 | 82 / 1,357; 78 / 1,081 | 435; 366 |
| | The table is not grown | 1; 1 | 4,197; 1,331 | 96 / 3,275; 83 / 1,194 | 462; 375 |
| | Queues of one or two go regardless | 0 | 148 | 70 / 848 | 336 |
| | Three unfinished | 1 | 159 | 73 / 939 | 336 |
| | Members go by their ids | 5 | 456 | 91 / 1,915 | 468 |
| | A grace of 50 ms; also three unfinished | 0; 0 | 691; 670 | 79 / 1,422; 83 / 2,031 | 373; 457 |
| 1,200 | Two unfinished; three | 1; 0 | 514; 409 | 74 / 1,700; 73 / 1,864 | 387; 381 |

## What each gains alone
- **The table:** in three pairs, the first second's p99 was 151 to 333 with it, and 1,331 to 4,197 without. Under the old rule it is not enough: one run of two still collapsed.
- **Whole members:** a p99 of 1.1 s for 4.9 and 7.1, but the host took less from that run. The quiet runs of the old rule, with other switches, had 4.1 to 6.1.
- **Its price** is that all parked work shares the wait. On the busy host the median was 890, worse than in any run of the old rule.
- **No run was back to normal within 2 s of the burst.** Only 5,000 to 15,000 commits a second are spare.

## The critical path
From here on, runs have 5 million objects, and all verified. We traced every turn for 3 s, and walked back along the latest cause of each. **The path is the hottest objects' own.**
Each cell is the share of the path, and the mean step in ms. *Robbed* means that [a process](../experiments/peak/thief.c) took a sixth of each core.

| A step of the three hottest | Quiet, at 1.15 times the rate | Robbed | Robbed, with a backlog |
|---|--:|--:|--:|
| A handoff, with 0.1 or 0.25 ms of wire | 50%, 0.36 | 50%, 0.42 | 12%, 0.64 |
| To the next cell, with 0.45 to 0.75 | 24%, 0.95 | 23%, 1.6 | 31%, 4.5 |
| To the next site, with 2.2 to 2.5 | 25%, 3.0 | 18%, 3.8 | 16%, 6.6 |

So a quiet lap is 17.5 ms / (1 − 1,400 × 0.36 ms), or 35 ms. A hot request waits for up to two laps, and then 29 ms for the log. Only quicker handoffs, or handoffs across cells, can shorten that much.

## The third sweep
[The switches](../experiments/peak/switches.patch) changed every 2 or 3 s within a run, and hubs had their own cores. Each cell is the time that a batch took, in ms, which is about a lap.
The first column is the median of four phases. The others are single phases, so trust nothing within the first row's range.

| | Quiet | At 1.15 times the rate | Robbed |
|---|--:|--:|--:|
| No switch | 35 | 35 to 42 | 55 to 79 |
| **At each member the busiest object goes first** | | 37 | 57; 59 |
| A member that awaits a handoff has a short time slice; also `nice` −12 | 36; 32 | | With both, 49 |
| A grant that nobody awaits rides the tick, if it is young; always | 34; 36 | | |
| New transactions begin only at a tick | 36 | | |
| Cold turns ahead of a batch are hurried | | 34 | 52 |
| No followers | 40 | | |
| Followers go last; wait until their objects are free | | 35, 40; 36 to 40 | Waiting, 74 |
| Each queue gives two requests regardless | | 40 | 94 |
| Hot from eight hot turns | | 46 | 82 |
| Two unfinished, with hubs that always listen | 30, but a lap is 47 | | |

We kept only the order. After a stop of 400 ms on the robbed machine, the third second's p99 was 326 with it, and 572 to 762 with each of three other switches. That is weak evidence, for one line.
The raised priority gains about 3 ms a lap, but the library would have to change its host's threads, with privilege.

A second's p99 was mostly 85 to 115 ms in the first column, and 90 to 110 in the second. After a stop of 300 ms it was normal within 2 s, in two tries of two, and with two unfinished, though not with a lap of 1,200.
The robbed machine needed over 8 s after a stop of 500 ms.

**Four runs on a slower host ranked nothing.** It stole 26 to 203 core-seconds from each, and the log's mean was 220 to 320 ms. All fell seconds behind, and gave up 22,000 to 1,393,000 transactions.
One was at 1.25 times the rate. Another stopped for 500 ms every 5 s, and never recovered. Laps of 4,800 and 9,600 committed least there.

## Whole runs
The thin link, in turn on one busy host. *Before* is 9c53c42b. *After* has the hubs' own cores too, which are not the default. Waits are p50 / p99 in ms, with the core-seconds stolen.

| | Before | After |
|---|--:|--:|
| `shift-peak`, 60 s | 2,312 / none, 18% given up (169) | 87 / 4,207, 0.08% given up (127); 70 / 637 (68) |
| `one-berth`, 8 s: the storm; the other stream | 770 / 1,319; 75 / 431 (1) | 311 / 568; 72 / 114 (1) |
| `thousand`, 8 s | 110 / 221 (3) | **144 / 246** (13) |
| `zipf-80`, 6 s, a million objects | 6,589 / none, 248,000 given up (30) | 1,785 / none, 77,000 given up (13) |

**So the peak misses its 100 ms by far on a busy host.** We have no whole run on a quiet one.

## Beside fc1c34a3
[The whole runs of f00aefef](../results/whole-runs.csv) were far worse than [those of fc1c34a3](steps.md#whole-runs), on a far busier host. So we ran the two in turn on a quieter one, with default settings, for 12 s after 5 s of warm-up.
All verified, and none gave anything up. Waits are p50 / p99 in ms, with the core-seconds stolen. fc1c34a3 had the thin link, which costs about 4% of processor time.

| | 655bf4c5 | fc1c34a3 |
|---|---|---|
| `shift-change` | 52 / 97 (2); 55 / 101 (7) | 58 / 104 (2); 56 / 95 (5) |
| `shift-peak` | 56 / 304 (10); 62 / 149 (6); 59 / 155 (2) | 78 / 364 (18); 49 / 86 (0); 68 / 257 (4) |

655bf4c5 took 110 and 112 µs a commit on the flat job, and 130, 144 and 142 on the peak.

**That shows neither a regression nor a gain.** Whole runs of the two on one busy host are still wanted.

## Stability
The fresh seeds, written down before the run, were 63000 to 63127. Before, 9 failed `harbor sim --stability`. **Now 12 do:** the same, and 63000, 63122 and 63127, which recover too slowly.
The first two follow a view change, and also fail with the old lap, or the old order at a member. The third is near its limit, and passed in a trial's build of these rules. We have not found the cause.

## Wrong guesses
- That the table alone explained the collapse, and that a hub's repeats of slow handoffs were waste. A longer grace made the warm-up worse.
- That the peak lacked processor time. A third of a quiet machine is idle, and no function of ours takes over 3% of the time.
- That followers and cold turns lengthen the lap. They were 6% of a quiet path at most, and a tenth with a backlog.

**Not tried:** dialling the cell ahead, granting turns before the hot object comes, and handoffs across cells.
