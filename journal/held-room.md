# Held room: a full disk is an answer

**Decision.** A file takes its room before a byte of it is written. A refusal has changed nothing, so the node runs on: it acknowledges nothing, counts as down, hears of trims, and stores again once it has room.
[The hubs' reckoning](room.md) still decides when to trim and what to refuse. But a mistake in it now costs time, and no longer a node.

## The problem
Five kinds of plain use filled disks of the advised size: bugs [3030](bugs/3030-nobody-trims-a-store-after-seven-views.md), [3031](bugs/3031-overwrites-of-spread-data-fill-the-disks.md), [3032](bugs/3032-a-rewritten-log-cannot-be-trimmed-in-steps.md), [3033](bugs/3033-a-watched-queue-fills-the-disks.md) and [4120](bugs/4120-a-pair-never-frees-its-stores.md). Each broke the assumption that a trim frees what its checkpoint wrote. The nodes then stopped, and could not start.

No random run had a finite disk, and the simulator gave a store and its members' directories an end each. Now they share a volume, and `crates/sim/src/random/room.rs` draws disks of two to four shares.
With segments of 64 and 128 KiB, the old code failed 61 of 200 seeds, and the first version of this design 18, all with stores ([4001](bugs/4001-members-in-a-store-do-not-see-it-fill.md)).
A page is 16 to 32 times as much of such a segment as of a real one, and the padding of epochs ate the reserve. So the runs now draw 256 and 512 KiB, and the smaller sizes were not run again.

On ext4 with 82 MiB free, three nodes with stores and 20 MiB of data took 800 MiB of overwrites and 20 restarts. At least 22 MiB were free at each of five looks (one run).

## Options
| How a write gets its room | |
|---|---|
| Zeros first, for any growth | It doubles the bytes of large records. Not built |
| Try the write, and go on after "no space" | Part of it may be written, and an error of a sync looks the same. Not built |
| **`fallocate` just before a write that makes its file grow** | One more system call, and none for an overwrite |

| What a member does with a refused batch | |
|---|---|
| Drops it, and says hello again | The hub would dismiss its keeper each time. Not built |
| **Keeps it waiting, as on a disk that hangs** | The hub and the leader already know what to do about that. Only a label that frees a segment gets past |

The files of Raft and of the marks hardly ever grow. Their writes wait in the driver until there is room.

| Who holds a store's reserve | |
|---|---|
| The keeper | The next one cannot tell an unused segment from one with a damaged head. Not built |
| Each member, as zeros, at each trim | In the simulated main job, 4,039 bytes were written for a commit, against 3,722. The slowest 1% took 47.8 ms, over the test's bound of 46.5 |
| Each member, with no zeros, at each trim | 3,661 bytes, and still 47.8 ms: all members synced at the same moment |
| **Each member, with no zeros, at a random time** | Within the bounds |

Those segments count only for a checkpoint's step. When they counted as free room, plain writes ran into the keeper's refusal, and each new keeper took more.

| Where a step ends | |
|---|---|
| Each shard samples its own table | What we had. The shards took turns |
| By the log's bytes alone | A home on an emptied disk lacks the old epochs. And with little room, a step passed one epoch at a time though all were dead, and its own epochs took more than that freed |
| Exact sums of live bytes by age | Two more updates for each write. Not built |
| **Each home samples its tables, and the least end holds** | Only where the sample is not the whole table does the log's length bound it too |

A step ends before the epoch that would take it over a third of the room. When it took that epoch in, a burst of large values filled a lone node's disk.

## What is left
- In one random run of a hundred, the cluster [still uses up its room, and waits](bugs/4003-short-disks-can-still-run-out.md).
- The reckoning in `log/space.rs` is still there, with more in it than before. We had meant to replace it. But held segments say only that a member can write, and not when a majority should refuse.
- If a majority's disks are full, with their spare segments spent, the cluster waits until somebody makes room. So does a member whose store has not even the 8 KiB for a keeper's marks.
- A member with too small a disk keeps coming back after each trim, and slows the others while it is there.
- Where the file system cannot allocate ahead, or copies on write, a write can still fail for want of space. That stops the node.
