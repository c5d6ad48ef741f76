# One flush for a cell

[Lending](lending.md) has replaced the staging, and rests on the same facts about ext4.

**Decision.** Where many nodes share a device, a member only *stages* its fragments: it writes them as far as the device's cache, and tells its hub. The hub flushes the device once for all that it has heard of, and only then counts them.
The quorum is unchanged, and every member still writes every epoch to files of its own. It is on by default from 100 nodes a machine (`shared_flushes`), so the reference cluster is not touched.
The code is in 8820a6ab.

Figures are from 32-core EPYC virtual machines with one virtio disk and nothing else running, though their hosts had other tenants. Runs are of the main job at full rate, for 5 to 7 s on at most a million objects, all verified.
Machines differ, so compare only within a table.

## The problem
With 600 nodes on one machine the log was 72 ms of the mean 94. We took the parts away in turn, in builds that were not durable:

| One run each | p50 / p99, ms | The log's mean | µs a commit |
|---|--:|--:|--:|
| As it was (two runs) | 94 / 136, 94 / 149 | 72 | 179 |
| At 0.3 of the rate | 67 / 89 | 52 | |
| Writes, but no flushes | 72 / 113 | 49 | 180 |
| No writes either | 54 / 78 | 34 | 180 |
| and an epoch every 18 ms, not 34 | 44 / 57 | 24 | 182 |

So flushes cost 23 ms, and writes 15. Yet the device took only 0.1 to 0.4 ms for a flush. **The queue was at one processor.** The disk has one interrupt, and the kernel finishes every asynchronous write in a worker on the processor
that took it. There it runs `fdatasync`, which sleeps for the inode and again for the flush, 600 times an epoch, beside whatever nodes want that processor too. With nothing else running that tops out at 29,000 syncs a second.

## Options
`experiments/syncing/syncing.c`, with 600 processes that each write 20 KiB every 32 ms. An epoch needs 83% of them.

| Way | 83% are durable after, ms | 12 KiB every 16 ms |
|---|--:|--:|
| Each syncs its own write (`aio`) | 25.4 | falls behind |
| No flush at all | 9.4 | 10.4 |
| **One process flushes whenever any write waits** | 12.8 | 12.5 |
| One flush when all have written | 15.1 | |

| Also weighed | Verdict |
|---|---|
| Each node syncs on a thread, which spreads the work over all processors | Quicker than `aio` on an idle machine, but a full one makes each sleep dear: p99 of 282 and 347 ms. Through a clean file, 229 |
| Keeping the nodes off the interrupt's processor | No gain that we could repeat |
| A flusher for the machine, outside the protocol | It would wake every member once more in each epoch, and need its own election and time-outs. A hub already hears from each member, and its death ends the view. Not built |
| Only a quorum writes at once, and members take turns | The disk serves writes in order, so the 500th ends no sooner, and nobody could lag. Not built |
| A smaller k, for a smaller quorum | k = 130 writes 1,010 MB a second, not 680, and the log's mean was 57 ms against 48 |
| One file for all nodes of a machine | Then they are one disk, and a node's directory no longer holds its data. Not built |

## Then the wait was for cores
Shared flushes alone took p99 from 171 to 140 ms. Timing each step then showed a cell's writes counted after 15 ms on average, but the epoch durable only after 35: it waits for the slowest of 24 hubs, on a machine that is nine tenths full.
So above eight nodes a core, a hub now holds packets for its members for up to 7.5 ms, where it was 2.5, and its poll delay grows with that. Neither change is enough alone:

| One machine, one run each | p50 / p99, ms | From first to last hub's fragments, ms | µs a commit |
|---|--:|--:|--:|
| Shared flushes, 2.5 ms | 95 / 146 | 11.1 | 177 |
| 5 ms | 85 / 232 | 9.8 | 173 |
| **7.5 ms** | **70 / 98** | 6.5 | 170 |
| 7.5 ms, and other links twice as slow | 72 / 101 | 6.3 | 168 |
| The same, without shared flushes | 107 / 152 | 7.3 | 168 |
| The same, with them, and an epoch every 23 ms, not 32 | 79 / 125 | 7.9 | 172 |
| 7.5 ms, and each busy role holder pinned to a core of its own (two runs) | 67 / 92, 71 / 99 | 5.2, 5.6 | 164 |
| 7.5 ms, and members under `SCHED_IDLE` | 851 / 2,290 | 5.3 | 165 |

Pinning gained too little for a rule that two clusters on one machine would break. Telling counts sooner, zeroing segments in smaller pieces, and giving each hub its own phase gained nothing.
[The paired runs](one-machine.md#against-07b6fc3-on-the-epyc) are of full size. We have not timed shared flushes on 25 nodes a machine, nor on a disk whose flushes are slow: 100 is a cautious guess.

**Wrong guesses:** that the disk was slow to flush; and, from the idle machine, that threads would cure it.

## Why it is safe
The protocol's part ([traps 70 and 71](traps.md)):
- A flush stands only for writes that the hub had heard of when it began.
- A member has one unsynced record at most, as before, and neither lists it nor trims by it until it knows of a flush. So a crash leaves the same disks as it used to.
- The hub's word rides with the next fragments, and costs no wake-up. If the link breaks or the view ends first, the member flushes for itself, and does not report to recovery until it has.

The driver's part (traps 72 and 73) rests on ext4, and on no standard. A direct write over blocks that are already written changes no metadata that a read needs. ext4 keeps no note of such a write, so it must flush the device's whole cache at every
`fdatasync`, of whichever file. A node checks the file system, that direct writes really are direct (which Linux says from 6.1 on), and each file's extents. If anything is amiss it syncs by itself. XFS is left out, since a file there may be
shared with a copy at any moment. A node [notices if `e4defrag` has moved its blocks](bugs/117-defragmented-file-loses-writes.md), and then syncs by itself too.

A quarter of the random runs share a device in each rack. `every_acknowledged_write_was_flushed_when_a_hub_flushes_for_its_members` cuts the power of [a disk that forgets](syncing.md#is-it-durable) under three real nodes.
With the flush taken out it failed in three runs of three, keeping 111 to 322 of the 379 to 446 acknowledged transfers.
