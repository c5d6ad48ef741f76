# One wake-up of a member, counted

**Finding.** A plain member's commit is about 30,000 instructions, which would take 11 µs if they were warm. The rest of its 75 µs is the kernel, and first touches of code and data.
We removed what had nothing to do, and it saved **6%, and then 4% more**. The aim was 50 µs, and we **missed it**.

## How we counted
[`step.c`](../experiments/short-path/step.c) single-steps one wake-up of a running node, with its other threads stopped and a clock that counts instructions. [`steps.py`](../experiments/short-path/steps.py) prints the calls, or each function's instructions, cache lines and pages.
That is exact whatever the load. But a traced node is slowed before the step that counts, so its wake-up has more transactions than usual. Lines are comparable; instructions only for each transaction.

We then fitted the samples of a real run (`shift-change`, 600 processes) to those counts, instruction by instruction, by least squares. All builds here have the thin link.

| Of 77.6 µs a commit | In a wake-up | µs a commit |
|---|--:|--:|
| The kernel: one wait, one read, one write, and two settings of the alarm | | 18 |
| The C library and the clock | | 6 |
| Instructions, the first time that each runs | 16,000, on 1,750 lines and 180 pages | 19 |
| Instructions, each time | | 11 |
| The first touch of a page of the heap or a stack | 80 | 6.5 |
| The same of the program's own tables and statics | 30 | 4.3 |
| Further lines of data | 600 | 7.3 |
| Atomic operations | | 1.6 |

The fit explains 50 of the 53 µs that lie in our code. A first touch of a page may be dear because it is that of a new block, so the table does not say how much is the page tables'.

## What had nothing to do
| | Was | Is |
|---|---|---|
| A bucket | Parsed six times in a run: for expiries, the read, the write, twice for the memory limit, and for collections | One short test says that it is plain, and the searches are left out |
| A new bucket | Four appends, two of them through postcard | Written in place on the stack |
| Runs that wait to start, and timers | Trees | Queues |
| The pulse | Nine atomic operations in a wake-up | A beat with no news is left out for 50 ms |
| A transaction that is granted or answered | Its driver's part, its body and its callback each missed the cache in turn | They are fetched ahead, together |
| The benchmark's client | Copied its transaction for each run, and took two multiplications and three shifts for each word of a value | Borrows it, and takes one of each. It still checks every word |
| The hub's ping for an epoch | Ended [the lull](member-path.md), so the views and the log were ticked in every wake-up | Is only answered |

## What each gains
µs a commit at plain members, without the top and bottom eighth, in `shift-change` on 600 processes with data in memory, for 4 or 5 s. All runs verified.

| | Before | After | How |
|---|--:|--:|---|
| The first six rows, and [the periodic check](backlogs.md) | 77.4; 77.4 | 72.2; 73.0 | Four runs in turn |
| The ping | 75.3 | 72.3 | Half the members of one run each. Its hubs closed an epoch in each tick, and the cluster had 0.74 wake-ups a commit, not 0.65 |

The first six were built together, and we did not measure them apart. By the old profile, the two rows on buckets were about 3 µs and the trees about 1.

## Wrong guesses
- **That a wake-up does much that is idle.** It makes no needless system call, wakes no other thread, and polls once. A commit has one switch of stacks each way, and each message is encoded once.
- **That a build without link-time optimization could stand in.** It runs half as many instructions again, mostly in calls that are inlined in the real one.

## What is left
The floor's member runs a small part of this code, and that is the difference. No function has more than 3 µs. So the levers are fewer wake-ups for a commit, or a layout of blocks by a profile.
The alarm's two settings take 2 to 4 µs, and keep [a promise](bugs/470-slow-body-holds-a-ticking-member.md).
