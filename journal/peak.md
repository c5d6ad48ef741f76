# The peak's warm-up, and working off its backlog

**Decision.** Two changes, and [cores of their own for the hubs](own-cores.md). A lap has 2,400 visits, three batches may be unfinished, and queues of one or two go regardless.

1. **Grow the table of descriptors at the start.** We think that members pass 64 descriptors as they dial their cell, and that Linux then makes a threaded process sleep while it doubles the table.
   Each such sleep would lie on a hot object's path. We measured the remedy, and did not trace the sleep.
2. **A full batch serves whole members.** The objects used to share it equally, so it visited nearly every member, and the hottest took all the loss ([bug 530](bugs/530-hottest-objects-keep-their-backlog.md)).
   Now the members take turns, each with all of its requests. So a longer backlog means fewer handoffs and packets for each turn.

Runs are of `shift-peak` on 600 processes and 32 EPYC cores, with a million objects, 3 s of warm-up, and a burst of 75,000 at second 3. Each row is **one run,** and all verified. Waits are in ms.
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

**Wrong guesses:** that the table alone explained the collapse, and that a hub's repeats of slow handoffs were waste. A longer grace made the warm-up worse.
**Not tried:** dialling the cell ahead, granting turns before the hot object comes, and handoffs across cells.

## Stability
The fresh seeds, written down before the run: 63000 to 63127.
