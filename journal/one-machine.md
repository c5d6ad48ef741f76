# 600 nodes on one machine

The targets are the main job at its full rate on 32 cores and one disk, with a p99 of 100 ms when flat and 500 ms when peaked. **On the EPYC this code misses both.**
The flat job has 116 to 139 ms. The peaked one has 4.9 to 5.7 s, which is worse than the first version. At half its rate it has 202 to 245 ms, a third of the first version's.
Older code met both targets on a quicker Xeon, the flat one only at times. This code has not run there.

## The latest pairs
The first version, 07b6fc3, and 807da58 in turn, on a 32-core AMD EPYC virtual machine with nothing else running. Default settings with the raised priority, 1 million objects, 2 s of warm-up, fresh seeds.
These are all the runs. Each verified, with no view change or fencing ([data](../results/one-machine-latest.csv)).

| p50 / p99, ms (time stolen) | 07b6fc3 | 807da58 | Ratio of p99s |
|---|--:|--:|--:|
| shift-change, 8 s | 103 / 144 (0.5%) | 77 / 116 (0.3%) | 0.81 |
| | 100 / 163 (0.5%) | 85 / 135 (0.8%) | 0.83 |
| | 102 / 160 (0.6%) | 73 / 139 (0.2%) | 0.87 |
| shift-peak, 6 s | 135 / 3,433 (0.2%) | 208 / 5,690 (1.7%) | **1.66** |
| | 134 / 3,494 (0.5%) | 207 / 5,566 (0.5%) | **1.59** |
| | 128 / 4,128 (0.3%) | 194 / 4,927 (0.2%) | **1.19** |
| ... a stream of 2,000 a second beside it, which avoids the 1,000 hottest objects | 121 / 209 | 134 / 473 | **2.26** |
| | 121 / 214 | 126 / 459 | **2.14** |
| | 115 / 206 | 124 / 439 | **2.13** |
| shift-peak at half its rate, 6 s | 85 / 672 (0.1%) | 72 / 245 (2.6%) | 0.36 |
| | 85 / 593 (0.3%) | 67 / 202 (0.0%) | 0.34 |
| | 85 / 693 (0.4%) | 70 / 228 (1.2%) | 0.33 |
| wide, 5 s | 224 / 315 (0.3%) | 190 / 363 (0.4%) | **1.15** |
| | 244 / 439 (2.6%) | 189 / 373 (0.1%) | 0.85 |
| | 217 / 299 (0.1%) | 184 / 332 (0.3%) | **1.11** |

- **The flat job's gain is in the log:** 49 to 58 ms on average, against 80 or 81. A commit takes 170 µs, not 178, and the median node 23 MB, not 20.
- **Neither code holds the peak at full rate, and the new one waits longer.** It committed everything, where the old gave up 0.1, 0.2 and 0.6%. But its median is half as long again, and it parks twice as many requests.
  These runs are too short to say where either would settle.
- **Cold transactions suffer from the peak twice as much as they did.** They spend 54 to 59 ms in the directory on average, against 15 to 17.
- **`wide` has a better median, and still a worse p99,** by 11 and 15% in the two pairs where the host was quiet for both. [It was 24 to 34%](#wide-has-regressed-and-the-ring-is-why). It parks 32,000 to 39,000 requests, against 10,000.
- one-berth, the workloads with faults, and runs of full length and size were not repeated here.

The rest of this entry is of older code.

## Against 07b6fc3, on the EPYC
07b6fc3 and 7a7b152 in turn, on a 32-core virtual machine with one disk and nothing else running. Default settings, 5 million objects, 20 s after 5 s of warm-up, all verified ([data](../results/one-machine-pairs.csv)).
The gain is from [shared flushes and fewer wake-ups](shared-flushes.md). Role holders had their raised priority.

| p50 / p99, ms (time stolen) | 07b6fc3 | 7a7b152 | Ratio of p99s |
|---|--:|--:|--:|
| shift-change | 135 / 241 (2.1%) | 84 / 149 (0.2%) | 0.62 |
| | 153 / 265 (4.1%) | 91 / 147 (1.1%) | 0.55 |
| | 106 / 199 (0.2%) | 76 / 121 (0.1%) | 0.61 |
| shift-peak at half its rate, 8 s | 87 / 598 (0.3%) | 74 / 611 (0.9%) | 1.02 |

The host took more from the old code in the first two pairs, so the third is the fair one. A commit took 170 µs, not 177, and the median node 22 or 23 MB, not 21.

- **shift-peak misses its 500 ms,** and by far. At full rate, in six short runs of drafts, p99 was 4.5 to 6.4 s whatever the intervals, and as procedures too. The time goes to hot requests, which wait in the directory.
  We think that each visit waits too long for a core. At 0.6 of the rate drafts had 1.3 and 2.6 s, which is worse than the figures below from before the ring, though those had ten times the objects.
- **Without the raised priority** the flat job had 90 / 155 ms against 72 / 101 with it, in a draft, on 500,000 objects. On a host that stole 6.5%, the finished code had 256 / 614 without it.
- **A host that steals a tenth breaks both.** On one such host over 1% did not commit in shift-peak and one-berth under either code. The new code also failed so in `wide` and in the peak at half its rate, where the old had p99s of 873 and 853 ms.
  The host took several times as much during the new code's `wide`, and that try gave no clean pair of it or of one-berth ([later pairs](#short-runs-of-one-berth-wide-and-the-peak)).
  A second try, with d4f0ebe, met such a host again. In `wide` the old code failed half its transactions (22% stolen), and the new had not finished when we stopped it at 58 s.
  one-berth's storm took 2.4 s under the old code (7% stolen) and 7.8 s under the new (14%), with p99s of 0.6 and 4.9 s for the other stream.
- **Nine nodes lost nothing** (`harbor-peers` on 16 cores, one pair, on that host): a lone transaction took 1.44 ms against 1.98, and the peak was 141,000 a second against 144,000.
  PostgreSQL did 14,900 there, which makes 9.5 times, and Redis's scripts 33,200.

The log by origin alone had gained nothing here. These are three pairs of 07b6fc3 and 3474aac, which has no ring; the later runs were noisy, and processor time was equal.

| p50 / p99, ms | 07b6fc3 | 3474aac |
|---|---|---|
| shift-change | 97 / 177, 96 / 138, 148 / 523 | 103 / 157, 212 / 416, 101 / 146 |
| at 0.6 of the rate | 77 / 108, 138 / 265, 101 / 162 | 82 / 121, 91 / 138, 80 / 112 |
| shift-peak at 0.6 | 86 / 611, 194 / 4,131 (1,066 refused), 100 / 586 | 95 / 814, 131 / 832, 90 / 521 |

## Short runs of one-berth, wide and the peak
**`wide`'s p99 had regressed, as later pairs below show. One-berth and the peak show no regression,** but that is not proved, since only one of three pairs had a fairly quiet host.
The runs are on the EPYC, on 1 million objects, for 6 or 8 s after 2 s of warm-up, each on a fresh seed. All that finished verified ([data](../results/one-machine-short-runs.csv)).
db4e0b5 ran alone, since 07b6fc3 has no `--objects`. For the pairs, on another machine, we shrank the workload files instead. A percentage in bold is the share that did not commit.

| p50 / p99, ms (time stolen) | one-berth: the whole storm, whose target is 1 s | one-berth: the other stream | shift-peak at half its rate | wide |
|---|--:|--:|--:|--:|
| db4e0b5 alone | 3.06 s | 178 / 652 (2.0%) | 73 / 573 (0.3%) | 425 / 928 (1.0%) |
| | 1.11 s | 82 / 170 (0.2%) | 71 / 587 (0.1%) | 205 / 406 (0.1%) |
| | 1.28 s | 94 / 199 (1.2%) | 73 / 662 (0.1%) | 248 / 584 (0.1%) |
| First pair: 07b6fc3 | 1.01 s | 106 / 186 (0.3%) | 101 / 899 (2.3%) | 231 / 353 (0.5%) |
| 8109997 | 0.95 s | 88 / 152 (0.5%) | 98 / 625 (7.9%) | 352 / 2,100 (3.2%) |
| Second pair: 07b6fc3 | 1.45 s | 139 / 241 (3.6%) | 145 / 869 (20%) | **54%** (27%) |
| 8109997 | **69%** | **18%** (31%) | **14%** (40%) | 6,325 / 9,502, **0.2%** (34%) |
| Third pair: 07b6fc3 | **89%** | **59%** (46%) | **65%** (49%) | **55%** (53%) |
| 8109997 | **89%** | **63%** (51%) | **67%** (57%) | unfinished when the three runs' 132 s ran out |

- **`wide`:** all four fairly quiet runs of the new code have a worse p99 than the old code's one, by 1.15 to 5.9 times, and two of them had less stolen. The time goes to the directory: 76 to 386 ms on average, against 42.
- **one-berth:** the first pair is level. But only that storm of the new code's four quiet ones met its target, and the other three were slower than the old code's 1.01 s.
- **The peak** is no worse in the first pair, and misses its 500 ms under both codes.
- **The later pairs compare nothing.** The host took more from the new code in every run of a pair, and up to nine times as much in the second.

### `wide` has regressed, and the ring is why
Three later pairs on a quiet 32-core EPYC settle it. They are of 5 s on 1 million objects, all verified. The new code is 229c045.

| | p50 / p99, ms | Requests parked |
|---|---|--:|
| 07b6fc3 | 189 / 243, 189 / 243, 182 / 233 | 8,000 |
| 229c045 | 168 / **309**, 173 / **326**, 160 / **290** | 102,000 to 124,000 |
| With `--scheduler fifo` | 167 / 233 | 0 |
| Four queued writers make an object hot, not two | 166 / 288 | 51,000 |
| Twice the rate of writes does | 169 / 316 | 113,000 |

With 40 ms between sites, [the ring](ring.md#wrong-guesses) takes lukewarm objects for hot, and each such request waits for a lap. Those low limits are what `far` needs, so we did not simply raise them. It has [since been mended in the simulator](ring.md#lukewarm-objects-between-distant-sites), and [about half of the loss is left](#the-latest-pairs) on real processes.

## The last runs on the Xeon
On the Xeon, from 813efad to 99f9b54; nothing between those touches this job. These are all our whole runs. "Busy" means that builds and simulations ran beside it, which stretches [the paces](pacing.md).

| Workload | Result | Target |
|---|---|---|
| shift-change | p99 **117 ms**; busy, 138 | **missed** (100). The ledger is 62 of the mean 79 ms |
| shift-peak | p99 152 ms; busy, **569**. None refused | met (500), but not when busy |
| Thirty minutes of shift-change, busy | 270 million commits, none refused; p99 113 ms, longest 168. [Flat](../results/thirty-minutes.csv) at 21 MB a node, the largest about 260, and 21 MB of disk | met |
| Ten minutes at the limit, busy | Offered 255,000 a second, it committed 252,000 and refused 1%. No view change | met |
| one-berth, busy | storms of 0.64, 0.70 and 0.85 s | met (1 s) |
| thousand; wide; both busy and shortened | p99 211; 268 ms, with no backlog | met |
| holder-fails; role-fails; minority | longest waits 0.30; 0.82; 1.5 s | met |
| site-cut-off; blackout, at a third of the rate | longest wait 1.4 s; committing 3.6 s after the restart | met |

To see whether our changes had cost the flat job anything, we ran 7b497a5 and 56bebfa in turn on the EPYC, for 15 s each. The p99s were 432, 205, 191, 372, 188, 145 and 249 ms before, and 434, 470, 167, 160, 171, 166 and 165 after.
Processor time a commit was the same. The bad runs were mostly those from which the host took most.

## With leaps
With [leaps](remote-handoffs.md), on the Xeon, at commit c7d9c8b. These are all our whole runs of that code there, and the host was quick throughout. Older code also did 93 ms in a short run that day, so the flat job's gain is the host's.

| Workload | Result | Target |
|---|---|---|
| shift-change | p99 96 and 96 ms | met (100) |
| shift-peak | p99 135 and 127 ms; none refused | met (500) |
| one-berth | storms of 0.44, 0.44 and 0.50 s; the other stream's p99 105 ms | met (1 s) |
| holder-fails, full rate | 21,000 objects held, no view change; longest wait 0.31 s | met (0.5 s) |
| role-fails, full rate | longest wait 0.84 s; none refused | met (1 s) |
| minority | longest wait 1.3 s | met (5 s) |
| site-cut-off; blackout, at a third of the rate | longest wait 0.91 s; serving 4.2 s after the restart | met (2 s; 10 s) |
| overload | 263,000 a second through the surge, 95% of its best five seconds; normal 2 s after | met (90%) |

## Before leaps
With [haste](sweep.md#the-priority-boost), [the hubs' window](overload.md) and a cheaper allocator, on the Xeon. Its host slowed just as the whole runs began: the flat job went from 25 cores to 28, at longer paces, on the same program.

| | While the host was quick | Once it had slowed |
|---|---|---|
| shift-change | 6 s on 1 million objects: p99 93 ms | The same: 151 ms. Whole runs: 183 and 164 ms |
| shift-peak | 6 s: 137 and 144 ms | The whole run: 132 to 166 ms for 32 s. Then it fell behind for good, and **refused 10%**. A second run **refused 24%** |
| holder-fails and role-fails at full rate | not run | Behind from the start, and refusing. So was the earlier code, which committed 119,000 of holder-fails' main stream a second against 150,000 |
| holder-fails at full rate, 15 minutes later | not run | Held, with no view change or refusal. Under 0.28 s at the kill and at the holder's pause; **1.24 s** in a stall of the ledger that began before the other pause |
| holder-fails at 90,000 a second | not run | No view change or refusal. 0.18 s at the kill, 0.41 s at the pause, 0.25 s at the holder's; **1.3 s** in a stall of the ledger two seconds after the pause |
| role-fails at 90,000 a second | not run | None refused. Hub 0.84 s, root **1.27 s**, leader 0.36 s; 1.26 s in a stall far from any fault |

**That stall is no accident of the host.** In three runs of holder-fails it came 5 to 9 s after the killed node returned. A lone writer beside the last of them waited 0.37 s for one sync just then,
and never over 0.25 s in the next four minutes, so the disk is involved. The returning node [hurries a checkpoint](log.md#believing-a-disk), and when that ended all 600 members removed their old segments at once.
They now [give space back slowly](log.md#giving-space-back), and [a view change is shorter](stalls.md#a-second-look). Both files have since met their targets.

When a cell is saturated, its window is shared equally among its members. So holder-fails' two busy nodes got 250 transactions a second of their 4,000, where the earlier code served them in full and refused others.

## Earlier runs
The rest of this entry is from before haste, on a quicker day, when whole runs had a p99 of 110 to 112 ms.

We had two kinds of 32-core virtual machine, each with one virtio disk. The figures here are from the **Xeon**. The **EPYC** is slower: it holds the flat job with a p99 of
167 ms, and the peaked one at 90,000 a second but not at 150,000 ([the baseline](baseline.md)). Every run verified, on a fresh seed.
[The data](../results/one-machine.csv) has all runs of this code, and `results/runs/` some whole reports.

## Without faults

| workload, at full rate | result, ms | target |
|---|---|---|
| shift-change, three runs | p50 81, p99 112; p50 79, p99 110; and one that **refused 2%**, in which the ledger took a second for the first 18 s and p99 was then near 95 | **missed** (100) |
| thirty minutes of it, beside builds and tests | 270 million commits, none refused; p99 149, longest 299; no view change. Median node 21 MB and disk 22 MB, both flat; the largest node crept from 255 to about 290 MB | met |
| shift-peak, two runs | p50 79, p99 244; p50 76, p99 207; none refused | met (500) |
| one-berth | storms of 606, 669 and 647, no retry; the other stream's p99 116 | met (1,000) |
| thousand, 20 s | p99 178, no backlog | met |
| wide, 15 s | p99 252, no backlog | met |

These are from before [the paces followed the load](pacing.md), and were not run again:

| | | |
|---|---|---|
| a storm on the EPYC at a third of the rate | 460 ms. `fifo` 1,047 ms; `backoff` unfinished after 25 s; `naive` (on the Xeon, stopped before it was verified) still had 63,000 open a minute after the run | 5 times `fifo` **missed** |
| storms with a kill, and with a pause, in the line | 1,385 and 977 ms, against 1,085 with neither | met |
| own-yard; chase | 0.19 moves a commit; 0.32 retries a commit, 7 at most | met |
| idle, 600 nodes | 0.26 cores | met |
| a lone `SET`; 1, 3, 5, 9 nodes | median 1.9, 1.0, 1.1, 1.3 ms; p99 2 to 8 ms ([since then](small-clusters.md)) | met at the median |

**The main job's 81 ms** are on average 2 to submit, 11 in the directory, 6 for travel, and **62 in the ledger**. All 600 members sync each round to the same disk. A commit waits 16 ms for its round to close,
10 for the hubs to code and spread it, and then 25 to 30 for 499 of those syncs, which [alone take nearly as long](syncing.md). Six cores are idle. Even 2,000 transactions a second have a p99 of 80 ms, so the cause is
the number of disks that the first promise needs, and not the load.

**The disk sometimes stalls.** In the run that refused, and for up to a second in three of the runs below, the time went into the ledger with no fault near. That run began just after 13 GB of another's were deleted, on a file
system that discards at once. We suspect the disk under the virtual machine, and have not proved it.

![Second by second](../results/plots/one-machine.svg)

## With faults
No run gave a wrong answer, and none refused a transaction of another node.

| workload | rate | longest wait on other nodes | target |
|---|---|---|---|
| holder-fails | full | over 21,000 objects held, no view change. Under 0.38 s at the kill, and 0.43 s at the berth's holder's pause. **0.96 s** in a stall of the ledger that began half a second before the other pause, and 0.70 s at its end | **missed** (0.5 s) |
| role-fails | full | hub 0.64 s, root 0.86 s, leader under 0.38 s; p99 normal within 3 s. 0.87 s away from any fault. [More runs](stalls.md), at 1,000 nodes and at 40 ms too | met |
| minority | full | 2.1 s | met (5 s) |
| site-cut-off | a third | 0.91 s; 1.08 s when the site came back | met (2 s) |
| blackout | a third | serving 3.5 s after the restart | met (10 s) |

## Overload
`overload.toml` offers 400,000 a second for 20 s. Harbor commits 168,000 to 187,000 a second through it, which is 91 to 95% of its best five seconds (the target is 90). It changes no view,
its largest node stays under 290 MB, and p99 is normal a second after the surge. Before hubs had [a window](overload.md) it sustained 210,000 on a quicker day, but kept only 74% of that.

## How long to batch
The main job on 1 million objects, 5 measured seconds, one run each, on the idle Xeon. Differences of a tenth may be noise.

| link, round pace, ms | role holders' `nice` | p50 / p99, ms | directory + travel | ledger | µs a commit |
|---|---|---|---|---|---|
| 4, 36 | −5 | 102 / 145 | 26 | 73 | 147 |
| **4, 36** | **−12** | 95 / 129 | 24 | 69 | 145 |
| 4, 30 | −12 | 102 / 210 | 29 | 74 | 151 |
| 4, 44 | −12 | 92 / 129 | 20 | 69 | 168 |
| 2.5, 36 | −12 | 92 / 131 | 21 | 69 | 174 |

The optimum is flat. A shorter round only queues at the disk, and a shorter link pace buys 3 ms for a fifth more processor
time. We took the lower `nice`. Once hubs had become cheaper, shorter paces did pay: see [pacing](pacing.md).

## What did not help
These were tried on disturbed machines, so they show only that there was no large gain.
- **Reserving segments without writing zeros.** Until the log reaches its full size, the zeros double the disk's bytes. Leaving
  them out halved those and left the count of operations as it was. On the EPYC, p99 went from 188 to 597 ms.
- **Pinning.** With each member on one core, some starved until they were fenced (17 to 34 in a run). Groups of four cores
  changed nothing.
- **Letting members keep freed memory:** 2 MB more each, and the same processor time.

## Keeping objects at members
own-yard at a third of its rate, on the EPYC: 330 µs a commit and p50 59 ms, against 415 µs and 65 ms with `--no-cache`, whose
warm-up was shorter (4 s against 20). Where work is local, keeping saves up to a fifth.
