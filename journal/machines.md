# Modelled machines

**Decision.** `harbor sim FILE --machines quiet|slow|noisy|uneven` runs the real protocol with each rack on a modelled machine of 4 cores, which charges for all that its nodes do. We choose designs there, and confirm them on
real machines. On the flat job it is within 15% of [the reference cluster](many-machines.md) in the mean of every stage that takes time. It **flatters the peaked job**: it shows the collapse on slow hosts, but a milder one.

Simulated figures are of commit 43c349b. The real ones are from [earlier runs](../results/reference-cluster.csv), on 4-core AMD EPYC virtual machines.

## The problem
The simulator gave the flat job a p99 of 23 ms and the peaked one 35. The cluster gave 59 and 105 to 162, and on slow hosts refused a sixth of the peak. The difference is batch intervals, wake-ups and a network that runs on the nodes'
own cores. So only the cluster could judge a design, and its sets of machines differ threefold.

| Option | |
|---|---|
| The scheduler's source in a timing model (`experiments/scheduling` at commit a538419) | 2 s a run, but no log and no processors. It never collapsed. Retired |
| A queueing model of the whole cluster | Quick, but every design must be written twice, and the copy is what gets measured |
| Charge the time that the real code takes | Not repeatable, and one warm process says little about 600 cold ones |
| **The real code, with a price for each thing that it does** | Repeatable, and a design is written once. About 10 s of one core for a simulated second |

`experiments/directories` stays: it models rival directories that Harbor has no code for.

## The model
The code is in `crates/sim/src/world/machines/`, and the prices are in its `model.rs`.

- **Cores.** A thread that is woken can run about 55 µs later, and then waits for a core: role holders first, then the rest. It takes all its inputs, runs its bodies, pays, and sends.
- **Prices** are for wake-ups, packets, bytes, messages, objects moved, requests parked or counted, bodies and disk operations. None names a message or a role, so they should outlast a new log or scheduler. They are estimates, fitted to the totals below.
- **A tunnel** at each end carries what leaves a machine, at 36 µs a packet, on the same cores. Inside a rack there is no delay, as on the reference cluster.
- **The policy is the real one.** Intervals, the poll delay and the client's slack come from the code that real nodes use (`Timing::for_cluster`, `pacer.rs`, `submit_slack`). Only the three priorities and the order of the loop are written again.
- Machines differ by up to a quarter, in the same way for every seed. Loading and the census are free.

| Hosts | Prices | Stolen time | Late wake-ups |
|---|--:|---|---|
| `quiet` | 1 | 1%, in stalls of 1.5 ms | 4%, by 0.4 ms |
| `slow` | 1.4 | the same | 6%, by 0.5 ms |
| `noisy` | 1.1 | 2.5%, in stalls of 6 ms | 4%, by 0.7 ms |
| `uneven` | 1.1 | 1 to 11% by machine, in stalls of 4.5 ms | 4 to 24%, by 1.2 ms |
| `harsh` | 1.1 | 9%, in stalls of 10 to 40 ms | 4%, by 0.7 ms |
| `crowded`: [all nodes on 32 cores](rounds.md#why-one-machine-was-worse) | 1.5 | as `quiet` | as `quiet` |

`uneven` came later, when [the other three had hidden a collapse](ring-on-real-machines.md). A few of its machines are far worse than the rest, and no round trip is under 1.7 ms.
It gave the first ring's peak a p50 / p99 of 93 / 1,367 ms in 3 s, and its cold requests 78 / 221. Real runs with the same lap had 90 / 1,361 and 72 / 220, though others had 4,400. Use it before trusting a scheduler.

Stalls and lateness are means. They were chosen to fit latencies; we have no measurement of either.

## Calibration
We aimed at a quarter. Misses are bold. `shift-change` on `quiet`, with all 5 million objects, 3 s:

| | Simulated | Real |
|---|--:|--:|
| p50 / p99, ms | 44 / 62 | 40 / 59; 41 / 68 in the run that gave the rest |
| Mean, ms: until submitted | 1.5 | 1.6 |
| the tree | 9.3 | 9.2 |
| objects travel | 6.8 | 6.6 |
| the log | 26.7 | 23.6 |
| in a wait queue; the body | **0.0; 0.0** | 0.1; 0.1 |
| Packets a second | 582,000 | 586,000 |
| µs a commit | 156 | 154 |
| Cores: a hub, the root, a site, a member | 0.39, 0.38, 0.35, 0.022 | 0.38, 0.35, 0.30, 0.021 |
| a standby, the leader | **0.030, 0.063** | 0.052, 0.037 |

Other hosts and the peak, as p50 / p99 in ms. Three seeds of 1.5 s on 200,000 objects:

| | Simulated | Real |
|---|---|---|
| Flat, `quiet` | 44 / 62 to 67 | as above |
| Flat, `slow` | 57 to 58 / 85 to 89, at **217 µs** a commit | A slow set: 56 to 62 / 102, 111 and **201**, at 152 to 163 µs |
| Flat, `noisy` | 56 to 60 / 86 to 96, at 171 µs | The same set |
| Peak, `quiet` | 45 to 46 / 88 to 90; the root at 0.51 of a core | 42 / 105 and 48 / **162**; the root at 0.50, in an earlier run |
| Peak, `slow` | 79 to 85 / 871 to 935. In 11 s the p99 climbs to 1.6 s and stays there. **Nothing is refused** | That slow set: 109 to 606 / 4,202 or never; 0.6 to 20% refused in 60 s |
| Peak, `noisy` | 68 to 83 / 294 to 599; 567 over 5 s | The same set |

So our slow set was more like `noisy` than `slow`: its nodes used hardly more processor time. `slow` stands for the slower processors that we have also been given, and has no set of its own to be checked against.

These sizes played no part in the fitting. The flat job on `quiet`, one seed of 2 s on 500,000 objects:

| Machines | Rate | Simulated p50 / p99; µs a commit | Real |
|--:|--:|---|---|
| 6 | 45,000 | 34 / 44; 145 | 32 / 45; 139 |
| 6 | 90,000 | 38 / **49**; 107 | 42 / 85; 101 |
| 6 | 120,000 | **44 / 56, held**; 96, with hubs at 0.73 of a core | Not held; 109 |
| 12 | 60,000 | 37 / 47; 176 | 32 / 46; 158 |
| 12 | 195,000 | 46 / 59; **104** | 40 / 64; 82 |

**Trust differences more than figures, and least near a limit.** One more miss bears on design. An epoch every 11 ms gives 41 / 58 here, a little better than the usual 15; on the cluster it was worse, with a p50 of 55 against 43.
So a design that wins by sending more packets must win on `slow` too, and on real machines. Not modelled: links that stand still, which decide the worst real runs; memory; preemption; a limit to bandwidth; and the work of recovery
beyond its messages and bytes.

## Wrong guesses
- **A tunnel at 25 µs a packet** gave the flat job 42 / 55, but the peak only 78, and machines with 1.6 busy cores where the real ones had about 2. At 44 µs it was 45 / 71 and 104. We took 36.
- **Messages alone price the root.** Under the peak it took 0.39 of a core, not 0.50. Parking now has a price.
- The first version lost a node's timer if a transaction came while the node waited for a core. The means hardly moved, and the p99 was 223 ms. `no_transaction_waits_for_a_lost_timer` shows it.

## What a run costs
On a 32-core Xeon, loaded by other work, in the development profile. A run uses one core.

| `--machines quiet` and | p50 / p99 | Processor time | Memory |
|---|--:|--:|--:|
| `shift-change`, `--warmup 1 --duration 3` | 44 / 62 | 108 s | 11 GB |
| `--objects 200000 --warmup 0.2 --duration 0.5` | 44 / 61 to 65 | 10 s | 1.4 GB |
| `shift-peak`, `--objects 200000 --warmup 1 --duration 4` | 45 / 88 | 59 s | 3.6 GB |
| `--objects 200000 --warmup 0.5 --duration 1.5` | 45 / 88 to 90 | 23 s | 2.1 GB |

So the saving is in loading fewer cold objects and running less long, which changes nothing that we can see. To judge a backlog takes 5 s or more, and the last second looks better than it is, since the traffic stops.

The simulator's own code, with its agendas, the traffic and the check, is 12% of a profile, so we did not tune it. The kernel's clearing of new pages is 17%, and the rest is the protocol. Memory grows by 0.5 GB a simulated second,
about what the log writes to its disks.

## In random runs
One in six of [the random runs](simulator.md) that have only short bodies, and at most 60 nodes, draws one of the three kinds. Long bodies are left out: their limit counts waits for a core, so they are rightly stopped, and the judge
cannot tell that from a wrong stop. Two of the first 1,500 seeds failed in that way. For the same reason these runs keep the usual `body_limit`. Every other check is the same, and the runs have found no bug in the protocol so far.
