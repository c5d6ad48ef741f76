# The log: erasure coding over every node

**Decision.** Each block is Reed-Solomon coded into one fragment for every member, any k of which rebuild it. An epoch is durable once k + ⌊N/2⌋ members have synced theirs: 500 of 600, at k = 200.
Each member gets one packet and makes one write for an epoch. Checkpoints go in the same log, and repeat only what its old end still holds. The code is `crates/core/src/log`.

[Each hub codes its own writes](log-by-origin.md), and [recovery](recovery.md) has its own entry.
Figures are from a 32-core Xeon virtual machine with one virtio disk, which was busy with other work. They were taken at k = 150, our first choice, when homes still made the blocks.

## The problem
An acknowledged write must survive the loss of any 299 of 600 disks.

| Option | Verdict |
|---|---|
| Three copies | They lose an eighth of all objects when that happens. [Measured](three-copies.md) |
| 300 copies | The main job's 110 MB/s would be 33 GB/s |
| **A fragment for every member** | At [k = 200](many-machines.md#the-choice-of-k) that is three times the bytes, and 100 members may lag or die without anyone waiting for them. It was 101, until [cold starts](cold-start.md#what-it-took) took one |

What remains is to make 600 syncs an epoch affordable, to keep the log short, and to know which disks can be believed.

## One message and one sync an epoch
Whoever makes a block does not talk to members. It sends each hub the fragments for that hub's cell, and the hub joins all
blocks' fragments into one batch for each member. A member so gets one packet, makes one aligned write and sends one
answer, however many blocks there are. If a write is under way, the batches that arrive meanwhile share the next.

Because a batch holds every block, an epoch has a single count of acknowledgements, and cannot be durable for one shard
and not for another. Hubs tell each other their counts, and each works out the watermark for itself; among many hubs,
[one in each site](scaling.md#aggregators) does.

Telling wakes other hubs, so a hub cannot do it at each acknowledgement. It tells at once when its cell
is complete. At its proportional share of the write quorum it waits a twelfth of the epoch interval for the rest, and below that a third.
At first it told at both points, which doubled the packets.

A member that does not keep up is sent 16 epochs and then nothing. It simply misses what became durable without it.

## Coding in strips
The code works on columns of 64 bytes. We round fragments up to whole columns, which wastes 32 bytes a block on average
and lets us choose how much each call is given (`results/ledger-coding.csv`):

| Bytes of each fragment in one call | 64 | 256 | 1,024 | 8,192 | 32,768 | 131,072 |
|---|---|---|---|---|---|---|
| Encoding, ms for 1 MB | 1.5 | 1.1 | 1.1 | 1.1 | 1.5 | 2.3 |
| Decoding, ms for 1 MB | 54 | 16 | 6.7 | 5.5 | 6.5 | 13 |

Encoding hardly cares, so long as it stays in the cache: the main job's costs an eighth of one core. Decoding small
blocks one by one costs ten times too much, so recovery lays many end to end and decodes 8 KiB of each fragment at a
time. A block of 64 bytes or less is replicated, as is everything at k = 1. Only hubs ever build the coder's tables.

## Checkpoints go in the same log
A separate checkpoint would need its own coding, its own count, its own files and its own recovery. We log old objects
again instead, in the same blocks. Once nothing before some epoch is the only record of an object, that epoch is the
log's new start. The question is what to log again. We modelled three rules on the main job's writes
(`results/ledger-trimming.csv`; a length of 3 means three times the table):

| Rule | Peak length of the log | Bytes added |
|---|---|---|
| The whole table, round and round | 10.0 | 25% |
| | 4.0 | 100% |
| The same, less what was written since the checkpoint began | 5.1 | 25% |
| | 3.1 | 100% |
| Only what the log's old end still holds | 2.8 | 25% |
| | **3.3** | **16%** |
| | 4.2 | 8% |

We had planned on the second. The third wins everywhere, because the old end is where most objects have already
been overwritten; it costs an epoch's number in each table entry. Our estimate on paper was about 10% at a length of 2.5.
The model says 25%, as objects that are logged again lengthen the log too, so we settled on 3. A longer log is cheaper
still, but a cold start must replay it.

At first a checkpoint's entries were ordinary writes, and left out objects with a write on its way. Now [each entry names its epoch](log-by-origin.md#checkpoints).

An idle cluster logs nothing. It makes epochs of its own only to let a member catch up, or after a mass deletion.

## Believing a disk
A restarted node cannot know whether its disk is old. It assumes that it acknowledged every epoch that its hub had sent
it, and has *caught up* when it holds all of those that are still needed. If it missed none, that is as soon as it has read
them back. Otherwise it [repairs](repair.md) what it lacks. At first the homes always hurried a checkpoint, to move the log's start past that, and they still do where it is cheaper.

A hurried checkpoint adds a quarter to a busy epoch, and fills an idle one. It is gentler while few members need it.

## Files
Segments are 2 MiB, zeroed ahead and recycled, since overwriting is the cheap kind of sync ([syncing](syncing.md)).
Each record has its own checksum, so damage costs that record alone, and what a recycled segment still holds is merely
old. The index is only in memory.

**Wrong guess:** that this is all that a recycled segment holds. It also holds the *middles* of old records, which in a small
cluster are users' values. A value that repeated an intact record of "format 99" made a real node refuse to start at its
next restart. The checksum is now salted from the cluster's secret. Zeroing a segment before reuse would have doubled the
writes, and would not cover a torn record.

All members fill their segments in step. At first each zeroed its next when the current one was half full, which on one
disk is 1.2 GB at the same instant. The moment is now random. In the 14 s of `minority.toml` before its fault, the slowest
transaction went from 871 ms to 143 ms. That is one run of each, and the machine was less busy for the second.

## Giving space back
`holder-fails` had a stall of 1.2 to 1.3 s in three runs of three, 5 to 9 s after its killed node returned. We had two suspects: the hurried checkpoint's
writes, and the segments that it frees. So we sampled the device twice a second, beside a lone writer that syncs one page, in a shortened run at 90,000 a second:

| Half a second of | Writes | MB written | MB discarded | The lone writer's slowest sync, ms | p99 of a transaction, ms |
|---|--:|--:|--:|--:|--:|
| Steady work | 19,000 | 290 | 0 | 12 to 53 | 110 to 135 |
| The hurried checkpoint, at its heaviest | 14,000 to 18,000 | 330 to 550 | 0 | 32 to 71 | 160 to 250 |
| The trim that followed | 9,200, then 3,300 | 161, then 92 | 714, then 1,167 | 123, then 210 | 605, as the run ended |

**It was the removals.** All 600 members trim in the same epoch, and each removed all its surplus at once. This file system discards a file's blocks as it is
removed, about a thousand segments a second, and writes wait meanwhile. The checkpoint itself costs a tenth of a second, so we left its pace alone.

| | Verdict |
|---|---|
| Never remove a segment | A mass deletion would never give the disk back |
| Keep as many as the log's budget | Only homes know the budget, and a mass deletion would still stall the disk. Not built |
| Truncate, or remove on a thread of low priority | The discards reach the same device. Not built |
| **One at a time, after a random pause, if it is still surplus then** | The pause grows with the epoch interval, and so with the nodes that share a disk: half a minute on average at 600, and a sixth of a second at three |

A log that is busy grows back into most of its surplus first, which saves zeroing too. The whole `holder-fails` then discarded at most 20 MB of its own in any half second,
and no other node's transaction waited over 0.31 s ([data](../results/stalls.csv)). Any other program that removes gigabytes from the same disk can still stall it.

## A bare majority
With 301 of 600 up, k is 1 and everyone stores everything. Epochs then shrink in proportion (`epoch_allowance`), which
holds transactions back at the hubs, and the log's budget grows in proportion, which puts checkpoints off.

## What it is bad at
- Every epoch costs every member a wake-up and a page, however little it holds. In `minority.toml`, at 2,000
  transactions a second on 600 nodes, we measured 3.8 ms of processor time a commit.
- Rot may go unseen for a day, until [the scrub](scrubbing.md) comes by.
- Damage to the last records of a one-node cluster looks like a torn write, and is taken for one.
- An epoch of nothing but reads was logged like any other. Now [a roll call](roll-calls.md) takes its place.
