# A member's usual cache lines, and pipes without bells

**Decision.**
- As it wakes, a ticking member prefetches a list of its *usual lines*: the cache lines that it touches every time (`runtime/warming.rs`, `UsualLines`). `harbor node` adds the allocator's next blocks.
- A busy hub looks at all its [pipes](pipes.md) whenever it wakes, so nobody rings for a packet that can wait for its next look. Frames in a pipe have no checksums.
- The keeper of a rack of ten or more has a role holder's [memory and priority](process-profile.md).
- After a backlog, a member's blocks go back to its [dense page](runtime-path.md).

Their separate gains add up to about 11 µs a commit. **We did not time the finished build against the old one.** The aims were 100 µs flat and 125 at the peak, and **both are missed**.

## The problem
These are µs a commit in `shift-change` at 331f7e90, beside [the floor's](floor.md), from one profile of each on the disk. Harbor had the thin link and a million objects.

| | Harbor | The floor |
|---|--:|--:|
| **Plain members** | 65 | 32 |
| ... outside the kernel | 51 | 12 |
| ... going to sleep and waking | 5.4 | 7.6 |
| ... packets | 1.5 | 11.4 |
| ... the alarm | 2.8 | |
| **Hubs** | 49 | 40 |
| ... outside the kernel | 32 | 12.5 |
| ... packets, with the wake-ups that they cause | 11.7 | 23.7 |
| ... the disk | 4.3 | 3.4 |
| Keepers that are no hubs; standbys and the leader; the root | 8.8; 4.9; 3.8 | 0; 0; 1 |

So in the kernel Harbor is already cheaper than the floor. A wake-up of a member has about 25,000 instructions, which would take under 10 µs if they were warm, and it takes 70.
We sorted a release build's 43 µs by the instruction before each sample: a load had 18, a function's first instructions 5.5, the stack 4, and atomic operations 3.8. The dearest 400 instructions had two thirds.
So it waits for memory, about 200 times in a wake-up, and one miss after another.

## How we measured
All runs had 600 processes on a 32-core EPYC virtual machine, a million objects, and data in memory unless a row says otherwise. All verified. The host's speed moves a run by 5 µs from second to second.
So each change had a switch, which was drawn afresh for each member every second, or for each cell twice a second. We fitted the processor times by least squares, with a term for each process and each moment.
[The patch](../experiments/usual-lines/trials.patch) has the switches. That build had the thin link.

## What a perfect list would gain
[`oracle.c`](../experiments/usual-lines/oracle.c) single-steps three wake-ups inside a running member, and from then on prefetches the lines that two of them touched. Thirty members of a release build had it.

| It prefetches | µs a commit, against no list |
|---|--:|
| The dense page's lines | −2.6 |
| ... and all other data: stacks, constants, rings | −4.6 |
| ... and a line of each page of code; of each eighth page | −5.5; −6.0 |

Each is one reading of 1.25 s, good to about 0.7. Stepping makes the watchdog take over, so some of the lines were those of another thread's stack, and this is no upper bound.

## Each change
| The list has | µs a commit, ± 0.06 | |
|---|--:|---|
| The member's state in the core | −1.17 | |
| The driver, without its node | −0.89 | |
| A line of each eighth page of the busy code, for its page tables | −0.80 | |
| The C library's clock and copying, and the kernel's clock | −0.77 | The trial also guessed at a line of the loader's |
| The first free block of each size | −0.77 | |
| The link to the hub: its connection, rings and buffers | −0.65 | |
| What the driver points to: the inbox, timers, workers and effects | −0.64 | |
| The outbox, the links, and the node's own fields | −0.50 | |
| The first KiB of the next run's stack | −0.30 | |
| The core's buffer for the hub | −0.29 | |
| 3 KiB of the thread's stack; 4 KiB more of the run's | −0.17; −0.09 | Dropped |

The list takes about 2 µs to issue, which those figures include. [Earlier trials](runtime-path.md) had gained nothing from the whole driver, much of which is never touched, and about 1 µs from each other part, which was near their noise.

| Switched by cell; ± 0.1 | Members | A hub's process | Its loop |
|---|--:|--:|--:|
| No bell, flat | −1.43 | −0.11 | −0.12 |
| ... at the peak | −1.70 | −0.58 | −0.71 |
| No checksum in a pipe, flat | −0.66 | −0.83 | −0.17 |
| ... at the peak | −0.66 | −0.45 | +0.11 |

A hub that listens for hot turns now takes other packets at its next wake-up, which is a look away at most. One that naps always did.
A packet must still wake it if it has an urgent message for the hub, or any for the directory or a member. So a hot turn's report rings, and the log's messages do not.

**Keepers.** Half the cells of two runs had the profile. Twelve keepers took 8.2 µs a commit with it and 9.3 without on the disk, and 5.6 and 6.1 in memory. A plain member gives freed pages back at once, so it had faulted in each pack afresh. We did not time the priority.
At first every keeper had it. But 60 nodes in 24 racks then had a median of 56 MB, since most were keepers or role holders.

**After a backlog.** The oracle's members showed this by accident. In their first trace 26 of 30 touched no line of mimalloc's heap, and after that pause most touched 60 to 300 in each wake-up.
They then took 4 µs more than their neighbours for good, though a little of that may be the oracle's own. Blocks that had spilled out of the dense page stayed on the stacks of free blocks, and went round for ever.
So a peak that had once fallen behind was dearer from then on.

**The list of busy functions** (`hot.ld`) was made anew from a flat run of 331f7e90, with the old list's other names after it. By that profile it can gain 1 µs at most, and we did not time it.

## What lost
One run, with 1.6 s for each row, in this order.

| Cores | Hubs | Members | All |
|---|--:|--:|--:|
| As it is | 44.3 | 61.5 | 121 |
| Each member has one of the 32 | 43.8 | 62.2 | 121 |
| Neighbours share one of 18, and role holders have the rest | 42.2 | 58.0 | 115 |
| Members move among 15 | 43.8 | 61.2 | 120 |
| Members under `SCHED_BATCH` | 44.0 | 63.6 | 122 |
| A cell's members share one | 45.6 | 71.4 | 133 |
| As it is | 45.7 | 66.8 | 128 |

The best row would need [the whole machine](own-cores.md), and is no further from the first than the last is.

## Not built
- **An alarm that is set once, for the next tick.** It would save under 1 µs, and wake the watchdog whenever a tick is late, which is when the machine is full.
- **Members that wake by their own timers.** A hub would save the 9 µs of its bells. But most of that would only move to timer interrupts, which are charged to nobody, and each tick would wait for the hub's worst jitter.
- **Fewer writes to the disk.** 24 stores each write a pack and a mark in a tick of 6 ms, and flush each. That is 16,000 requests a second before the members' bookmarks and the zeros, so 15,000 needs fewer epochs or fewer stores.

## Wrong guesses
- **That members are cold because they change cores.** Their data is gone after a tick wherever they ran.
- **That waking a member is dear because its core is idle.** With a cell on one busy core, the hubs paid as much.
- **That listening hubs would gain 3 µs without bells.** Most of their wake-ups are for hot turns, and for their own timers.

## The guard
`crates/sim/tests/costs.rs` bounds the packets of a commit that cannot wait for a look. Nothing guards the list: a part that is left out only gains nothing.

## What is left
A member's wake-up still begins with 3 µs of page tables, before it can prefetch anything. The benchmark's client has 6 µs, and we left it alone. No line of a hub has over 0.6.
The largest lever is still [a build guided by a profile](hub-loop.md#a-build-guided-by-a-profile).
