# The main job on 24 machines

**Outcome.** 600 nodes hold the flat job's 150,000 transactions a second, and the peaked job's only where the machines are quick. We aimed at 0.7 times the first version's p99, and **missed**: it is 0.78 to 0.89 times.
Which machines we are given matters more than any change of ours. We have had no quiet set since the redesign.

## The latest pairs
07b6fc3 and acedee0 in turn, for 8 s on 1 million objects, all verified ([data](../results/reference-pairs-latest.csv)). Figures are p50 / p99 in ms.
At first the median machine lost under 1% of its time to its host, and the worst 10 to 20%. Ten minutes later it was 14% and 34%: those are the *bad* hosts.

| | 07b6fc3 | acedee0 | Target |
|---|---|---|---|
| `shift-change` | 56 / 88, 72 / 133, 72 / 154 | 46 / 69, 60 / 119, 65 / 136 | 0.7 times: **missed** |
| ... processor time a commit | 198 to 200 µs | 226 to 237 µs | |
| `shift-peak` | 87 / 4,461, 1% refused; cold work 173 | No pair: a machine was lost. [A draft](convoys.md), half an hour before, gave up 3.8% in 20 s; cold work 522 | **Missed** |
| ... on bad hosts | 79 and 61% refused | 15, 18 and 12% given up; cold work waits 8 s or more | **Missed** |
| ... there, as procedures | | 10% given up | |
| ... there, at 0.6 of the rate | 14 and 1.8% refused | 0.1% given up, twice; p99 7.8 s | |
| `one-berth`'s storm, half an hour before | 0.58 s | Drafts: 0.69 s, and in noisier minutes 0.85 to 1.4 | 0.3 s: **missed** |

So the new code is far steadier where hosts are bad. **On quick hosts the first version may do the peak better,** as it [does on one machine](one-machine.md#the-latest-pairs).
Without the raised priority the flat job was not held on the bad hosts (1,044 / 3,053). We have no run with it from that time, so that says little.

On the quick hosts, in one pair of `failovers.toml`, the longest waits were these. a57ce35 is the code before [the cuts](failovers.md#what-we-cut) and the wider window.

| | A hub killed | The root paused | The root killed |
|---|--:|--:|--:|
| a57ce35 | 0.78 s | 1.43 s | 0.75 s |
| acedee0 | 0.59 s | 1.12 s | 0.46 s |

The overloaded peak had no view change in four runs at the full rate, and one in two runs at 0.6, on the bad hosts. We did not find out why.

## Earlier pairs
In turn on one slow set: 24 virtual machines of 4 EPYC cores, with round trips of 3 ms inside a site and 4 between. The median machine lost 0.1 to 2.4% of its time to its host, and the worst 2 to 18%.
Runs are of 8 or 12 s, all verified, with the role holders' raised priority ([data](../results/reference-pairs.csv)). The new code is c7fe3fb or 229c045. Figures are p50 / p99 in ms.

| | 07b6fc3 | Now | Target |
|---|---|---|---|
| `shift-change` | 98 / 162, 105 / 273, 84 / 132 | 87 / 148, 99 / 190, 67 / 118 | 0.7 times: **missed** |
| `shift-peak` | 27% and 29% refused, cold work alike | 8.6% and 1.2% missed their 10 s; p50 7.2 and 4.1 s | None given up, 500 ms: **missed** |
| ... its cold stream | p50 118; 27% refused | p50 7.0 and 3.8 s | 1.5 times the flat job: **missed** |
| ... as procedures (one run) | | 900 / 4,777, none given up | |
| `shift-peak` at 0.6 of its rate | 72 / 674, 61 / 320, 60 / 540 | 56 / 243, 53 / 194, 50 / 168 | |
| ... its cold stream's p99 | 113, 99, 93 | 147, 121, 106 | |
| ... as procedures | | 50 / 106, 50 / 109 | |

The new code alone, one run each unless there are two figures:

| | Result | Target |
|---|---|---|
| `one-berth` | A storm of 0.59 s; the other stream's p99 was 98 ms, against 91 and 94 with no storm | 0.3 s **missed**; 1.2 times met |
| The flat job's p99 with 150,000 readers a second added | 119 and 154 ms, against 91 and 94 without. The readers had 80 and 100 | A quarter more: **missed** |
| A hub killed; the root paused | The longest waits were 0.81 and 0.95 s | 0.35 s **missed** |
| Twice the rate on 24 machines | Not held: the wait grew to 4.9 s in 7 s | **Missed** |
| 12,500 a second for each machine | 6 machines hold it, with 86 / 222. 12 do not, and one of them lost a fifth of its time | |

- **The gain is in the log,** which takes 34 to 58 ms where it took 50 to 65. Objects travel 2 to 6 ms longer, since they wait for the tick.
- **A commit costs 250 µs of processor time, where it cost 220.** That is the price of more epochs, and of no pace inside a cell. On hosts like these it is also what the peak lacks: even as procedures it kept the machines 54 to 83% busy, with no one thread over 0.65 of a core.
- **Past its limit the peak held up cold work,** at the hubs' admission queues. [We found why](convoys.md) later.
- **Views changed with no fault** in all three runs of the overloaded peak on drafts, and in none of the three above. Each time [a role holder was taken for slow](slow-holders.md).
- On an earlier set, with round trips of 2 ms, the flat job had p99s of 162, 165, 216, 451, 166 and 233 ms under 07b6fc3. With the bugs fixed and the code rearranged it had 187, 243 and 174; with the log by origin too, 160, 102, 930 and 187.

The rest of this entry is of the first version.

## Its last runs
At commit c7d9c8b, on a quick set, one whole run each. None refused anything.

| | Result | Target |
|---|---|---|
| `shift-change` | p50 40, **p99 59**, p99.9 92, longest 144 ms | p99 50 ms **missed**; the rest met |
| `shift-peak` | p50 48, **p99 162**, p99.9 389, longest 842 ms. [The code before](remote-handoffs.md#whole-runs) did 105 | **missed** |
| `one-berth` | storms of 0.32, 0.26 and 0.28 s; the other stream's **p99 65 ms** | 0.5 s met; 50 ms **missed** |
| `holder-fails`; `role-fails` | longest waits 0.27 s; 0.65 s | met |

A slow set, a quarter of an hour earlier, gave the flat job 118 ms in a short run, and refused about a sixth of the peaked one whatever we tried. We did not keep those reports.

## Before leaps
With [hails](stalled-links.md#heartbeats), [haste](sweep.md#the-priority-boost) and [the hubs' window](overload.md), no run had a view change that no fault asked for. Before them, four long runs in ten did.

| | p50, ms | p99, ms | Refused |
|---|--:|--:|--:|
| **A slow set,** the whole 60 s: `shift-change` | 57, 56, 62 | 111, 102, 201 | 0 |
| `shift-peak` | 109, 577, 606 | 4,202; never; never | 0.6%, 20%, 15% |
| 10 s of `shift-peak`, in turn: the code before, and now | | never | 26% and 15%; 6% and 2% |
| **A quicker set,** in its best minutes, 6 s on 1 million objects: `shift-change` | 37, 37, 37 | 53, 55, 53 | 0 |
| `shift-peak`, with haste and without | 39 to 43 | 87, 114, 117, 138, 252 | 0 |

Ten minutes later that quicker set gave `shift-change` 71 to 99 ms. Shorter paces were worse on it, and sending to far sites first, or acknowledging at once, changed nothing that we could see.

On the slow set, storms took 0.28, 0.46 and **0.51 s**, with the other stream's p99 at **98 ms**. In `role-fails` the longest waits were 0.60 s for the hub, **1.11 s** for the root and 0.79 s for the leader. In `holder-fails` they were
under 0.3 s at each fault, but **1.34 s** in a stall that began before the last. Nothing was refused in these.

## Earlier runs
All our runs of the whole 60 s before that, best first, on two other sets. The rest of this entry is from then.

| | p50, ms | p99, ms | A usual second's p99 | View changes | Refused |
|---|--:|--:|--:|--:|--:|
| `shift-change` | 41 | 68 | 56 | 0 | 0 |
| | 42 | 74 | 60 | 0 | 0 |
| | 44 | 280 | 78 | 0 | 0 |
| | 41 | 613 | 60 | 0 | 0 |
| | 50 | 2,669 | 81 | 2 | 0 |
| `shift-peak` | 50 | 187 | 168 | 0 | 0 |
| | 51 | 256 | 164 | 0 | 0 |
| | 57 | 1,126 | 188 | 1 | 9 in all |
| | 60 | 5,731 | 172 | 1 | 0.4% |
| | 116 | never | never | 1 | 5.5% |

What decides a whole run is [how often links stand still](stalled-links.md), and whether that ends a view. No fault of ours asked for those view changes. The flat job is over one in seconds;
the peaked job [has little speed to spare](sweep.md#what-was-left), and twice took 20 s or more.

The machines are virtual, with 4 AMD EPYC cores and 25 nodes each, in 3 sites 4 ms apart. Their network is a tunnel that runs on those same cores, and takes
about one of them. We had two sets of 24. The second had faster cores and more stalls; it gave the 613 ms and the 5.5%, with tracing built in. On one set, the same run's p50 moved between 43 and 56 ms within
minutes. [The data](../results/reference-cluster.csv) has the runs of the present design, and [another file](../results/many-machines-earlier.csv) those before it.

## Where the time goes
`shift-change.toml` at full rate, its best run. The parts of the ledger's share were timed in separate runs.

| Stage | Simulator, mean | Mean, ms | p99, ms | Why more |
|---|--:|--:|--:|---|
| Due, until submitted | 0 | 1.6 | 3.7 | The generator waits for the node's next wake-up |
| Up and down the tree | 4.0 | 9.2 | 19 | Six paced hops, four of them through the tunnel |
| In line | 0 | 0.1 | 0.6 | |
| Objects travel | 2.6 | 6.6 | 15 | Hubs send to each other every 6 ms, and a transaction waits for the last of five |
| Body | 0 | 0.1 | 0.9 | |
| Ledger | 12.4 | 23.6 | 46 | Half a round, 8; three waits for the *slowest* of 24 hubs: closings 4, pieces 6, counts 3; and 3 to store |
| All | 19 | 41 | 68 | |

Most of the difference is waiting for a pace, and the paces are long because the tunnel pays for each packet. The machines are half idle. A sync takes 1.5 ms; the disk was never the problem.

## The bottleneck, as it moved
1. **Packets between machines.** The first run, with one pace of 1 ms for all links and a round every 6 ms, fell seconds behind. The tunnel took 45% of a core at
   a tenth of the rate, and 60% with values a fifth of the size: it counts packets, not bytes. So each kind of link now has a pace by how many of them a hub has: 0.8 ms in the
   tree, 1.6 ms to members, 6 ms between hubs, and a round every 15 ms. Hubs tell each other their counts once a round, not two or three times. Packets a commit went from 7.5
   (at 60% of the rate) to 3.9.
2. **The scheduler fed on its own delay.** After any stall, news of ended turns was late, all 50,000 lukewarm objects seemed to have lines, and parking them saturated the root.
   `fifo` held the rate where the sweep did not. [The scheduler](sweep.md) now passes most requests uncounted.
3. **The root's cache misses,** a quarter of its time. A vertex now looks at all of a packet's objects before it handles any. Together with huge pages, the root went from 4.2 to under 2 µs a
   request. It is no longer the limit: it took 0.47 of a core at 300,000 a second, so we did not split it. On slower machines [it is the limit again](scaling.md).
4. **Acknowledgements.** Hubs all dial each other as a view begins, so many pairs had a connection for each direction, and every packet drew a bare TCP acknowledgement. Now
   the higher id waits a moment before it dials. In one pair of runs p50 went from 68 to 54 ms.
5. **Wake-ups.** [Naps, Unix sockets and a longer pace to members](pacing.md).
6. **The tour,** for the peaked job: [slow tours](sweep.md#the-collapse-on-real-machines).
7. **Links that stand still:** [detours](stalled-links.md). What they do not cover is where it stands.

## What did not help
| Guess | Result |
|---|---|
| BBR paces our bursts. We moved our sockets to Reno | No clear change. The tunnel below is TCP too. We kept it, since its reason stands |
| All members allocate files at once | They did, and no longer do; the stalls stayed |
| Pin hubs to cores | p50 69 ms, as without |
| `SCHED_BATCH` for members, so that they do not preempt their hub | Worse in both pairs: p50 129 against 105, and 83 against 53 |
| A round every 24 ms | Better on the busier set (p50 66 against 97), but no road to 50 |
| A round every 11 ms, or hubs sending every 4 | Worse: p50 55 and 63 ms, against 43 just before |
| Send a deputy its block later, away from the round's burst | No change |

## Other sizes
Runs of 8 s, one at each rate. The steps between rates were coarse.

![The main job as the rate rises](../results/plots/scaling.svg)

| Machines | p99 ≤ 50 ms at | Held, with p99 | Not held | What stops it |
|--:|---|---|---|---|
| 6 | 45,000; 51 ms at 67,500 | 90,000: 85 ms | 120,000 | Hubs, at 0.8 of a core |
| 12 | 105,000 | 195,000: 64 ms | not tried | Hubs were at 0.7 |
| 24 | not found: 57 ms at 99,000 | 225,000: 249 ms | not tried | Not known |
| 48 | not found: 83 ms at 75,000 | 225,000: 114 ms | 300,000: 1% refused | Two view changes in that run, and a backlog that did not drain; the busiest node was at 0.74 of a core |

Capacity doubles from 6 machines to 12, and then hardly grows; we did **not** reach 500,000 on 48. We blamed the packets between hubs, which grow with their number. [Later runs](scaling.md) point at the root instead.

`thousand.toml` on 30 machines met its target of 1.25 times the figures at 600 nodes, in one run of 15 s: a p99 of 76 ms against our best 68, and 1.02 times the messages and 1.01 times the hops.

## Storms and faults, at full rate
| | Target | Measured |
|---|---|---|
| `one-berth.toml`, six storms in two runs | 0.5 s | 0.27 to 0.40 s, no retry. The other stream's p99 was **61 and 168 ms** (target 50) |
| `role-fails.toml`, slowest other transaction, two runs | 1 s | 0.84 s. **1.56 s** in the second, which also had two view changes that we did not ask for. None refused |
| `holder-fails.toml`, three runs | 0.5 s | **0.59, 0.78 and 4.9 s**; the last refused 8. Each run had one view change. The struck nodes held no role, and [one machine](one-machine.md#with-faults) has none, so we put them down to stalled links |

## The choice of k
At half the rate, one run each. Every byte is written N / k times, plus padding and checkpoints.

| k | May lag or die unnoticed | Disk bytes a commit | p50, ms | A usual second's p99, ms |
|--:|--:|--:|--:|--:|
| **200** | 101 | 4,200 | 41 | 59 |
| 100 | 201 | 6,200 | 42 | 61 |
| 50 | 251 | 10,200 | 46 | 74 |

Waiting for fewer members gains nothing, since it is hubs that are waited for. So k is two thirds of the margin, which still lets four racks go. We also built and measured [three plain copies](three-copies.md).
