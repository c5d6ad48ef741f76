# The floor

**Decision.** Harbor's speed is judged against [`experiments/skeleton`](../experiments/skeleton): the same data path on real processes, sockets and disks, with no handling of faults.
Its defaults are the floor: cells of 50, a tick of 6 ms, and one record and one mark for each cell's epoch. Within 1.5 times its p99 is required, and 1.25 times is the goal.
Run the two in turn with `scripts/compare`, since hosts differ by more than that. [Where the time goes](where-the-time-goes.md) has such runs.

## The problem
The target is a p99 of 50 ms, and 7147bca1 took 90 ms on the quickest host and 6 s on the slowest. Nobody knew how much of that was the machine's. A model could not say: the simulator prices a wake-up, but not the cold caches behind it.

## The first skeleton
600 members, 24 hubs and a root, each a process of one thread. Values really travel, fragments are really coded and written, and each injected delay is waited for. At the end the root replays every transaction, and the hubs must hold the same bytes.

| p99 in ms, three runs of 5 s on an idle 32-core EPYC | `experiments/skeleton/run.sh cell=25 pin=trio run_ms=5000` with | Flat | Peak (add `zipf=0.6`) |
|---|---|---|---|
| Each member writes its own file, as in Harbor | `disk=1 epoch=3 disk_wake=2` | 61, 75, 80 | 78, 78, 167 |
| Each hub writes its members' files | `disk=3 epoch=2` | 51, 52, 61 | 63, 65, 80 |
| Only 24 nodes store | `disk=2 disk_wake=2` | 35, 35, 37 | 45, 46, 51 |
| Harbor at 7147bca1, in turn with those | | 198, 2,000, 2,130 | 7,265, 8,369, 8,663 |

With 31 µs a commit of dead weight, about the least that keys, sessions, deadlines and checkpoints must add, the last kind took 1.6 times as long. The required figure was first taken from that.

## The roofline
| | Limit | 7147bca1 | The skeleton |
|---|---|--:|--:|
| Processor time a commit | 32 cores give 213 µs at 150,000 a second | 172 | 75 to 101 |
| ... at members; at hubs | | 92; 64 | 21; 37 |
| Wake-ups a commit | One for each member and tick: 0.5 at 8 ms, 0.67 at 6 | 0.8 | 0.95 |
| Time on the wire | Five wide hops and seven short ones: 11 ms | | |
| The log | 300 directories must change before each answer. Members write all 600 files in 18 to 20 ms, and hubs in 9 | 50 to 80 ms | |

So Harbor does not wake too often. Its wake-ups are dear: a member's costs 75 µs, and each transaction 50 more, spread over 1,300 functions on cold caches. And its paces are out of step, so each hop waits for its own.

## What each lever gains the skeleton alone
| Lever | Gain |
|---|---|
| Objects and grants wait for the tick | 48 to 50 µs a commit, for 2 ms of p99 |
| A member has no timer for its submissions | 33 to 37 µs, and 5 ms |
| The tick's packets wake no hub | 13 to 19 µs |
| One write for a cell | 25 to 30 ms of p99 |
| Cells of 50 | About 20 µs, all at hubs |
| Pinning; shared memory | 9 to 12 µs; 5 to 14 µs |
| io_uring, Unix sockets, cores of their own for hubs | Nothing. Spinning loses |

It knows no slow member or long body. One of its four runs with a stall of 500 ms never recovered, for no reason that we found.

## The disk
b3ee2c13 was slower than 370d2925, and the floor had no marks to show why. These runs are of the flat job at full size, on a 32-core EPYC virtual machine with one virtio disk, for 10 to 20 s after 4 or 5. All verified.

| On one host | p50 / p99, ms | The log's mean, ms | Writes a second | MB/s |
|---|--:|--:|--:|--:|
| 370d2925 | 56 / 102; 142 / 378 | 38; 86 | 42,000 | 550 to 740 |
| 393f91da, where each lender has [a mark](marks.md) of its own | 3,187 / 5,404 | 162 | | |
| b3ee2c13 | 119 / 175; 3,736 / 6,645; 3,515 / 5,756 | 94; 164; 163 | 54,000 to 61,000 | 690 to 850 |
| b3ee2c13 on tmpfs | 58 / 85 | 36 | | |

The disk's figures are from each row's quickest run. With those marks an epoch is 600 writes twice over, and the disk gives about 60,000 a second. So epochs lengthen until the hubs let no more in, while a third of the cores stand idle.
Bytes have a limit too: some hosts take a burst of 6.5 GB, and then 520 MB/s. The values alone are 96 MB/s.

| The skeleton with cells of 50, for 6 or 8 s: p99, ms | Flat | Peak |
|---|--:|--:|
| A file for each member, and no marks: `disk=3 epoch=2 pin=trio` | 51 | 66 |
| One record and one mark for a cell, and a lazy copy for each member: `lazy_ms=1000` | 41; 48; 49; 54 | 63; 58; 63; 60 |
| The same with no copies, which is the default; on another host, for 20 s | 43; 41; 40 | 52; 47; 48 |

So a file for each member misses the target even with no marks, and a record for each cell meets it with them.

A trial made Harbor write in that way, only to time it. Nothing could be recovered from what it wrote, and the scrub, which rightly noticed, stalled each run after about 13 s. So the table has the median second.
There were three rounds in turn, and the host stole 1 to 68 core-seconds from a run.

| The flat job | p50, ms | The median second's p99 | µs a commit | Writes a second | MB/s |
|---|--:|--:|--:|--:|--:|
| b3ee2c13 | 151; 233; 131 | 186; 383; 169 | 131 to 141 | 35,000 to 47,000 | 630 to 670 |
| One record and one mark for a cell | 60; 56; 62 | **80; 76; 86** | 130 to 138 | 6,000 | 270 |
| ... with an epoch in each tick | 61; 58; 58 | 81; 79; 78 | 146 to 149 | 10,000 | 330 |
| ... and with lazy copies | 3,755; 288; 310 | 4,462; 687; 736 | 149 to 153 | 20,000 to 24,000 | 520 to 650 |

- On a quiet host the second row had a p50 of 49 ms, and a p99 of 63 to 73 in all 31 seconds that the scrub left alone.
- **Wrong guess: that lazy copies would be cheap.** They double the bytes, and we infer that this meets the host's limit. The skeleton's runs with them were too short to meet it.
- An epoch in each tick cost 14 µs, and gained nothing.
- The third row still gave up 11%, 3.8% and 5.3% of the peak, at 165 to 170 µs. So the peak has another limit beside the disk.
- An earlier form of the trial broke lending, and its runs are left out. One of them failed its check, as any must that reads those files back. We did not trace it.

## Twelve machines
The question was whether real hosts allow 50 ms at all. We took two sets of 12 virtual machines of 8 cores, in three sites 4 ms apart, with 50 nodes on each and 5 million objects.
Runs lasted 12 to 14 s, in turn, and all verified. Entries are p50 / p99 in ms. [The skeleton's README](../experiments/skeleton/README.md) says how it runs on several hosts.

```sh
skeleton hosts=$HOSTS host_index=$I dir=D delay=0 disk=3 run_ms=12000    # add zipf=0.6 for the peak
harbor bench workloads/shift-change.toml --hosts $HOSTS --host-index $I --no-delay --dir D --warmup 4 --duration 14
```

In the quieter set, the host stole 1 to 5% from the median machine, and 11 to 30% from the worst. *Rounds* was a trial of another scheduler in place of the ring, run without reroutes.
*Twelve hubs* is a trial too: cells of 50 that lend their files, no reroutes, and a tick of 6 ms with an epoch in each. Its two rows differ only in the scheduler.

| The quieter set | Flat | Peak | µs a commit |
|---|--:|--:|--:|
| The floor, with a file for each member | **28 / 41; 34 / 58** | 34 / 76; 32 / 56 | 64 to 81 |
| b3ee2c13 | 64 / 114 | 94 / 2,289; 140 / 7,788 | 241 to 259 |
| ... with rounds | 68 / 118 | 66 / 402 | 247 to 258 |
| Twelve hubs, with the ring | | 72 / 1,975 | 183 |
| Twelve hubs, with rounds | 64 / 121 | 59 / 209; 66 / 337 | 166 to 184 |

With twelve hubs, a flat commit took a mean of 3 ms until it asked, 24 more until it ran, and 40 in the log. The floor on one machine takes 3, 12 and 15.
Each of those hubs used 0.85 of a core, and one used 1.03. That is 68 µs a commit, against the floor's 35 to 37.

In the noisy set the median machine lost 5 to 22%, and the worst 23 to 55%.

| The noisy set | Flat | Peak |
|---|--:|--:|
| The floor | 52 / 125; 57 / 112; 40 / 78 | 67 / 325; 216 / 579 |
| b3ee2c13 | 1,161 / 4,729; 113 / 578 | 32% given up |
| 370d2925 | 534 / 6,307 | |
| b3ee2c13, letting twice as much in | 111 / 253; 137 / 306 | 34% given up |
| Twelve hubs, with reroutes; and letting twice as much in | 119 / 578; 1,197 / 3,331 | |

During Harbor's first run there, no machine was more than half busy. **Such hosts account for a p99 of 80 to 125 ms. The seconds are Harbor's own.**

**Rounds lost on one machine,** as that trial stood. With one record for a cell, they fell seconds behind in all four runs of the peak, where the ring held in one of two, with a second's p99 of 134 to 255 ms.
Objects travelled for 82 to 110 ms instead of 17 and 41, and a commit took 166 to 173 µs. The flat job did not change. Our guess is that each dependent hop waited for a tick, because hubs listen only for hot turns in between.

**A connection can stop for good.** With an MTU of 60,000 and stalls, the window of one of the skeleton's TCP connections sometimes stayed just short of a segment. With Linux's own receive buffers 10 runs of 14 went through, and with a fixed 4 MB all 13.
Harbor fixes no size. On the noisy set, `ss` showed one of its connections on the persist timer up to five times for a run and machine. We do not know whether that is what [stalls its links](stalled-links.md).
