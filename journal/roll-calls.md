# Roll calls: reads without a sync

**Decision.** A hub whose open epoch has no writes does not close it for the sake of reads. It calls the roll: every hub answers if it has no writes in that epoch either, and once its cell's share
of a write's quorum have said, from memory, that they are still in the view. That acknowledges snapshots and records without writes, as soon as the epochs before are durable.
A hub that cannot answer closes the epoch, which acknowledges them as before. The log, its format and recovery are untouched. The code is `hub/roll_calls.rs`; [traps 49 to 52](traps.md).

## The problem
A read waited for an epoch, and every epoch is a sync on every node. On five idle nodes a Redis `GET` took as long as a `SET`, and a cluster that was only read synced without pause.

| Median in ms, one command at a time on five idle nodes | Write | Read |
|---|--:|--:|
| Real processes, `SET` and `GET`, before | 1.14 | 1.13 |
| After, four runs | 1.00, 1.38, 1.39, 1.28 | 0.39, 0.40, 0.58, 0.48 |
| Simulated, after | 2.01 | 0.68 |

With 50 clients, five nodes answer 60,000 `GET`s a second where they did 36,000, and one node 101,000 where it did 28,000 (one run each, of the development build).
The real runs were on a 32-core EPYC, at a load of 20 to 60 from other work. A quicker disk would narrow the gap.

## Options
| Option | Verdict |
|---|---|
| Members acknowledge an empty epoch from memory | Loses writes. With 10 on disk, 11 empty and 12 acknowledged, a cold start stops at the hole. Nor is a restarted member ever found to have caught up |
| The same, and each batch names the logged epoch before it | Sound, we think. But reports, coverage, trimming and rebuilding would all have to learn of holes, and that code guards the first promise. Not built |
| A lease for the hub | Safety would rest on clocks |
| Ask only the hubs | A new view can be formed without any of them (trap 51) |
| **Leave the epoch open, and ask everybody** | Raft's read index, by way of the hubs. There is no hole, because there is no epoch |

## Why it is safe
A read needs to know that what it saw is durable, that it has missed nothing acknowledged, and that no newer view was live when it began. Say the hub has epoch s open.

1. Nothing in s or later is acknowledged, for this hub has not closed s.
2. Each hub had no writes in s at a moment after the read. So the read saw the state at the end of s - 1, and it waits until that is durable.
3. As many members as would make an epoch durable were in the view after the read began. That is all that their syncs ever showed of the view, for [the seal needs no disk](recovery.md#why-it-is-safe).

A record that is acknowledged so is not in the log. If the view ends first, its member finds no trace of it and runs it again, which is harmless: it wrote nothing.

## What it costs
- **A cell answers as a whole,** with no counts to add up. So one cell that lacks its share sends all reads back to the disks, though the cluster has its quorum. The first such read waits about 30 ms.
- **A read beside writes waits for their sync,** as it did. Among several hubs, one that has reads and no writes may then call the roll in vain, once in a tick.
- Scans still close an epoch for each page. So does the Redis layer's search for expired keys, about once a second. And a node with Redis writes [asks for one](bugs/1706-abandoned-write-behind-hung-disks.md) four times a second.
