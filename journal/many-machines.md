# The main job on 24 machines

**Outcome.** 600 nodes hold 150,000 transactions a second of `shift-change.toml`, none refused, with a p50 of about 65 ms. The p99 was 114 ms in
a run of 20 s, and 825 ms in our one run of the full 60 s, which had a slow start and a view change that no fault of ours had asked for. We aimed at 50 ms, and **missed**; that holds only up to about 45,000 a second. `shift-peak.toml` holds
100,000 a second at a p99 of 154 ms, and **is overloaded at the full rate**. Every run verified.

The machines are virtual, with 4 AMD EPYC cores and 25 nodes each, in 3 sites 4 ms apart. Their network is a tunnel that runs on those same cores, and takes
about one of them. We had two sets of 24. The first was on busier hosts, and was worse in every pair of runs (p50 97 against 69 ms), so **the figures here are from the
better set**. Role holders ran at `nice -5` (now -12). Most runs were shorter than the files' 60 s, and each figure is one run: [the data](../results/many-machines.csv) says which.

## Where the time goes
`shift-change.toml` at full rate. The parts of the ledger's share were timed in a separate run with similar settings.

| Stage | Simulator, mean | Mean, ms | p99, ms | Why more |
|---|--:|--:|--:|---|
| Due, until submitted | 0 | 1.4 | 4.7 | The generator waits for the node's next wake-up |
| Up and down the tree | 4.0 | 14.8 | 51 | Six paced hops, four through the tunnel, and the root's and sites' machines are the fullest |
| In line | 0 | 0.4 | 4.4 | |
| Objects travel | 2.6 | 9.7 | 29 | Hubs send to each other every 6 ms |
| Body | 0 | 0.2 | 2.2 | |
| Ledger | 12.4 | 38.8 | 62 | Half a round, 8; then three waits for the *slowest* of 24 hubs: closings 7, pieces 9, counts 6; and 4 to store |
| All | 19 | 65 | 114 | |

A sync takes 1.5 ms. The disk was never the problem.

## The bottleneck, as it moved
1. **Packets between machines.** The first run, with one pace of 1 ms for all links and a round every 6 ms, fell seconds behind. The tunnel took 45% of a core at
   a tenth of the rate, and 60% with values a fifth of the size: it counts packets, not bytes. So each kind of link now has a pace by how many of them a hub has: 0.8 ms in the
   tree, 1.6 ms to members, 6 ms between hubs, and a round every 15 ms. Hubs tell each other their counts once a round, not two or three times. Packets a commit went from 7.5
   (at 60% of the rate) to 3.9.
2. **The scheduler fed on its own delay.** After any stall, news of ended turns was late, all 50,000 lukewarm objects seemed to have lines, and parking them saturated the root.
   `fifo` held the rate where the sweep did not. [The scheduler](scheduler.md) now passes most requests uncounted.
3. **The root's cache misses,** a quarter of its time. A vertex now looks at all of a packet's objects before it handles any. Together with huge pages, the root went from 4.2 to under 2 µs a
   request. It is no longer the limit: it took 0.47 of a core at 300,000 a second, so we did not split it.
4. **The slowest hub.** That is where it stands. Every round waits for all 576 links between hubs, twice.

## The tail is the network's
Most seconds have a p99 near 100 ms. About one in ten has 300 to 600, and those decide the p99 of a run. No node's loop stalled that long: we logged every one over 25 ms, and the
longest was 60. So we took Harbor away, and sent plain TCP bursts over 192 links for 24 s. Nearly all had a p99 of 4 to 7 ms; but one pair of machines stood still for 270 ms, and several for 50 to 60.
One such link stops every commit. The cure would be to send a round's traffic by two paths, or to have each hub log its own records and so wait for nobody's closing. We built neither.

## What did not help
| Guess | Result |
|---|---|
| BBR paces our bursts. We moved our sockets to Reno | No clear change. The tunnel below is TCP too. We kept it, since its reason stands |
| All members allocate files at once | They did, and no longer do; the stalls stayed |
| Pin hubs to cores | p50 69 ms, as without |
| `SCHED_BATCH` for members, so that they do not preempt their hub | Worse in both pairs: p50 129 against 105, and 83 against 53 |
| A round every 24 ms | Better on the busier set (p50 66 against 97), but no road to 50 |

## Other sizes
The highest rate that we saw with p99 ≤ 50 ms, and the highest that was held at all. The steps between rates were coarse.

| Machines | p99 ≤ 50 ms at | Held, with p99 | Not held | What stopped it |
|--:|---|---|---|---|
| 6 | 22,500 | 45,000: 55 ms | 75,000 | Hubs, at 0.78 of a core on full machines |
| 12 | none: 146 ms at 15,000 (one stall), 54 at 45,000 | 90,000: 142 ms | 150,000 | The same, we think |
| 24 | 15,000; 52 ms at 49,500 | 150,000: 114 ms | not tried | |
| 48 | not found | 150,000: 303 ms | 300,000 | Chains of waits on lukewarm objects (travel 1.3 s), which that hour's scheduler let pass |

So capacity grows by about 7,000 a second for each machine up to 24, and we did **not** reach 500,000 on 48. `thousand.toml` on 30 machines took 1.01 times the messages and hops of 600 nodes.
Its usual second was as good (p99 104 against 103 ms); its whole run was not (528 ms, one stall).

## The peaked job
It has a p99 of 78 ms at 51,000 a second and 154 ms at 100,000. At 150,000 it refuses 15%, and ordinary transactions wait 300 ms for their objects. We believe that the tour brings one hub at a time more
than it can do ([the scheduler](scheduler.md#what-is-missed)). We tried the obvious remedies, for 8 s each, and none was a cure:

| Objects tour above | Tours | Refused | p50, ms | Mean wait for objects, ms |
|---|--:|--:|--:|--:|
| **80 requests a second** (15 s) | **1** | 15% | 547 | 300 |
| 160 | 1 | 18% | 1,199 | 813 |
| 160 | 2 | 18% | 855 | 517 |
| 80 | 3 | 7% | 717 | 323 |
| 33 | 4 | 16% | 392 | 132 |

Touring less is worse: objects that are left out form long chains in arrival order. More tours refuse less, but cost 1.7 times or more in the model where one suffices, so they would have to
split and merge with the load. That is the next thing to build.

## Storms and faults, at full rate
| | Target | Measured |
|---|---|---|
| `one-berth.toml`, each storm | 0.5 s | **0.88 and 0.60 s**, no retry; the other stream's p99 111 ms. A visit costs about 0.9 ms on a full machine |
| Hub killed; root paused; leader killed: slowest other transaction | 1 s | 0.72 s; **1.29 s**; 0.35 s. None refused. An earlier run had 2.2 s, 1.9 s and 0.43 s |
| `holder-fails.toml` | 0.5 s | **1.1 s, 2.7 s, 1.6 s** in the periods after its faults, and 182 of the berth's stream refused. No view change. The seconds of the first two faults had p99s of 135 and 168 ms; the long waits came at the restart, and seconds after the resumption |

## The choice of k
At half the rate, one run each. Every byte is written N / k times, plus padding and checkpoints.

| k | May lag or die unnoticed | Disk bytes a commit | p50, ms | A usual second's p99, ms |
|--:|--:|--:|--:|--:|
| **200** | 101 | 4,200 | 41 | 59 |
| 100 | 201 | 6,200 | 42 | 61 |
| 50 | 251 | 10,200 | 46 | 74 |

Waiting for fewer members gains nothing, since it is hubs that are waited for. So k is two thirds of the margin, which still lets four racks go. We also built and measured [three plain copies](three-copies.md).
