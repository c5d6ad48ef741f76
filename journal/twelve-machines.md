# Twelve machines

**Decision.** One rule sets the pace, on one machine and on many. This replaces [the earlier decision](many-machines-tick.md) to have no tick there.

- The tick's length follows the nodes for each core, from 1 to 6 ms, and [the pacer](pacing.md) stretches it. A cell keeps it only while it begins 780 transactions a second for each of its cores. A hub with less sleeps through no packet.
- An epoch lasts half as long as epochs have lately taken beyond the network, in whole ticks, with or without stores. Between machines, objects ride on such long epochs, and a hub and the root exchange two packets a tick.
- On many machines each rack keeps a hub. We [built twelve, and took them back](#the-last-set). **Their number does not follow the load.**

That takes a commit from about 225 µs to 160, and [the waits are no better](#the-last-set). **Every target for twelve machines is missed,** on hosts of which the worst took half of its machine's time. We had no quiet set, and so did not try twice the rate.
[Two later sets](#before-the-release) have the released code, real power cuts, and what stops the peak.

## The questions
One machine cannot answer these. Its packets cost a fifth as much, it has one clock, and all its nodes stall together.
Twelve machines of 8 cores are the fewest that give each hub its own.

1. Which tick, and how many hubs, bring the main job nearest to [the floor](floor.md) there, now that it has rounds, pipes and the sending thread? Which stage exceeds the floor's, and why?
2. Do reroutes stop answering stalled hosts, once the third node judges? Do connections stop for want of a receive buffer?
3. What stops twice the rate?
4. Does a run verify when role holders fail, and when a whole machine loses power?

## The runs
Machines of 8 EPYC cores, in three sites 4 ms apart, with 50 nodes each. Builds have the thin link, and runs last 8 to 24 s after 3. Waits are p50 / p99 in ms. Every run verified.
*Stolen* is of the median machine and of the worst. **In most runs the worst lost over half of its time,** and which one that was changed within a minute.
So runs in turn say little. [The switches](../experiments/twelve-machines/switches.patch) therefore take turns within one run, for two seconds each.

| `shift-change`, in the order run | Waits, or given up | Stolen, % | µs a commit |
|---|--:|--:|--:|
| **The first set.** The floor | 77 / 378 | 7; 56 | 72 |
| 12 hubs, a tick of 6 ms, an epoch in each | 0.1% | 22; 63 | 163 |
| 24 hubs and no tick, as at 331f7e90 | **86 / 209** | 16; 42 | 207 |
| 24 hubs, with and without ticks | 10%, and 2 view changes | 11; 65 | 210 |
| The floor | 145 / 663 | 6; 63 | 75 |
| 12 hubs and no tick | 2,308 / 4,942 | 26; 60 | 193 |
| **The second set.** The floor | 137 / 341 | 25; 59 | 80 |
| 12 hubs, a tick, and epochs that lengthen | 18% | 13; 62 | 155 |
| ... 24 hubs | 31%, and 2 view changes | 25; 72 | 274 |
| The floor | 288 / 493 | 28; 63 | 82 |
| 12 hubs and a tick, with epochs of 36 ms; with 20 and a fixed receive buffer | 6%; 1,640 / 3,880 | 22; 66, and 13; 57 | 170; 175 |
| **The best 12 of 21.** The floor | 38 / 84 | 3; 39 | 73 |
| 12 hubs and a tick | 2,408 / 5,186 | 9; 61 | 172 |
| 24 hubs, with and without a tick | 536 / 3,630, and 2 view changes | 9; 52 | 215 |
| The floor | 139 / 387 | 29; 55 | 83 |

On the first set the floor did not hold the peak, and Harbor gave up 17%. At two thirds of the flat rate the floor had 41 / 89 and 155 / 315, and twelve hubs with a tick 171 / 492.

| Two thirds of the rate, the median second | Waits | A machine is busy, % | Packets a second that it sends | From closing to durable, ms |
|---|--:|--:|--:|--:|
| 12 hubs, a tick | 98 / 222 | 30 | 4,200 | 49 |
| ... no tick, in the same run | 125 / 396 | 35 | 5,200 | 67 |
| ... a tick, and hubs wake for each packet | 153 / 478 | 32 | 4,500 | 62 |
| 24 hubs, a tick; none | Behind | 41; 43 | 9,700; 10,300 | 272; 269 |

## The last set
The new pace with the lobby and quiet pipes, in turn with 331f7e90. So the scheduler differs too. One machine lost 48 to 63% in every run, and the median one 6 to 19%.

| Waits, or given up | `shift-change` | µs a commit | `shift-peak` |
|---|--:|--:|--:|
| The floor | 168 / 824; 76 / 273; 134 / 352; 118 / 332 | 77 to 79 | 863 / 1,479 |
| 331f7e90: 24 hubs, no tick | 3,319 / 5,343; 139 / 1,499; 1,762 / 5,313, with 4 given up | 246; 230; 203 | |
| **24 hubs and the tick** | 2,077 / 3,921; 2,286 / 5,570; 225 / 781 | 155; 176; 151 | |
| 12 hubs and the tick | 28%; 4,184 / 5,754 | 194; 146 | 65% |

Twelve hubs acknowledged about 80,000 a second. A thread on the worst machine gets a third of a core, and one of twelve loops needs over half. With 24 it was 100,000 to 150,000.
The earlier sets had suggested the opposite, but their runs with 24 hubs also had view changes that no fault asked for. One run here had one.

**Faults, with twelve hubs and at the full rate.** `role-fails` verified, and so did [a run](../experiments/twelve-machines/machine-fails.toml) in which one machine's nodes stopped for 5 s, and another's were killed and lost their stores.
Both had a backlog before the first fault, gave up 61 and 71%, and sank to 10,000 to 50,000 commits a second for long spans. We cut no machine's power: the benchmark would lose its history with it.

## Where the time goes
**One machine sets the pace for all.** In a run that fell behind, one host had lost 65%. Its packs took 130 to 190 ms, and those of quiet machines 5 to 8. The others waited 60 to 80 ms for its fragments.
Such a machine gets about two cores, whatever it asks for: it was 22% busy. So what counts is all the work on a machine, the network's included.

| A machine's work at the full rate | The floor | Harbor, 12 hubs |
|---|--:|--:|
| Cores in all | 1.5 | 3.1 |
| ... members; the hub | 0.4; 0.5 | 1.2; 0.85 |
| ... the tunnel's own process | 0.3 | 0.5 |
| Sent, MB a second | 37 | 54 to 57 |
| ... packets, with TCP's own | 3,400 | 4,200 while it keeps up, and 8,000 with a backlog |

- The tunnel is one thread. A packet that a machine sends, and one that it gets, cost it 37 µs together, and a byte each way 5 ns. With TCP's own packets, that is near [the model's prices](machines.md).
- The further bytes are each write's copies for its home and its standby, and checkpoints. The floor has none of those. The root's machine also sends 180 bytes of orders for each commit.
- With 24 hubs the tunnels filled first, and round trips grew to 700 ms. With 12 they stayed under 90, and the hubs' loops were nearest to full.

## In the simulator
`--machines large --cell-size 50` has twelve such machines, whose worst loses two fifths. Twelve hubs take 42 to 52 ms from closing to durable there, and took 49 to 67 on real ones that were a little worse.
It is too hard on 24 hubs, which fall behind in it even on quiet hosts. One run each of 0.8 s, with 600,000 objects. Equal runs on noisy hosts differ by a fifth.

| 12 hubs | Quiet hosts | Noisy | µs a commit, quiet | Packets between machines, quiet; noisy |
|---|--:|--:|--:|--:|
| No tick | 38 / 58 | 130 / 239 | 153 | 0.46; 0.39 |
| A tick, an epoch in each, and the root at every look | 42 / 61 | | 113 | 0.62 |
| ... at every second; **fourth;** eighth | 41 / 60; **42 / 61;** 45 / 66 | 151 / 288 at the fourth | 111; 110; 110 | 0.54; 0.50; 0.47 |
| ... epochs last a third of their latency; two thirds | ; 42 / 64 | 133 / 238; 153 / 301 | 110 | 0.50; 0.38 and 0.42 |
| ... ... **objects ride on long epochs** | | 124 / 204 | | 0.33 |
| ... counts wait for the exchange | 45 / 63 | 130 / 233 | 108 | 0.36; 0.35 |
| ... hubs wake for each packet | 41 / 60 | 134 / 251 | 113 | 0.54; 0.39 |
| ... a tick of 5 ms | 40 / 60 | | 117 | 0.54 |

One crowded machine has 35 / 47 whether or not its epochs may lengthen. On 24 machines of 4 cores the tick now costs a quiet set 6 ms (45 / 59 for 36 / 53), and saves an uneven one 20 (59 / 84 for 64 / 104).
At twice the rate twelve quiet hubs had 165 / 364, and were late for their looks by 1.3 ms.

## Reroutes
A host that stalls is missed by all its peers, and each asked it for copies. Now **the third node passes a question on only if it has heard both ends all along.** A node that hears nothing at all asks nothing, and a standby's links take no reroutes, since nobody waits for it.
With the first of those taking turns in one run, role holders sent 400 to 590 copies a second, against 2,500. No timeout changed, so a link that stalls by itself is answered as soon as before.
A first form dropped a question only if the third node had seen a long streak break. It still let most through, since on such hosts few streaks are long.

## The receive buffer stays Linux's own
The skeleton's connections sometimes stopped for good, with a window just under one segment of 60 KB. In over 20 runs we saw none of Harbor's do so. Samples caught up to 7 persist timers in a run.
In the worst run that we examined, the window had limited a machine's worst link for 44 to 680 ms of 25 s, and one for 2.5 s. A fixed 4 MB left 4 to 20 ms, and did not save its run.
A fixed buffer also ends Linux's tuning, and a usual host caps it at 208 KB, which would slow every long link. So Harbor sets none.

## Wrong guesses
- **That the tunnel fills before a loop does,** so that twelve hubs would serve best. The simulator said so too. It gives a thread on the worst host over half of a core.
- **That a larger pool has twelve quiet machines.** We probed 21, and later four more. Those that we kept were as bad a minute later.
- **That cores which never sleep are not taken away.** With a spinning process of the lowest priority on each, the floor had 55 / 125 and little stolen. In the next run the worst machine lost 44% again.

## Before the release
One machine answers none of these: it cannot lose its power in part, and all its nodes stall together.

1. With stores, at the main job's rate, is anything lost when one machine, five or all twelve lose their power, with keepers killed and frozen around that? Or when a site is really cut off?
2. Does the peak hold on twelve machines with a line of 8,000? If not, what stops it: the patience with late rounds, the window, or the tour?
3. Does the flat job hold twice its rate?
4. What does a killed hub cost there?

[The scripts](../experiments/twelve-machines/README.md) note each host's stolen time, and [the data](../results/twelve-machines.csv) has every run.

### A first set, at 46a7d4b4
Builds have the thin link. One host lost 43% in the first run of Harbor, so we replaced that one, once. Its successor lost up to 22%, and another up to 41%.

| In the order run | Waits | Stolen, % | µs a commit |
|---|--:|--:|--:|
| The floor, flat, 8 s | 36 / 65 | 1; 24 | 79 |
| `shift-change`, 10 s | 69 / 149 | 1; 43 | 154 |
| The floor, peak, 8 s | 38 / 78 | 3; 12 | 97 |
| `shift-peak`, 12 s | 172 / 1,207 | 3; 17 | 184 |

So the peak holds on such hosts. That run began behind, worked its backlog off in 8 s, and then had 70 / 350.

### What stops the peak
**Behind a backlog there are only 25 to 45 rounds a second, whatever their size. So the line caps the rate.** With no backlog there are 84.
A round's turns wait for objects that the tour's legs have, and the other way round. Both take 125 to 250 ms to finish, and with twice as many unfinished they take twice as long. The machines are half idle, and the root takes 0.6 of a core.

Three runs changed their switches every 3 s ([data](../results/twelve-machines-phases.csv)). Each entry is one phase of the last, in thousands of commits a second, from its tenth second on. Legs, the tick and listening were drawn too.

| Unfinished rounds | A line of 2,000 | 8,000 | 24,000 |
|---|--:|--:|--:|
| Three | 134; 153 | | 137; 150 |
| Five, as built | 102; 147 | 133 | **202; 201** |
| Ten | 103; 148 | 128; 166 | **201; 204** |

**So the line is now 24,000 between machines** (`Limits::fit_rounds_to`). One machine keeps 8,000, since a longer one [gained nothing there](peak-backlog.md#the-constants).
Those four phases had two or three unfinished legs, and the hosts were quieter late in the run. We kept five legs by the simulator: on quiet and on noisy hosts, three raised the peak's p99 by 60 to 150%.
There the longer line changes nothing until the lobby is used, and on `large` hosts it took one second's commits from 89,000 to 105,000.

| Also tried, by phases | Result |
|---|---|
| Ten to 24 unfinished rounds, or ten legs, with a line of 8,000 | 85,000 to 146,000, and 143,000 as built |
| Objects leave at each exchange, and ride on no epoch; the root is asked at every look | 125,000 to 146,000 |
| A tick of 3 ms; hubs that wake for each packet | No effect that the noise did not hide |
| A tour from 80 writes a second | 90,000 to 172,000 |
| More patience with late rounds | Only simulated, below. In the run that held the peak no round was late. But the third run's first ten seconds, while epochs took twice as long, had 5 to 9 late rounds a second, a tour that stood still, and 47,000 to 81,000 commits |
| A window that grows at once | Only simulated, where it changed nothing. Behind a backlog requests wait in the root's lobby, so the hubs let in more than enough |

**Between machines a round is now waited for three times as long,** 60 ms for 20. A stall of one host passed for late turns, and the tour then left its objects alone.
These are simulated runs of 2 or 3 s with 600,000 objects and the longer line, one for each seed. The price is 40 ms more for the others when a turn is really late.

| p99, ms | As it was | Three times the patience |
|---|--:|--:|
| The peak at three quarters of its rate, `large` hosts, 12 hubs | 3,220; 4,311; 3,185 | **2,222; 2,013; 1,500** |
| The flat job there, at its full rate | 301; 303 | **255; 259** |
| The peak on `uneven` hosts; on `noisy` ones | 361, 421; 194 | 361, 330; 192 |
| The flat job on those | 85; 89, 92 | 90; 87, 113 |

The floor has a p99 of 78 ms, most likely because its members hand hot objects straight across cells. [We took that out](remote-handoffs.md), and no switch brings it back.

### Power cuts
The benchmark lost its histories with its machine. With [a patch](../experiments/twelve-machines/README.md#power-cuts) it keeps them apart from the data, and is started again after each cut.
These machines' cuts keep what was written with `O_DIRECT`, as the log is. So the patch can send the log through the page cache, which is Harbor's way on a file system without direct writes.

One such run of `shift-change` lasted 110 s. Half a second before each cut, two to four keepers and other role holders were killed or frozen, on machines that were cut and on others. **All 14.2 million transactions verified,** and 3,029 of the 9,923 in doubt had committed.

| Cut | The others | Back |
|---|---|---|
| One machine, for 4 s | Nothing committed for 1.4 s, over three views. The longest wait was 4.4 s, and none gave up | 1.9 s after its start |
| Five, for 6 s | 770,000 gave up in all. With k = 24 an epoch took up to 1 s, and 142 of the 350 nodes served only after 6 s | 2.7 s after their start. The backlog lasted 32 s more |
| All twelve | | 5.7 s after their start, and p99 was 103 ms a second later |

The view that gave the one machine its roles again cost a p99 of 1.9 s. Its handover fell back on a recovery, since the hubs gave up waiting for a clean end.

### A site that is cut off
One site lost the others for 5 s. The run verified, and the majority served again after 0.9 s. But 22% of 45 s gave up, and **for four seconds, long after the heal, only 5,000 to 13,000 committed a second.**

The counters showed 267,000 bodies that asked for more objects, in a job that declares all. They were looking for the marker of a restore.
Connections came back one by one, so a probe found dead links, and two views were assigned around them. Such a view bore the reason `DeadLinks` even if a restore had asked for it, and so every node took it for a restore's.
Each of a million waiting transactions then needed a second turn, and all of them shared one object's places. **A restore's view now keeps its own reason,** and no other raises the alert.
The price is that a leader elected just after such a view does not know of the dead links, and may need one more view.

We first thought of letting a waiting transaction skip the marker once a later one had found none. But it may hold a snapshot from the midst of the restore.

### A second set, at 239dd9ef
It was much worse: the median host lost 8 to 26% of its time, and the worst 36 to 58%. After the first round we replaced the two that had been worst throughout, once each. Others then took their place.
These are release builds with the longer line and the patience, and with [laggards](laggards.md) and [standing queues](standing-queues.md). Harbor ran for 20 s, and the floor for 8.

| Waits, or given up. Brackets have the worst host's stolen percent | First round | Second | Third |
|---|--:|--:|--:|
| The floor, flat | 102 / 398 (54) | 78 / 246 (50) | 87 / 466 (50) |
| `shift-change` | 592 / 4,351 (57) | **84 / 200** (36) | **12%** (50) |
| The floor, peak | 239 / 574 (57) | 402 / 1,513 (58) | 146 / 748 (38) |
| `shift-peak` | **23%** (58) | **26%,** and a view change (39) | **26%** (42) |
| b3ee2c13, flat, for 12 s | | | 40%, and two view changes (68) |

**So the targets for twelve machines are missed.** Harbor needs twice the floor's processor time, and falls behind on hosts where the floor only slows. The peak committed about 85,000 a second, with the machines two thirds idle.
The two sets' hosts differ too much to show what the changes between them gained or cost. **The line of 24,000 and the patience have not been timed apart on real machines as they landed.**
We did not try twice the rate, since these hosts did not hold the usual one, and the first set's time had run out.

Both runs of `roles-fail.toml` were seconds behind before their first fault, so **they do not show what a failover costs.** They verified, with one view for each fault.
The killed hub was back 1.0 s after its start on the flat job, and 2.5 s at the peak, where it [had taken 15](store-failover.md#still-weak). We changed nothing for that: most likely [the tighter rule](repair.md#the-rules) on what a member owes did it.
The paused root was back after 0.8 and 7.8 s. The runs gave up 0.8% and 42%.

| With the log in the page cache, or a cut network | Verified | What it cost |
|---|--:|---|
| The three cuts of the first set, in 80 s | 6.6 million | One machine: a pause of 2.4 s, and back after 3.6. Five: under 25,000 commits a second for 16 s, and 1.7 million gave up. All: back after 9 to 15 s |
| All nodes freeze at one instant, 34 s in, and then all lose power | 5.8 million | Back after 9 s |
| A site is cut off for 5 s | 5.8 million | The majority served after 1.2 s, and all 4 s after the heal. 11% gave up |

The cut-off made no view around dead links this time. But the power cuts did, behind a like backlog, and only one node's transactions looked for the marker, where all 600 nodes' had.

**Do these cuts test anything?** We ran a build that skips the log's syncs, and it took three tries to lose data.

| The control | |
|---|---|
| All lose power, 4 s in | It verified. The machines go over about 0.6 s, and commits stop with the first few |
| All freeze at one instant first, 9 s in | It verified. No machine had over 2.4 MB unsynced. We suppose that the log was still growing, and each new segment syncs the whole file system |
| The same, 29 s in | **All 600 disks were found damaged, and the cluster refused to serve.** Machines had 1.6 to 8 MB unsynced |

The run that froze with its syncs on had that same plan, and 0.1 to 0.6 MB unsynced. So it is the one that shows the syncs to be in place. The staggered cuts show recovery from torn and uneven disks, and may have dropped little that mattered.
No cut was made with direct writes, which these machines keep whether or not they are synced.

### Still weak
- Behind a backlog the peak is bound by its chain of hops, and each hop that touches a stalled host waits for it.
- After five machines are lost, k is 24, and the rest cannot carry the rate. Some of their nodes serve only after 6 to 18 s, we suppose because their shards must be rebuilt first.
- A node that has missed a view must still take it for a restore's. Its waiting transactions then need two turns each.
- While connections come back after a partition, a probe can find dead links, and cost two views.
- A keeper does not outlast a view. That changes what a mark proves, so it needs the model first, and we did not begin it.
