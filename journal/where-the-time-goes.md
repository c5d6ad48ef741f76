# Where the time goes

**Finding.** At b3ee2c13 the main job mostly waits, and it waits for the disk. The disk is busy for 94 to 99% of the time while a quarter to a third of the cores are idle.
[The floor](floor.md) does the same job on the same machine with a p99 of 40 to 52 ms. So the first thing to change is how the log writes, and not how much a node computes.

## How to make the table again
```sh
cargo build --release && cargo build --release --manifest-path experiments/skeleton/Cargo.toml
python3 scripts/compare --rounds 3 --profile harbor=target/release/harbor floor=experiments/skeleton/target/release/skeleton
```

| In its output | Is |
|---|---|
| `running`, `busiest` | The share of the time on a core, for the role's mean process and for its busiest (`/proc/PID/stat`) |
| `queued`, `turns` | Ready to run, with no core; and how often it got one (`/proc/PID/task/*/schedstat`). A process's threads add up |
| `disk`, after those | How often some thread was waiting for a write, or could not be interrupted, and in which of the kernel's functions. Twelve processes of a role are asked twice a second |
| `compute` to `kernel` | The role's processor time, by 29 samples a second of each core's kernel stack (`perf record -a`). `compute` is all outside the kernel, and `sleep` is going to sleep, waking and timers |
| `cores`, `disk`, `IP`, stolen | The whole machine (`/proc/stat`, `/proc/diskstats`, `/proc/net/dev`). Harbor's nodes on one machine do not use IP |
| `none` | A wait that falls on a transaction that was given up |

## The baseline: b3ee2c13
600 processes, 5 million objects and 150,000 transactions a second, on a 32-core EPYC virtual machine with one virtio disk, which ran nothing else. Each entry has three rounds in the order run, or their range.
Harbor's runs are whole, of 60 s after 10. The floor's are of 20 s after 2, and each followed Harbor's. All twelve verified, and all were profiled.
The job is a stream with no phases, so the tail is that of requests, not of machines.

| | Flat: Harbor | The floor | Peak: Harbor | The floor |
|---|--:|--:|--:|--:|
| **The wait, ms** | | | | |
| p50 | 7,711; 4,101; 566 | 29; 28; 28 | 7,895; 1,250; 5,760 | 29; 28; 28 |
| p99 | **none; 6,689; 4,878** | **43; 41; 40** | **none** | **52; 47; 48** |
| The median second's p99 | none; 5,170; 1,211 | 43; 41; 39 | none; 6,296; none | 51; 47; 48 |
| The best second's p99 | 3,340; 144; 98 | 41; 40; 37 | none; 663; 2,037 | 47; 44; 44 |
| Given up, % | 17; 0; 0 | 0 | 32; 5.3; 16 | 0 |
| **A commit's stages: mean / p99, ms** | | | | |
| Submit; for the floor, until it asks | 4.1 to 7.1 / 15 to 28 | 3.0 / 6.4 to 6.6 | 3.9 to 5.7 / 15 to 23 | 2.7 / 6.2 to 6.3 |
| Directory, with the wait to be let in | **907 to 6,815** / 3,981 to 7,569 | | **1,402 to 4,936** / 8,585 to 9,372 | |
| Queue | 4.9 to 14 / 65 to 336 | | 11 to 22 / 201 to 449 | |
| Travel | 41 to 56 / 307 to 1,049 | | 42 to 144 / 408 to 709 | |
| Body | 0.2 to 0.3 / 1.5 to 6.8 | | 0.1 to 0.2 / 1.0 to 3.2 | |
| Those four together | | 13 to 14 / 20 to 24 | | 14 to 15 / 29 to 33 |
| Log | **184 to 458** / 471 to 3,375 | 12 to 13 / 18 to 20 | **273 to 304** / 1,499 to 3,097 | 13 / 18 to 21 |
| **Processor time a commit, µs** | 174; 141; 132 | 75; 72; 68 | 213; 159; 184 | 97; 92; 96 |
| At hubs | 62; 52; 50 | 42; 40; 38 | 75; 62; 69 | 52; 49; 51 |
| At members | 102; 82; 73 | 32; 31; 29 | 126; 87; 105 | 44; 42; 43 |
| **The machine** | | | | |
| Cores outside the kernel, % | 41 to 45 | 6 to 10 | 42 to 50 | 7 to 12 |
| ... in the kernel | 20 to 22 | 24 to 28 | 21 to 25 | 38 to 40 |
| ... idle | **24; 32; 37** | 65 to 68 | **25; 28; 25** | 50 to 53 |
| ... stolen by the host | 13; 1.4; 0 | 1.0; 0.4; 0 | 11; 0.5; 0.7 | 1.4; 0.1; 0.4 |
| The disk is busy, % | **94 to 98** | 36 to 43 | **97 to 99** | 43 to 67 |
| Writes a second, in thousands | 38; 34; 42 | 9 to 11 | 42; 50; 48 | 9 to 12 |
| MB a second | 426; 552; 564 | 368 to 378 | 430; 501; 481 | 367 to 378 |
| A write takes, ms | 2.8 to 4.7 | 0.3 to 0.4 | 2.8 to 3.3 | 0.4 |
| **Each of 12 hubs, % of the time** | | | | |
| On a core † | 63 to 65 | 47 to 52 | 63 to 73 | 61 to 65 |
| Waits for a core † | 49; 28; 21 | 15 to 16 | 45; 30; 34 | 9 to 12 |
| A thread waits for the disk | **53; 78; 81** | 21 to 38 | **56; 76; 65** | 30 to 38 |
| Of its time on a core: computes | 60 to 63 | 21 to 23 | 59 to 61 | 18 to 19 |
| ... sends and receives | 21 to 27 | 63 to 64 | 24 to 26 | 67 |
| ... for the disk | 6 to 8 | 6 to 8 | 7 to 8 | 5 to 7 |
| **Each member, % of the time** | | | | |
| On a core † | 1.9 to 2.2 | 0.7 to 0.8 | 2.2 to 2.3 | 1.0 to 1.1 |
| Waits for a core † | 25; 13; 10 | 1.5 to 1.6 | 24; 14; 15 | 2.0 to 2.1 |
| A thread waits for the disk | 3; 33; 13 | 0 | 13; 8; 12 | 0 |
| Of its time on a core: computes | 69 to 70 | 22 to 23 | 67 to 70 | 20 to 22 |
| ... sends and receives | 6 to 9 | 36 to 39 | 8 to 10 | 40 to 42 |
| ... sleeps and wakes | 15 to 17 | 35 | 15 to 18 | 32 to 35 |
| **The root, % of the time** | | | | |
| On a core † | At least 2; 5; 27 | 13 to 17 | At least 19; 3; 12 | 16 to 18 |
| Of that: computes | 77 to 84 | 49 to 65 | 87 to 88 | 58 to 59 |

For the rest of its time a process sleeps until a packet or a tick comes. A stage's figures leave out what was given up. The disk counts as busy while it has any request, so that alone does not show that it is full.

† **A mistake in these runs.** The script added up the threads that were alive at the end, but Harbor replaces its threads, so up to three quarters of a role's time was missing. It now asks for the whole process.
Harbor's time on a core is therefore from its own report here, and its wait for one is scaled by the same factor. The root's could not be mended.

## The limit
| | The hardware's | How it is counted | The floor | Harbor |
|---|---|---|---|---|
| The wait | 12 ms | Five wide hops and seven short ones are 11 ms, and a record and its mark are two writes of 0.4 | 28 typical, 40 to 52 at p99 | 566 and up |
| Processor time a commit | 213 µs | 32 cores, over 150,000 a second | 68 to 97 | 132 to 213 |
| Bytes written | About 520 MB/s, after a burst of 6.5 GB | [Measured](floor.md#the-disk). The job needs 288: five values of 128 bytes for a commit, coded to three times their size | 367 to 378 | 426 to 564, and 830 at first |
| Writes | About 60,000 a second | Measured likewise. This host gave up to 75,000. An epoch of Harbor's takes 1,200: a record and a mark for each member | 9,000 to 12,000 | Whatever the disk gives |

No design reaches 12 ms at this rate, since a wake-up for each message would [take nearly all the cores](floor.md#what-each-lever-gains-the-skeleton-alone). So **the floor is the limit that we count against.**
Harbor's best whole run has 120 times its p99, and its best second has 2.5 times.

## Why the slowest were slowest
They came at a bad time, and stood in a backlog. This is the flat job's third run, from which the host stole nothing:

| From second | 0 | 5 | 10 | 15 | 20 | 25 | 30 | 35 | 40 | 45 | 50 | 55 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| The worst second's p50, ms | 120 | 1,139 | 4,775 | 4,180 | 3,111 | 1,882 | 447 | 109 | 109 | 166 | 2,536 | 4,027 |
| The worst second's p99 | 241 | 3,605 | 5,319 | 4,488 | 3,556 | 2,463 | 1,007 | 140 | 150 | 246 | 2,910 | 4,477 |
| A write takes, ms | 3.0 | **17** | **15** | **13** | 2.9 | 4.9 | 3.2 | 2.5 | 2.1 | 2.7 | **27** | **46** |
| Thousands of writes a second | 61 | 21 | 14 | 18 | 50 | 35 | 60 | 68 | 75 | 69 | 17 | 6 |
| MB a second | **830** | 593 | 636 | 570 | 550 | 522 | 547 | 632 | 650 | 547 | 328 | 316 |
| Idle cores, % | 41 | 43 | 40 | 40 | 23 | 23 | 32 | 38 | 38 | 39 | 46 | 41 |

1. **The disk slows down, and everybody waits.** Five runs of the six wrote 710 to 830 MB/s in their first five seconds, and in the next five a write took 9 to 24 ms.
   That fits the host's limit on bytes, met while [the logs still grow and are zeroed ahead](new-segments.md). Three runs had a second such spell, at 184 to 390 MB/s, which that limit does not explain. We did not find its cause.
2. **The wait then shows in the directory's stage,** though we infer that it begins in the log: a hub lets in only so much that is not yet durable, and the rest waits outside.
3. **A backlog drains slowly or never.** Above, four seconds of it took fifteen to go, with 23% of the cores idle. In the peak's third run the disk was well again from second 20, and the p50 still rose from 5.3 s to 7.3.
   No backlog ever brought the idle share under 22%. So something other than the cores limits the rate then, and the disk, at 60,000 writes and more, is the likeliest.
4. **The peak has a tail of its own.** From second 10 to 25 of its second run, no second's p50 was over 172 ms, and none's p99 was under 4.7 s. The scheduler parked 2.1 to 3.0 million requests in a run.
   We infer that the slowest wanted hot objects; the report does not say. The floor's hottest object has a p99 of 54 to 59 ms, and its cold ones 36 to 41.
5. **A busy host makes it worse, but is not the cause.** The first round lost 11 to 13% of its time, gave up the most, and fenced one member. The runs that lost under 1% missed by seconds too.

## What follows
- One record and one mark for a cell take a quarter of the writes. The bytes matter too: the floor leaves only 30% of the host's limit for zeros, checkpoints and padding.
- After that comes processor time. A member computes for 51 to 70 µs a flat commit, where the floor's takes 7. A hub computes for 30 to 39, where the floor's takes 8 to 10.
- The floor is not the least that sending can cost. Its hubs spend 24 to 26 µs a flat commit in TCP, and Harbor's 13 to 14 in their sockets, with far longer epochs.

## With stores
Two whole flat runs at d14b5085, with the thin link, on another such machine. [The log's path](log-path.md) follows an epoch from hop to hop.

| | b3ee2c13's best | With stores | The floor |
|---|--:|--:|--:|
| p50 / p99, ms | 566 / 4,878 | 54 / 74; 57 / 78 | 28 / 40 to 43 |
| Until it has run, mean ms | Over 900 | 22 to 23 | 16 to 17 |
| The log, mean / p99 | 184 / 471 at best | 32 to 34 / 45 to 47 | 12 to 13 / 18 to 20 |
| µs a commit | 132 | 130 to 136 | 68 to 75 |
| ... at hubs; at members | 50; 73 | 48 to 51; 73 to 77 | 38 to 42; 29 to 32 |
| A hub is on a core; waits for one, % | 63 to 65; 21 | 60 to 63; 13 to 15 | 47 to 52; 15 to 16 |
| The disk is busy, % | 94 to 98 | 51 to 52 | 36 to 43 |
| Writes a second | 42,000 | 11,000 | 9,000 to 11,000 |
| MB a second | 564 | 670 while the logs grow, and then 370 | 368 to 378 |
| Idle cores, % | 37 | 36 to 39 | 65 to 68 |

The bottleneck has moved to the hubs' processor time.

## In turn with the baseline
Release builds of b3ee2c13 and ceb36e66, and the floor, in three rounds on one such machine ([data](../results/main-job.csv)). All fifteen runs verified.
For lack of time, b3ee2c13 ran only the flat job, and **its first run was short,** of 12 s after 4. That one wrote 819 MB/s, which the disk allows only in a burst, so it does not stand in for a whole run.

| | Flat: b3ee2c13 | ceb36e66 | The floor | Peak: ceb36e66 | The floor |
|---|--:|--:|--:|--:|--:|
| p50, ms | 124; 7,704; 1,537 | 62; 54; 53 | 28 | 65; 57; 7,641 | 30; 28; 29 |
| p99 | **211; none; 5,680** | **315; 80; 74** | 42; 41; 42 | **none; 181; none** | 62; 49; 52 |
| The median second's p99 | 178; none; 2,333 | 83; 74; 73 | 42; 41; 42 | 144; 146; none | 53; 47; 51 |
| Given up, % | 0; 20; 0 | 0 | 0 | 1.1; 0; 29 | 0 |
| The log's mean, ms | 101; 419; 365 | 45; 32; 31 | 13 | 95; 31; 91 | 13 to 14 |
| µs a commit | 136; 182; 145 | 139; 130; 128 | 73 to 75 | 154; 155; 204 | 95 to 101 |
| Writes a second, in thousands | 63; 32; 38 | 11 | 11 to 12 | 12; 12; 9.9 | 11 |
| MB a second | 819; 449; 561 | 401 to 402 | 378 to 379 | 447; 399; 277 | 378 to 379 |
| Stolen, % | 0.1; 9.9; 0.2 | 3.2; 1.0; 0.1 | 0.1 to 0.2 | 0; 0; 11 | 1.7; 0.3; 0.6 |

- **The flat job now holds its rate.** The third round is the only pair of whole runs on a quiet host: 5,680 ms against 74. That is 1.8 times the floor, so the aim of 1.25 times is still missed.
- **Its first run had two bad spells,** within seconds 5 to 20 and 35 to 45, with a second's p99 of up to 522 ms. The host took 3.2% of that run. We did not keep when, so it is only a likely cause.
- **The peak is still at its edge.** Its one good run has 3.7 times the floor's p99. In the first, no second's p99 was over 193 ms until second 40, and then transactions were given up, with nothing stolen.
  Its log was slower and wrote more than in the good run. We did not find whether that was cause or effect. The third lost 11% to the host, and was behind throughout.
