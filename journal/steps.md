# The tick's steps, and twelve hubs

**Decision.** A busy hub sends to the other hubs and the root at one step of [the tick](tick.md), and to its members half a tick later. It reads its sockets four times a tick, or at once while it has turns of the ring.
Hubs learn the phase and the length from the root. A cluster of 500 nodes or more on one crowded machine has twelve cells, and twelve hubs send each other their counts.

[Steady hubs](steady-hubs.md) have since replaced the cell's step.

**The flat job now holds its rate on a slow host, but misses 1.6 times the floor.** The peak is at its edge. [The whole runs](#whole-runs) are below.

The other runs are of 600 processes on 32-core EPYC virtual machines, with a million objects, for 4 or 5 s. Each is **one run,** and all verified. Waits are p50 / p99 in ms. In so short a run the logs are still growing.

## The roofline
With a tick of T, a transaction waits half a tick to be submitted, two for its objects, half a tick for its epoch, and three for the log. At 7.5 ms that is a mean of 45.
About one in eleven meets a conflict, which adds a tick, so p99 should be 61 to 68. A tick must cover the round trip to the root and the root's work, so it cannot be much under 7 ms.

## Options
| For | Option | Verdict |
|---|---|---|
| The phase | From the epochs' packets | A hub that looks four times a tick learns it only to a quarter tick and a wide hop, which is more than the slack. Not built |
| | **Ask the root its time, and believe the quickest answer** | Two packets a second for each busy hub |
| A lane that wakes | A second connection for each link | Needs one order across two sockets. Not built |
| | **The receiver listens while it has hot turns** | Nothing new on the wire. But every packet then wakes it ([the ring](ring-by-sites.md)) |
| The paces | Delete them | Not yet. They still serve cells that are not busy, and machines with under eight nodes a core, where the steps are unmeasured |

## Each lever alone
| | Without | With |
|---|---|---|
| The steps, at 8820a6ab, with fixed intervals | 73 / 109 at 171 µs, 2.72 packets a commit | 74 / 105 at 164 µs, 2.32 packets |
| Cells of 50, with counts from each hub to each | 57 / 90 at 125 µs (7 core-seconds stolen) | 53 / 78 at 107 µs |
| ... on the peak, the counts being the same | 121 / 2,190 at 164 µs | 70 / 407 at 145 µs |

On one quiet host, with cells of 25:

| | Waits | µs | The log's mean |
|---|--:|--:|--:|
| Counts go through an aggregator in each site | 59 / 90 | 125 | 41 |
| They ride on the exchange | 61 / 96 | 122 | 43 |
| ... and the root sends each 0.47 ms, not 0.94 | 55 / 83 | 119 | 36 |
| ... with a tick of 5 ms | 60 / 100 | 147 | 41 |
| **They go to all hubs at once** | 53 / 87 | 119 | 35 |
| ... with a tick of 6 ms | 55 / 93 | 138 | 38 |

The root's pace cannot have changed the log, so the second and third rows show the noise: 7 ms. Only the cost of a shorter tick is beyond doubt.
We have no clean flat run of the root's old pace of 2 ms. On the peak it made no clear difference.

**Two sweeps were mostly lost to the host,** which took 43 to 645 core-seconds from 28 runs. [The switches](../experiments/tick/steps.patch) are kept. The cell step's phase, the number of looks, and the ring's patience and heat are not ranked.
Two peak runs of the second sweep were left alone. Twice the ring's cap gave 228 / 3,327, and four times with cells of 100 gave 2,496 / 7,704.

## Whole runs
These are of fc1c34a3, with 5 million objects, for 60 s. All verified.
Three rounds, in turn with 7147bca1 and with [the floor](floor.md). Where over 1% are given up there is no p99. *Stolen* is the core-seconds that the host took during the run.

```sh
harbor bench workloads/shift-change.toml
harbor bench workloads/shift-peak.toml                            # 7147bca1: --warmup 4 --duration 12
experiments/skeleton/run.sh pin=trio run_ms=5000 disk=3 epoch=2    # add zipf=0.6 for the peak
```

| | | p50, ms | p99, ms | Given up | µs a commit | Stolen |
|---|---|---|---|---|---|---|
| `shift-change` | fc1c34a3 | 55; 56; 58 | **301; 91; 160** | None | 118; 122; 124 | 3; 9; 84 |
| | 7147bca1 | 7,788; 7,788; 116 | None; none; 1,805 | 22%; 22%; none | 226; 226; 175 | 54; 57; 26 |
| | The floor | 42; 39; 39 | 58; 50; 52 | None | 90; 81; 83 | 1.3%; 0.1%; 0.2% |
| `shift-peak` | fc1c34a3 | 136; 64; 66 | **None; 2,228; 385** | 4.5%; 0.01%; none | 168; 153; 154 | 46; 9; 21 |
| | 7147bca1 | 1,828; 1,804; 1,710 | None | 6.7%; 7.2%; 5.8% | 185; 185; 186 | 9; 31; 9 |
| | The floor | 48; 41; 42 | 83; 61; 66 | None | 119; 108; 110 | 6.2%; 0.2%; 0.8% |

The flat job's worst seconds are its first dozen, while the logs still grow. After those a second's p99 is mostly 70 to 80 ms. The peak's is mostly 110 to 190 ms once it has no backlog, but it works one off slowly.

7147bca1 had these storms and failures, in one run each on a quick host, beside the full load.

| Workload | What happens | Longest wait |
|---|---|--:|
| `one-berth` | 3,000 transactions want one key at once | 0.72 s |
| `holder-fails` | The holder of a hot object fails | 0.75 s |
| `role-fails` | Role holders fail | 1.3 s |

## Where the rest goes
- **Growing logs.** For the first 10 to 13 measured seconds, a second's p99 is mostly 90 to 200 ms, and once 518. After that it is about 73, which is 1.4 times the floor. Those seconds set the whole run's p99. [The zeros](new-segments.md) are the first thing to remove.
- **The log** takes 36 to 41 ms where the floor's takes 24. About 12 of an epoch's 24 lie outside the disk ([lending](lending.md)).
- **Members** take 57 to 64 µs, against the floor's 25 and a budget of 45. A lazy alarm saved 6.5, but [broke a promise](runtime-path.md).
- **The peak** has about 120 to 150 ms while the ring keeps up. But it drains a backlog very slowly: one from the warm-up took 27 measured seconds, and in another run it never went.

## Beside 7147bca1
p99 in ms, one short run each on a host that took 2 to 31 core-seconds from each.

| | `small` | `chase` | `boards` | `far-yards` | `own-yard` | `wide` |
|---|--:|--:|--:|--:|--:|--:|
| 7147bca1 | 16 | 139 | 17 | 69 | 113 | 2,203 |
| fc1c34a3 | 16 | 138 | 21 | 70 | 95 | 280 |

Of several streams, that is the report's first. `boards` is worse by more than a tenth, through two seconds of its six. We have not repeated it.

| fc1c34a3 | Waits | µs | Stolen, core-seconds |
|---|--:|--:|--:|
| Flat, at 1.25 times the rate | 69 / 120 | 102 | 22 |
| Flat, on 24 cores | 58 / 102 | 104 | 1 |
| Flat, `--servers 24` | 54 / 93 | 105 | 1 |
| `thousand` | 82 / 195 | 138 | 8 |
| The peak | 50 / 92 | 122 | 0 |
| The peak, at 0.75 of the rate | 51 / 96 | 158 | 7 |

## Wrong guesses
- **That counts which ride on the exchange would be quicker,** since they save a hop through a hub that is not listening. They were not.
- **That a cheaper commit would let the tick shrink.** At 5 and 6 ms it costs 19 to 25 µs more, and gains no time.
- **That small clusters could do without sites' vertices too** ([bug 506](bugs/506-bursts-collapse-between-near-sites.md)).
