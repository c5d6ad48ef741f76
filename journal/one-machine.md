# 600 nodes on one machine

The target is the main job at its full rate with a p99 of 100 ms, on 32 cores and one disk. **We hold the rate and miss the
latency: p99 is 160 ms.** The peaked job is missed by far.

We had two kinds of 32-core virtual machine, each with one virtio disk. On the **Xeon**, a commit at full rate costs 150 µs.
The **EPYC**, whose host at times took up to 8 cores away, saturated at 40,000 to 75,000 a second, at 370 µs a commit or more.
So "a 32-core machine" can mean a factor of two. Every run below verified, on a fresh seed. Each is a single run, and most
are shorter than their files. `results/runs/` has the whole reports of the rows marked ¹, which are of the code of
`fbc7406`; most others are of slightly older commits, some before the last change to the scheduler.

## Without faults

| workload | machine, rate | result | target |
|---|---|---|---|
| shift-change ¹ | Xeon, full | p50 97, p99 160, longest 384 ms; none refused | **missed** (100 ms) |
| its footprint ¹ | | median node 21 MB, largest 270; disk 22 MB, flat from second 15; no view change | met for 60 s; 10 and 30 minutes not run |
| shift-peak ¹ | Xeon, full | p50 139 ms, but 2% refused and waits of 17 s | **missed** (500 ms) |
| thousand ¹ | Xeon, full | p99 202 ms, none refused. An earlier run fell behind and refused 14% | met once in two |
| wide | Xeon, full | p99 266 ms, none refused | met |
| a storm ¹ | Xeon, full | 1,085 ms, no retry | **missed** (1 s) |
| a storm, 500,000 objects | EPYC, a third | 460 ms. `fifo` 1,047 ms; `backoff` unfinished after 25 s; `naive` (on the Xeon, stopped before it was verified) still had 63,000 transactions open a minute after the run | 1 s met; 5 times `fifo` **missed** |
| own-yard | EPYC, a third | 0.19 moves a commit | met |
| chase | Xeon, full | 0.32 retries a commit, 7 at most | met |
| small, readers | Xeon, full | p99 40 and 24 ms | met |
| idle, 600 nodes | Xeon | 0.26 cores | met |
| a lone `SET`; 1, 3, 5, 9 nodes | Xeon, maybe shared | median 1.9, 1.0, 1.1, 1.3 ms; p99 2 to 8 ms | met at the median |

**The main job's 97 ms** are on average 3 to submit, 16 in the directory, 10 for travel, 1 for the body, and **70 in the
ledger**. All 600 members sync each round to the same disk: 16,700 syncs and 390 MB a second, which the device sees as over
40,000 operations. A commit waits 18 ms for its round to close, and then for 499 of those syncs, which
[alone take 20 to 30 ms](syncing.md). Five cores or more were idle. Even 2,000 transactions a second have a p99 of 95 ms on
the EPYC, so the cause is the number of disks that the first promise needs, and not the load.

**The peaked job** waits in the directory (mean 946 ms, p99 15 s), while the ledger is as quick as ever. With every core
shared by nineteen nodes a visit takes milliseconds, and the tour falls behind: see [scheduler.md](scheduler.md).

![Second by second](../results/plots/one-machine.svg)

## With faults
No run gave a wrong answer, and none refused a transaction of another node.

| workload | machine, rate | longest wait on other nodes | target |
|---|---|---|---|
| holder-fails ¹ | Xeon, full | over 20,000 objects held, no view change. In the second of the kill 0.47 s, of the pause 0.66 s, of the berth's holder's 0.76 s; 1.5 s away from any fault | **missed** (0.5 s) |
| holder-fails | EPYC, a third, much stolen | 1.8 s | **missed** |
| role-fails ¹ | Xeon, full | hub 1.8 s, normal after 9 s; root 3.9 s, and p99 still near 1 s when the leader died 15 s later | **missed** (1 s, 3 s) |
| role-fails | Xeon, a third | hub 0.58 s, root 1.13 s, leader 0.14 s; p99 normal within 3 s | **missed** for the root |
| storm-faults ¹ | Xeon, full | storms of 1,385 ms with a kill and 977 with a pause, against 1,085 | met |
| minority | EPYC, full | 1.6 s | met |
| site-cut-off | EPYC, a third | 1.96 s; 2.35 s when the site came back | met, narrowly |
| blackout | EPYC, a third | serving 2.8 s after the restart | met |

At full rate the machine has about a tenth to spare, so a stall of one second takes ten to drain. In holder-fails there were
also four stalls with no fault near, probably in the ledger, and we have not found why. We did not run role-fails with 1,000 nodes or 40 ms.

## Overload
`overload.toml` ¹ offers 400,000 a second for 20 s, 2.4 times the 168,000 that Harbor then sustains at best. It committed
149,000 a second on average, which is 88% (the target is 90), with a dip to 89,000 for two seconds. It refused the rest, and
p99 was normal one second after the surge. The largest node reached 779 MB.

Knowing when to refuse took three tries:
1. *Even the quickest commit of the last half second took a second.* Any stall looks like that, and refusals followed stalls.
2. *The quickest commits keep getting slower.* That fired three times in a run whose waits reached 49 s. While the scheduler
   parks most transactions, the few that want nothing hot are as quick as ever.
3. **A member's queue is long, and has grown in six half seconds in a row, while it commits.** It then keeps open only what it
   commits in 0.4 s. With three half seconds, the start of a run on a busy machine set it off. The price of six is a backlog of 5 s
   before the first refusal, and that memory.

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
time. We kept the paces, and took the lower `nice`.

## What did not help
These were tried on disturbed machines, so they show only that there was no large gain.
- **Reserving segments without writing zeros.** Until the log reaches its full size, the zeros double the disk's bytes. Leaving
  them out halved those and left the count of operations as it was. On the EPYC, p99 went from 188 to 597 ms.
- **Pinning.** With each member on one core, some starved until they were fenced (17 to 34 in a run). Groups of four cores
  changed nothing.
- **Letting members keep freed memory:** 2 MB more each, and the same processor time.

## Keeping objects at members
own-yard at a third of its rate, on the EPYC: 330 µs a commit and p50 59 ms, against 415 µs and 65 ms with `--no-keep`, whose
warm-up was shorter (4 s against 20). Where work is local, keeping saves up to a fifth.
