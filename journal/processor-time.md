# Processor time: a member pays for cold wake-ups, and not for copies

**Decision.** The allocator's stacks of freed blocks are linked through the blocks, and serve sizes up to 1 KiB. That saves members 1 to 3%, and hubs nothing that we could see. Prefetching stays.
We changed nothing else: removing copies gained nothing that we could measure, and what did gain costs a defence, or minutes of every build.

## The problem
A hot object's headroom follows processor time, and a profile had put a quarter of a member's time down to encoding, copying and allocating. We hoped to win back 15 to 20%.
One noisy run also said that stacks for bodies, the envelope, link credits, admission and deadlines had together made a commit a fifth dearer than at 07b6fc3.

## How we measured
All figures are from a 32-core Xeon virtual machine, heavily loaded by other work, which has no hardware counters. All but the last table predate the log by origin.
One run's cost drifts from 120 to 160 µs a commit, so rivals ran **at the same time, on the same cores**, with the same seed. Two equal clusters then differed by 0.2% in one pair, but some pairs below are plainly off by several percent.

*The cell* is `shift-change` cut down to 25 nodes, 208,000 objects and 6,250 transactions a second, for 8 s:
`--cell-size 25 --link-interval-us 2360 --epoch-interval-us 15400 --no-delay`, on 3 to 12 cores. *Nine nodes* is `small` with 2 million objects, at 40,000 a second, which is enough to build queues.

## What the correctness work cost
| µs a commit, 07b6fc3 → e80c811 | Pair 1 | 2 | 3 |
|---|--:|--:|--:|
| The cell | 117.6 → 125.0 | 120.9 → 127.4 | |
| Its 22 plain members | 71.8 → 78.2 | 74.9 → 79.9 | |
| Its hub | 34.6 → 35.0 | 35.1 → 35.7 | |
| Nine nodes | 49.8 → 50.1 | 55.6 → 58.2 | 54.7 → 54.6 |

So it was 6%, nearly all on members, and spread over dozens of functions. A member's system calls are the same to within 2%: for each commit about 1.6 waits, 1.4 sends, 1.2 receives, and 3 to set or cancel the alarm.

Pipelined `SET` on one node got cheaper (`redis-benchmark -t set -P 16 -c 50`, side by side). The new code was the quicker in seven pairs of seven. The rates, 82,000 to 113,000 a second, are those of the crowded machine.

| µs of the node's time for a `SET` | One key | 100,000 keys | A million |
|---|--:|--:|--:|
| 07b6fc3 | 4.2 to 4.3 | 6.5 to 6.6 | 7.0 to 7.2 |
| e80c811 | 2.6 to 2.8 | 5.1 to 5.5 | 5.6 to 5.9 |

## Where a member's time goes
A third is in the kernel. Copying is 6%, allocating 6%, the benchmark's own code about 7%, the clock 3%, the alarm 2% and page faults 1%. No other function has more than 2.3%.
A member wakes about twice for each commit, and runs through some 210 functions on 230 pages of code. Two dozen other processes have had its core since, so the caches and the branch predictor have forgotten it.

## What we tried
| Change | Members' time, pair by pair | |
|---|---|---|
| **Stacks linked through their blocks, for sizes up to 1 KiB, not 384 bytes** | −4, −2, −4, −2, 0, −7%; and −4, 0, −6, −1% in one program with a switch, and no address randomization | Kept. Nine nodes: +1, +2, −2%. It needs no lists beside the blocks |
| The same, on 60 nodes in three cells | −1, 0, 0%; with the switch, −1, 0, −2, −2, −2, −3% | Hubs: +1, +1, +3%; and −2, +1, +1, −1, −7, −2% |
| Only the larger sizes, with the lists as they were | −1, +1, −3, +4% | |
| Prefetching the next free block | The same mean as without, to 0.5 µs, in either design | |
| Together: boxing submissions and control messages, ids encoded whole and not byte by byte, a clock reading less, a plainer draw of objects | −2, −1, +9%; then −1, 0, 0, −2, +1, +2% | Dropped |
| Copying without AVX-512 | 0, +1% | |
| Optimizing the whole program at once (`lto = "fat"`). Most calls are otherwise indirect, through a table | −5, −5, 0, −3% | Not the default: its last step took 7 minutes, against 2. `CARGO_PROFILE_RELEASE_LTO=fat` turns it on |
| Loading the program at a multiple of 2 MiB, so that its processes share more of the branch predictor | −7, −9% | Not done: see below |
| The same, with huge pages for its code | No better, and 3 to 5 MB more for each node | |
| No address randomization at all | −13, −17% | Not done |

Sharing the predictor helps only where many nodes share a core, as in our benchmarks. Aligning takes one static with `#[repr(align(0x20_0000))]`, but also 9 of the 28 random bits of the program's address,
and a host with one node would get nothing for them. [As before](haste.md), we left the defence whole.

## Prefetching stays
| µs a commit, with → without | Root | Hubs |
|---|---|---|
| 60 nodes in three cells, 2 million objects | 7.1 → 7.9, 7.5 → 8.5, 7.3 → 8.4 | 42.2 → 43.5, 46.3 → 47.6, 46.9 → 49.9 |
| Nine nodes, where the root is a hub too | 6.9 → 7.7, 6.5 → 7.7 | 43.6 → 45.6, 41.8 → 45.1 |

We switched it as a whole, so a single prefetch that does not pay may remain.

## Wrong guesses
We took the profile's `memmove` and `malloc` for work that could be deleted. They seem to be just where a cold process first touches its memory: whatever touches it next pays instead.
After the allocator's change its own share of the profile doubled, while the whole fell. What is left to gain is in **fewer wake-ups**, and not in cheaper ones.

The intervals show that. With the log by origin, a tick of 7.1 ms and nothing held back inside the cell, a commit takes over four wake-ups. One pair for each row, on 4 cores:

| That → | µs a commit | Wake-ups a commit | p50, ms |
|---|--:|--:|--:|
| A tick of 15.4 ms | 226 → 196 | 4.1 → 3.6 | 8.3 → 13.9 |
| `--slack-us 3000` | 223 → 185 | 4.2 → 3.1 | 7.8 → 10.0 |
| `--link-interval-us 2360` | 210 → 163 | 4.1 → 2.6 | 8.4 → 11.1 |
| e80c811, with both longer intervals | 214 → 135 | 4.7 → 2.3 | 7.0 → 15.8 |
