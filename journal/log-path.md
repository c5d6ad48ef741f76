# The log's path, with stores

**Decision.** A keeper uses its segments again unless room is really short, and they have uneven lengths. A log in stores is a third shorter. A hub begins its pack before it sends its packets, and tells its quota at once.
Epochs stay two ticks apart, and new segments are still zeroed. The flat job's p99 went from 871 ms to 74 and 78. **That is 1.8 to 1.9 times the floor's, so the aim of 1.8 is not shown.**

Runs are of `shift-change` on 600 processes and 32 cores, with the thin link and four code units. **Each row is one run,** and all in the tables verified. Equal short runs had a p99 of 77 and 81, so smaller differences are noise.
The floor's figures are from [another host](where-the-time-goes.md). [`trials.patch`](../experiments/log-path/trials.patch) has the switches, the traces and a script that reads them. Waits are in ms.

## The problem
The first build with [stores](stores.md) had a p99 of 95 to 109 for twelve seconds, and then of up to 984. It wrote 600 MB/s for as long as it ran, and a pack's write took 114 ms at p99.

- **The zeros never ended.** A keeper removed all its free segments but one whenever any member reported a shortage. But a ration counts as one, and 600 members on a disk of 80 GB have a ration. It now uses the members' own test for short room.
- **All 24 stores zeroed 8 MiB at the same moment,** since they fill at one rate. A segment's zeros took 243 ms then. With lengths drawn from 5 to 8 MiB they take 23 to 35.

| Long runs | Seconds | p50 / p99 | The log's mean | Writes a second | MB/s: growing; grown | Growth ends at second | Stolen |
|---|--:|--:|--:|--:|--:|--:|--:|
| As it was | 6 + 24 | 148 / 871 | 196 | 9,800 | 610; never | | 0.2% |
| The next table's third row, with paced zeros and a shorter log | 10 + 30 | 60 / 272 | 50 | 22,000 | 740; never | | 0.1% |
| Both mended, and an epoch in each tick | 10 + 36 | 86 / 426 | 59 | 19,000 | 690; 390 | 12 | 4.7% |
| ... a budget of three times the tables, and a quarter of the follows | 10 + 36 | 58 / 83 | 33 | 19,000 | 690; 415 | 7 | 0.3% |
| ... 2.4 times, and an epoch in every other tick | 10 + 36 | 57 / 83 | 34 | 10,000 | 685; 385 | 5 | 1.5% |

The two mends were not timed apart. The budget had allowed each member two spare segments, which members in a store do not have. We took those away, and kept the factor of three: a smaller one would only fit the warm-up of this benchmark.
So **the limit of 400 MB/s is missed while the logs grow.**

## Whole runs
60 s after 10, at d14b5085, on a third host, in the order run. None gave anything up.

| | p50 / p99 | The worst second's p99 | The log's mean / p99 | µs a commit | Writes a second | MB/s: the run; its first 5 s; grown | Stolen |
|---|--:|--:|--:|--:|--:|--:|--:|
| **As it is** | 54 / 74 | 79 | 32 / 45 | 130 | 11,000 | 401; 670; 370 | 0.1% |
| A tick of 6.4 | 56 / 137 | 212 | 35 / 85 | 150 | 13,000 | 411; 677; 380 | 0.9% |
| **As it is** | 57 / 78 | 86 | 34 / 47 | 136 | 11,000 | 401; 672; 370 | 0.2% |

## Each change
Short runs, of 8 s after 3, which write no zeros (`T_ZERO=2`, below). The first host:

| | p50 / p99 | The log's mean | µs a commit |
|---|--:|--:|--:|
| An epoch in each tick | 63 / 98 | 38 | 144 |
| ... members need not be heard. **Breaks a promise,** and only for timing | 52 / 80 | 29 | 139 |
| An epoch in each tick, **the quota told at once, and the pack begun first** | 58 / 87 | 34 | 144 |
| ... unheard, and hubs look eight times a tick | 57 / 86 | 32 | 151 |
| ... unheard, and hubs never nap | 52 / 78 | 29 | 150 |
| ... unheard, and an eighth of the follows | 49 / 73 | 27 | 141 |
| ... unheard, and a tick of 6 ms | 52 / 77 | 30 | 159 |

The second host. All have the third row's changes, keep every rule, and read a store past the page cache.

| | p50 / p99 | The log's mean | µs a commit | Writes a second | Stolen |
|---|--:|--:|--:|--:|--:|
| An epoch in each tick of 7.5 ms, twice | 55 / 77; 57 / 81 | 32; 33 | 144; 148 | 24,000 | 0.3%; 0.1% |
| ... the cell's step at 5/8 of the tick | 52 / 74 | 30 | 139 | 24,000 | 0 |
| A tick of 8.8; with the step at 5/8 | 62 / 88; 59 / 83 | 36; 34 | 141; 137 | 21,000 | 1.3%; 1.2% |
| A tick of 10.4, with the step at 5/8 | 63 / 89 | 35 | 128 | 18,000 | 1.4% |
| A quarter of the follows | 61 / 118 | 38 | 148 | 22,000 | 2.2% |
| ... hubs never nap | 58 / 85 | 34 | 149 | 22,000 | 0.9% |
| ... the step at 6/8 | 53 / 74 | 29 | 139 | 23,000 | 0.1% |
| ... a tick of 12, with the step at 5/8 | 63 / 91 | 33 | 115 | 15,000 | 0 |
| ... a tick of 6.4, and an epoch in every other | 51 / 69 | 30 | 141 | 13,000 | 0.1% |

The shorter tick's gain did not hold in a whole run. The later step is the best lead, but is not in the product: it has only short runs, and none on `shift-peak`.

## Where an epoch's time goes
Median / p99 after the first hub closed it, in the last long run. The floor's whole log takes 12 to 13, where this took 34.

| Whole | The keeper begins | The hub knows it is marked | The cell's quota is told | Durable | The cell's step |
|--:|--:|--:|--:|--:|--:|
| 6.0 / 11 | 8.5 / 16 | 13.2 / 26 | 15.4 / 27 | 21.4 / 36 | 26.5 / 40 |

A record waits about 7.5 more for its epoch to close. The keeper's two writes and two syncs take 3.3 / 8.1, so **the disk is no longer the limit. The hubs are.**
A hub is on a core for two thirds of each tick, and sends only when it has done a whole step's work. So each of the four hops takes 2 to 6 ms, and an epoch misses the steps at 11.25 and 18.75.

## Doing without zeros
| Option | Verdict |
|---|---|
| Reserve the blocks, and `fsync` and `fdatasync` each pack (`T_ZERO=2`) | It writes 325 to 375 MB/s from the start, for 0.8 ms more. But it trusts `fsync` with a file's blocks, which [the rule](durable-writes.md) does not. It is the only way to the limit on bytes that we know |
| Reserve them, and sync each pack in full | A full sync took 4 to 15 ms under this load. Its one run was spoilt by the host, which stole 29% |
| Pause 4 ms after each 128 KiB of zeros | The second long run. It does not help once the host throttles |
| Take over an earlier tenure's dead files | [Built later](stores.md#what-came-later). Until then each change of view cost a log's length of zeros again |

## The guard
`crates/sim/tests/costs.rs` runs a quarter of the job's racks with its intervals, and fails if a commit takes more syncs, bytes, packets or wake-ups than a bound.
It counts much what real processes do, which take 1.43 packets and 0.64 wake-ups. Its bytes are higher, since its k is smaller.

## Wrong guesses
- **That an epoch in each tick would help, as it does the floor.** It halves the wait for the close, and costs as much again in the hubs' and the disk's time: 11 µs, and 9,000 writes a second.
- **That follows cost milliseconds.** One run said so, while they still dropped pages from the cache. With direct reads, a quarter as many showed no gain.
- **That a longer tick would let every hop make its step.** The hubs' work grows with the tick.

## Failures
On the first build, `minority` and `blackout` verified, but neither had committed again when its run ended, 7 and 14 s after the fault.
**A later `blackout` did not verify, and we lost the reason.** It had the shorter log, a quarter of the follows, and a trial of reading through the page cache. After the kill it read 1.9 GB, and then did nothing. On 48 nodes, with a trimmed log and without the last two, it did not repeat.
At d14b5085, which reads packs whole, it verified on 600 nodes with the kill at the same moment. They committed again after 10.4 s, and then had a backlog of up to 3 s. That is one run, and **does not explain the failure.** `minority` was not run again.
