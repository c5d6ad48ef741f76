# The hub's event loop

**Decision.** A busy role holder has a second thread write its packets (`net/sender.rs`). A hub issues its prefetches in bursts (`types/prefetch.rs`). [Pipes](pipes.md) came with these.
Two changes to the order of a hub's work are only [a patch](../experiments/hub-loop/at-once.patch), since [a test fails with them](#a-test-that-is-near-its-limit): it finishes turns right after the messages that allow it, and applies an epoch one poll late.
**The runs below that have pipes or the thread had the first, and most had both.**

The aim was to halve the loop's time for a commit. **We missed that.** With steady hubs the thread and the pipes took it from 49.5 µs to 38.9, and the core's changes had saved about 4 before, of which up to 1.7 are in that patch.
What is left is spread thinly. The peak has only the one pair of runs below.

## The problem
A hub's one thread was on a core for two thirds of each tick, so [every hop through it waited](log-path.md#where-an-epochs-time-goes). These are µs a commit at 682c3d09, over all 12 hubs.

| | Flat | Flat, with a backlog | Peak, with a backlog |
|---|--:|--:|--:|
| Writing to sockets | 9.4 | 7.0 | 8.2 |
| ... of which waking the receiver | 5.7 | 3.5 | |
| Reading them, and `epoll` | 4.5 | 3.2 | 3.9 |
| Frames, checksums and injected delay | 2.4 | 1.7 | 2.0 |
| Decoding and prefetching | 4.9 | 5.3 | 4.8 |
| Handling the hub's messages | 4.8 | 3.9 | 3.8 |
| Moving queues and turns along | 6.4 | 11.4 | 12.5 |
| Closing, coding, packs and the standby | 4.0 | 4.0 | 3.0 |
| Applying, as a home | 3.1 | 2.4 | 2.1 |
| The whole loop | 45.7 | 43.7 | 46.4 |

The runs with a backlog committed fewer, the flat one about 105,000 a second, and are counted by the 150,000 that were offered. Admission was 3.6 and 5.4 µs of them.

## How we measured
All runs are on 600 processes and a 32-core EPYC virtual machine, for 4 to 10 s after 2, with one or two million objects and the data in memory. Those with a backlog had five million, on the disk. All verified.
Unless a table says otherwise, builds have **no link-time optimization**, which makes a hub a seventh dearer than in a release. Equal runs differ by a tenth.
So within one run all hubs took each trial for 60 ms in turn, and we sorted `perf`'s samples by their time. Differences under 0.3 µs are noise. [The patch](../experiments/hub-loop/trials.patch) has the first run's switches.

## Each change
| Each has those above it | The loop, outside the kernel | Its own gain | |
|---|--:|--:|---|
| **The first run** | 33.5 | | |
| Turns are cleared and finished at once, and ready ones are prefetched eight at a time | 31.8 | 1.7 | Only the prefetching is kept |
| A link keeps its large buffer through a few short packets | 30.8 | 0.6 to 1.0 | Kept. It had grown a new one for each epoch |
| All sockets are read before any is parsed, and the core reads ahead across packets | 30.4 | 0.4 | Dropped: two new invariants for a hundredth |
| Links and sessions are prefetched for each round of events | 30.4 | 0 | Dropped |
| **The second run,** with what was kept | 32.9 | | |
| Prefetches in bursts | 31.9 | 1.0 | Kept |
| Writes are sorted by object alone, and a home merges the packs that it is sent | 31.3 | 0.5 | Kept |
| Reading 48 messages ahead, for 24 | 30.9 | Up to 0.4 | Left as it was |
| No prefetch beyond the end of each message in a link's buffer, in place of the last row | 31.2 | 0 | Dropped |

Applying late saves no time, and we did not measure what it saves the wait. It takes about half a millisecond out of the poll that acknowledges.

### Bursts
The dearest instructions of a hub were its prefetches, at 70 ns each. One for a page that the processor has forgotten holds up all that follows while two sets of page tables are read, and the next prefetch was a whole message away.
This is a loop over random places in a GiB of huge pages, with 100 ns of other work for each:

| Prefetching | None | Eight steps ahead, one in each step | In bursts of 4 | 8 | 16 | 32 |
|---|--:|--:|--:|--:|--:|--:|
| ns for the place | 244 | 64 | 58 | 29 | 18 | 16 |

### The sending thread
| One run each | The loop | The thread | All roles | p50 / p99, ms |
|---|--:|--:|--:|--:|
| Flat, with all members served at one step | 40.6; 44.1 | | 149; 161 | 52 / 74; 73 / 110 |
| ... with the thread | 35.2; 37.5 | 10.4; 11.1 | 159; 167 | 55 / 78; 60 / 84 |
| Peak | 44.0 | | 170 | 1,562 / 7,749 |
| ... with the thread | 42.2 | 9.3 | 172 | 144 / 4,782 |
| Flat, with [steady hubs](steady-hubs.md) and pipes | 45.3 | | 160 | 41 / 58 |
| ... with the thread, **for six writes or more** | 38.9 | 10.5 | 163 | 39 / 53 |
| ... for three or more † | 38.8 | 11.0 | 167 | 43 / 65 |

† That run also woke once more at each look, so that no packet's injected delay would last until the next. By itself that gained nothing: 40 / 58, with or without the thread.

So the thread **moves 5 to 7 µs off the flat loop, and adds 3 or more to the machine.** It does not show in the flat job's wait. We kept it for the headroom: where cores are to spare, the loop is what limits the rate.
The core knows nothing of it. A connection with TLS is still written by the loop, since its session serves both directions.

Six later runs had everything, and the packed table, but other work disturbed the machine. They are in the order run, by columns.

| | The loop | p50 / p99, ms |
|---|--:|--:|
| Neither pipes nor the thread | Behind; behind | 1,941 / 2,867; 426 / 1,193 |
| Both | 32.1; 34.1 | 53 / 185; 48 / 76 |
| Only pipes | Behind; 40.8 | 1,441 / 2,180; 46 / 71 |

### A test that is near its limit
`on_harsh_hosts_the_window_does_not_cap_the_rate` wants a share of 0.85 from one seed, and failed with 0.75 once the hub's steps came in another order. So we ran twelve seeds.
They had 0.75 to 1.00, with a mean of 0.89. A build without these changes had 0.72 to 1.03, with a mean of 0.88. Each had four or five under the limit, so any change may fail that test.
On a later build the same seeds had 0.78 to 0.91 with these changes, a mean of 0.84, and we had no time to run them without. So we left the test alone, and kept only what changes no order of events.

## A build guided by a profile
Three builds of 682c3d09 ran in one cluster, four cells each, and then changed cells. The profile was of the flat job itself at 0.6 of its rate, with no counts of values, so this is about the most that it can give.

| µs a commit, in two runs | Hubs | Members |
|---|--:|--:|
| No link-time optimization, one run | 48.3 | 83.2 |
| The release build, with `hot.ld` | 41.9; 39.1 | 66.0; 66.2 |
| ... and the profile | 38.5; 35.1 | 58.1; 55.2 |

That is 9% at hubs and 14% at members, or about 13 µs in all.

**We did not take it.** Cargo cannot give one package a profile, so a plain build would need a wrapper around the compiler. The profile names functions by hashes that change with the compiler and with each dependency.
And what a profile has not seen is compiled as cold, so it must be trained on Redis, Python and recovery too. The two builds take 25 minutes each on a busy machine. It is the largest lever that is left, for whoever publishes binaries:

```sh
RUSTFLAGS="-Cprofile-generate=DIR -Cllvm-args=-runtime-counter-relocation" cargo build --release --target x86_64-unknown-linux-gnu
LLVM_PROFILE_FILE=DIR/%c%p.profraw harbor bench ...    # %c, since nodes are killed
llvm-profdata merge --sparse -o harbor.profdata DIR/*.profraw
RUSTFLAGS="-Cprofile-use=$PWD/harbor.profdata" cargo build --release --target x86_64-unknown-linux-gnu
```

Such files lack their counts of values, and `llvm-profdata` 22 calls them truncated. We appended empty ones.

## Not built
- **Coding, or the home's table, on the second thread.** Coding is on a commit's path, and each hand-over waits for a core. The table is read by fetches, scans and checkpoints in most polls.
- **Reading on that thread.** It would wake for each packet, at the sender's cost.
- **Values with no allocation of their own.** Their blocks and counts are about 2 µs.

## Wrong guesses
- **That a hub is cold because it changes cores.** With [a core of its own](own-cores.md) it computed for 29.3 µs in place of 30.8. What it touched a millisecond ago is gone from the cache even there.
- **That the kernel's code and ours drive each other out,** so that each should do many packets in a row. The kernel's time did not move.
- **That half of the hub's own time was in a few misses.** No line has over 0.6 µs now.
