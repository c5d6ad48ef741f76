# Readers on snapshots

**Decision.** A transaction that declares only reads takes no turn. Its hub reads for it as it closes epoch s: from its own object table if all the objects are there, and otherwise
from the homes, as of the end of s - 1. It answers once s is durable, and that answer is the acknowledgement. Homes keep no old versions, and the reader makes no record.
A body that writes or confirms takes a turn after all. One that strays now [reads on](reading-on.md), and only for that do homes keep old values. `hub/snapshots/mod.rs` has the argument for safety, and [traps 37 to 48](traps.md) what could go wrong.

## The problem
Readers queued with writers. Each read of a written object lent a copy, which the next writer had to collect, and a report of 500 objects joined 500 wait queues.

| p99 in ms, three seeds of 5 s, on ideal simulated machines | Writers alone | Writers, before | Readers, before | Writers, after | Readers, after |
|---|--:|--:|--:|--:|--:|
| `boards.toml` | 25, 25, 25 | 52, 51, 49 | 53, 52, 50 | 26, 26, 25 | 15, 15, 15 |
| `boards-hot.toml`: the planners | 35, 36, 36 | 88, 89, 83 | 95, 96, 91 | 35, 35, 34 | 15, 15, 15 |
| Its 1,000 writes a second to the most read object | 47, 47, 49 | 115, 111, 105 | | 47, 46, 46 | |

The main job with as many readers again is `shift-readers.toml`. We aimed at a quarter more for the writers, at most. p99 in ms, on modelled machines with 200,000 objects, for 2 s:

| Machines | Writers alone | With readers | Readers |
|---|--:|--:|--:|
| Quiet, six seeds | 45 to 47 | 48 to 54 | 33 to 41 |
| Slow, two | 66, 66 | 74, 77 | 54, 53 |
| Uneven, two | 96, 103 | 115, 116 | 68, 75 |

Of 30 freshly drawn workloads, eight had a stream of declared readers. The readers were quicker in all eight, and the writers beside them no slower; the best went from 73 ms to 26.

## On real processes
A quiet 32-core EPYC virtual machine, three rounds in turn, 7 s each, all verified ([data](../results/readers-and-local-work.csv)). *Alone* is the file without the streams that only read. p99 in ms:

| | Writers alone | Beside readers | Readers | Target: 1.2 times |
|---|--:|--:|--:|---|
| `boards.toml` | 26, 30, 27 | 27, 27, **47** | 16, 16, **37** | Met in two rounds, **missed** in the third |
| `boards-hot.toml`: the planners | 54, 47, 51 | 50, 52, 49 | 37, 36, 30 | Met |
| Its 1,000 writes a second | 72, 71, 72 | 75, 82, 75 | | Met |

The medians are the same alone and beside readers, to 0.4 ms, in the third round too. There readers and writers both lost 21 ms at the tail, which looks like a stall of the machine. We did not find its cause.

**As many readers again as the main job has writers still cost too much.** We aimed at a quarter. On 24 machines they cost 31 and 64%. With 200 processes on 24 cores, at a third of both rates:

| p99, ms | Writers alone | Beside readers | Readers | Busy cores, of 24 |
|---|--:|--:|--:|--:|
| Before [fewer wake-ups](processor-time.md#fewer-wake-ups) | 43, 45, 41 | 65, 62, 64 | 47, 44, 45 | 18.9, then 19.7 |
| A reader's request waits up to 10 ms for another packet | | 59, 68, 62 | 42, 48, 41 | 19.7 |
| That, and fewer wake-ups | 40, 39, 39 | 58, 63, 57 | 41, 42, 38 | 15.8, then 19.0 |

That is **half as much again**. No writer waits for a reader: the machine is full. A reader wakes its member once more, and in the simulator costs it 40 µs and its hub 13. From 82% busy, [the pacer](pacing.md) stretches every interval,
which holds the load there and is paid for in latency. Where the processors have room, as in `boards.toml` and on the modelled hosts above, the target is met.
Holding back readers' requests saved a tenth of the packets, but no time that we could repeat, so it is [not kept](../experiments/wake-ups/README.md).

## Which moment
| Option | Verdict |
|---|---|
| The end of s, from homes that have applied it | The first design. A home applies s only once it is durable, so the answer comes a wide hop after a writer's acknowledgement |
| The end of s - 1, from homes that have only merged it | Needs a search of the updates that wait. Not built: the answer is seldom the last thing to come |
| **The end of s - 1, from homes that have applied it; acknowledged at s** | The question and its answer travel while s is logged. It is as strict, since nothing in s was acknowledged when the reader began |
| Old versions at the homes | Only a body that discovers its objects within one snapshot would need them |

Since [the log is by origin](log-by-origin.md), an epoch can be durable long before some home has applied it. So the hub waits for both the watermark and the homes, and a home stops at each epoch that it is asked about.

**What is at hand.** We first meant to use the object table only for objects with no wait queue. But any copy at a hub has the last value that any hub has accepted, whoever waits for it or runs on it:
a writer must first collect every copy. So the queue does not matter. What does is that the table is of another moment than the homes, so one reader never gets values from both.

A member's cache is not used. A body on cached objects makes recalls wait, and would need the same trip to its hub afterwards.

## Large values
Nobody knows a value's size before it comes.

| Option | Verdict |
|---|---|
| A reader of any large value takes a turn, which leaves a copy at hand | No new state. But a large object that is often written would have its readers in the queue again |
| Homes answer with sizes, and the hub fetches what fits | A second trip, and homes would have to keep old values |
| **A home sends each hub so many bytes an epoch, the smallest values first. A reader that is left short takes a turn** | It [now gathers the rest](bugs/1000-reader-of-large-values-takes-locks.md) instead. One bound, and the overflow goes a way that has flow control already |

The bound is 16 MiB divided among the hubs. A hub keeps the values over 4 KiB that it was sent, up to twice 16 MiB, and names their epoch when it asks again. A home knows the epoch in which each object was last logged, so it
needs nothing new to say "unchanged". A checkpoint moves that epoch, so the value is sent once more in each pass.

A reader whose member has 16 MiB out already is dropped from its snapshot, and joins a later one with its room set aside. Holding its values would let a slow member pin a new version in every epoch.

## What stays
Shared copies do, for transactions that write one object and [read another](popular-reads.md), and for bodies that declare nothing. So does the empty record with which a member tests the cluster:
an empty snapshot would do the same, but would wait behind other members' readers, and the test must wait behind nobody.

## Making a rare trap common
A restarted member numbers its requests from 1 again, and may be sent its former self's answer (trap 40). Planted in a prototype, that passed 2,000 random seeds: the answer must be late by a whole restart,
and the numbers must meet. One random run in four now restarts a member twice, and keeps its hub's epochs from becoming durable in between. `planted.rs` checks that this catches the bug.

Stories take turns unless they ask for a `reader()`, and so does the census. Otherwise tests of the directory that end in a read would have stopped testing it, and still passed.
