# The cliff: why the flat job fell into seconds

**Decision.** A backlog must not make a request dearer for the root. It did in three ways, and three rules changed.

1. A cold turn that has met somebody is counted only on objects where others are counted. Between sites 14 ms apart or more, it is still counted on all.
2. A vertex prefetches for the messages that it has put off, when their time comes.
3. A member is slow only if it also takes six times as long as its cell's quick members usually do, or over 100 ms.

## The problem
`shift-change` on 600 processes at 7147bca1, on a quiet 32-core EPYC. One run of 10 s each, and counts are for each commit.

| | p50 / p99, ms | In the directory, ms | The root, µs | Messages put off | Parked; of those, resting |
|---|--:|--:|--:|--:|--:|
| 26 cores | 109 / 164 | 20 | 2.3 | 0.008 | none |
| The same, with `--scheduler fifo` | 104 / 152 | | 1.9 | | |
| 32 cores, with 13 core-seconds stolen | 1,091 / 1,689 | 925 | 4.7 | 1.2 to 1.3 | 0.013 to 0.021; 0.008 to 0.012 |
| 26 cores, with a link interval of 7.5 ms | 1,226 / 2,067 | 1,040 | The same | The same | The same |
| 22 cores, which are full | 1,717 / 3,036 | | 4.5 | | |
| The same, with `fifo` | 833 / 2,377 | | 1.6 | | |

Once fallen it never came back, though the machine was not full. The root had 0.71 of a core, which at 4.7 µs is just the job's rate.

## Counting spreads
A counted turn has two warm objects, each written six times a second. Whoever met it was counted on all its own. So each bred more than one other once turns stayed counted for 83 ms, or 12,500 were under way.
The hubs' windows hold 14,400, and the news of a turn's end waits in the root's backlog too.

| Share of the turns that are counted | Before | Rule 1 |
|---|--:|--:|
| The scheduler alone at full size (`scheduler/tests.rs`): calm | 0.022 | 0.022 |
| ... while the root runs at half speed, for 3 s | 0.20 | 0.010 |
| ... requests that wait, 5 s after 2 s of that | 170,000 | Under 1,000 |
| The simulator at full size, on machines that are far too slow | 0.94 | 0.04 |

That test's prices, 5 µs a request and 6 more if it is counted, are chosen to put the root near its limit. In the simulator's run both versions collapsed, to under 9,000 a second, and we did not find out why.

**The first version made `far` worse.** Where two or three writers make a queue long, it is the spreading that finds those queues. p99 in ms, simulated, on 200,000 objects for 1 s:

| Sites apart by | 12 ms | 40 | 50 | 80 |
|---|--:|--:|--:|--:|
| Before | 45 | 219 | 530 | 991 |
| Never on its other objects | | 193 | | 2,264 |
| On them once it makes a queue long | | 194 | 780 | 882 |
| **On them where three writers or fewer make one** | 45 | 228 | 504 | 917 |

We did not try a bound on all counted turns: a few hundred real queues would fill it before any was long.

## A backlog loses its prefetching
This is what the bug fixes changed, as far as we found. Since a5ddb8e7 a vertex handles 8,192 objects in a poll, or 11 ms of this job, and puts the rest off. All later messages then wait behind those.
Their objects were prefetched on arrival, a backlog too early. So one stall of the root doubled its cost, until it had caught up.

| µs a request, in three runs of `vertex/tests.rs` on a busy machine | Handled at once | Put off |
|---|---|---|
| Before | 3.3, 1.4, 1.0 | 8.3, 3.4, 2.7 |
| Rule 2 | 1.4, 1.0, 1.7 | 1.6, 1.1, 1.8 |

The simulator has no caches, and cannot show this.

## Load is taken for slowness
We printed the hubs' round trips, of 75 real processes on a few cores of a busy machine. The median was under 10 ms, with a long tail. Two reports in one packet count as two round trips, so one late wake-up is enough.

| Share of sound members that count as slow | 4 cores | 3 cores, overloaded |
|---|--:|--:|
| Over 30 ms, as it was | 3.5% | 8.2% |
| Over the median by 30 ms | 1.0% | 2.0% |
| Over 30 ms, and 3 times the quick members' median | 1.5% | 4.0% |
| **... and 6 times,** before the bound of 100 ms | 0.3% | 1.0% |

Only quick members count, or a cell of slow links would excuse itself. And a ratio changes nothing where the usual round trip is under 5 ms.

## All three
| | Before | After |
|---|--:|--:|
| 75 real processes on 2 busy cores, three pairs: p99, ms | 4,379, 803, 314 | 9,530, 227, 360 |
| ... requests that rested | 11,249, 4,024, 858 | 5,743, 46, 72 |
| `shift-peak` on the model's slow machines, three seeds: p99, ms | 152, 147, 158 | 167, 151, 155 |
| `harbor sim --stability`, seeds 0 to 299: those with a breach | 24 | 25 |

Other work on those cores came and went, so the real pairs show little but the rests. The further breach is seed 35, which ends at 1.65 times its p99 before the stall, and did at 1.49. The limit is 1.5.

## What is left
- **A full machine has a cliff of its own.** In the first real pair both versions spent seconds waiting for objects to travel, and the new one left some transactions unanswered. That looks like [the flat job's convoy](convoys.md#the-window), which `fifo` has too.
- Between distant sites the count still spreads, so the root's cost there can still grow with its backlog.
