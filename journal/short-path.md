# The short path: what a member's commit costs, and the layout of its code

**Decision.**
- A transaction and its run each keep their rare state behind one pointer (`member/rare.rs`). A declared first run that meets no trouble passes one test at each step.
- The driver's rare cases are out of line, and sockets are read and written without the C library's wrappers.
- The release build of `harbor` has its busy functions side by side (`crates/cli/hot.ld`, from `scripts/order-code.py`).

Together they save a member **7% of its processor time**. The aim was 100 µs a commit for all roles, from 132. Members have about 73 of those, so this gives some 5, and **misses the aim**.

## The problem
Outside the kernel a member took 51 to 70 µs for a flat commit, and [the floor's](where-the-time-goes.md) takes 7. It wakes once a tick for two transactions, and its core has forgotten it by then.

## How we measured
The machine has no hardware counters, and its Valgrind 3.19 crashes in `rustix`'s search for the vDSO. So we have **no counts of instructions or misses**, only samples of the clock.
Other work kept its load at 60 to 140 on 32 cores. One build's cost went from 76 to 186 µs with that load and with the backlog, so only builds **within one run** can be compared.

Each run is `shift-change` on 50 or 100 nodes at the main job's rate for a node, with cells of 50, a tick of 7.5 ms and data in memory. Each node started one of the rival builds, by its id.
We read the processor time of plain members for 5 to 7 s, and left out the top and bottom eighth. These members wrote their own logs, so the kernel has more of them than in the main job.

**A trap:** a binary that the linker had just written ran about 4% slower than a copy of a like one, even in code that had not changed. We did not find out why. Copy all rivals in the same way, and rotate their order.

## Where the time goes
Before the changes, in a run with no backlog. In all it was 137 µs a commit.

| Part | µs | | Part | µs |
|---|--:|---|---|--:|
| The kernel | 49 | | `node.rs`, and drops of the core's types | 5.6 |
| `runtime/` | 17 | | `net/` | 5.5 |
| `member/` and admission | 9.7 | | The allocator | 5.2 |
| The standard library's collections and closures | 7.9 | | Copying and comparing | 3.9 |
| **The benchmark's own client** | **6.8** | | The clock | 3.5 |
| The library's `Tx` | 6.4 | | `link/` | 2.5 |
| Encoding and checksums | 5.9 | | The C library's wrappers | 1.8 |
| The log | 5.8 | | Views | 1.1 |

So the client is 8% of what lies outside the kernel, without its allocations. We left it alone.

**The profile is flat.** The hundred dearest instructions are a quarter of that time, and the rest is spread over 3,000 cache lines of code, on nearly 400 pages.
The 223 functions that matter have 850 KB, of which about 160 KB run.

## What each change gains
µs a commit at plain members. Each column is one run, with about ten members for each build, and a standard error of 1 to 2.5. All builds have the fat link, and each has the changes above it.

| | 1 | 2 | 3 | 4 | Mean | Its own gain |
|---|--:|--:|--:|--:|--:|--:|
| Before | 112.8 | 132.4 | 128.9 | 131.5 | 126.4 | |
| Rare state behind a pointer | 110.3 | 129.4 | 125.7 | 132.1 | 124.4 | 1.6%, near the noise |
| The driver's rare cases, the wrappers, and no beat of a pulse that nobody has | 110.5 | 125.0 | 125.7 | 124.3 | 121.4 | 2.4% |
| Busy functions side by side | 107.9 | 119.3 | 120.4 | 120.4 | 117.0 | 3.6% |

- **Rare state** is worth having for the reader, and hardly for speed. In one run with a backlog, `member/` and admission went from 11.3 to 9.5 µs, and the whole did not move. That build also tests a deadline first in the periodic check.
  Of 300 seeds, 280 kept their fingerprints. The other 20 have collections, whose code had changed between the two builds. With that code the same, their reports agree to the count.
- **The wrappers** are 1.1 µs of the second row, by the profile. The clock still goes through the C library, since the tests of leaping clocks work there.
- **The layout** took the pages with samples from 382 to 303, and saved 5% in two further runs. In one run with a backlog, and a list from a worse profile, it saved nothing. A member that is seldom asleep has no use for it.

## With stores
A later build, whose members write no log of their own. One took 89 µs, of which 24 were the kernel's and 6.5 the client's. The cluster had 0.5 wake-ups a commit, which is **one for each tick**.

| µs a commit | Not ordered | With a list from before the stores | With today's list |
|---|--:|--:|--:|
| The first run | 92.8 | 88.5 | |
| The second | 82.9 | 76.0 | 77.4 |
| One with a backlog of seconds | 86.1 | 86.6 | 83.5 |

So a list may be somewhat old. **A backlog has a cost of its own:** in a run that collapsed, the periodic check (`member/patience.rs`) and admission's counts were 7 to 8 µs of 50. The check walked all open transactions several times, [and no longer does](backlogs.md).

## The list of busy functions
It names functions without their hashes, so it outlasts edits, and a name that is gone does no harm. Plain members' functions come first, and then role holders'. Those of the Redis protocol follow. We measured neither's gain.
It leaves out the benchmark's client, and generic functions whose instances together have over 64 KiB. It changes no alignment, so [addresses are as random as before](bugs/1212-weak-address-randomization.md).

A library cannot give its users' linker a script. So **a program that embeds Harbor gains nothing from this**, unless it passes `-T hot.ld` itself.

## What lost
| Trial | µs a commit | |
|---|---|---|
| Exact symbols in lld's ordering file | 186 → 174, where the script has 177; 228 pages | Its hashes change with each build, and only lld reads it |
| [Prefetching the ordered code](../experiments/short-path/prefetch-code.c) at each wake-up: 120 KB; 400 KB; a line of each page | 101.4 → 103.8; 105.1; 101.8 | Worse |
| No address randomization, as a bound | 73.0 → 66.4; with the thin link and ordered code, 107.7 → 101.8 | Branches that processes cannot share cost 5 to 9%. The defence stays |

## Wrong guesses
- **That the path is dear because rare cases have grown into it.** All of `member/` is a ninth of the time outside the kernel, and `proceed` was 1 µs.
- **That the code's lines were the cost.** Fetching them ahead gained nothing, and putting them on fewer pages did.

## What is left
No place has more than 2 µs. A member pays for waking cold, so **the lever is the number of wake-ups for a commit**: the tick, and the size of a member's share of the load.
Not tried: a build guided by a profile, which would order blocks and not just functions. It would need a profile in the repository, for each compiler.
