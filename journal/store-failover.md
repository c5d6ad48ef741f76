# A failover with stores

**Decision.** As a view goes live, members wait for their store's keeper, for one timeout at most, and do not write for themselves. The keeper is the same as in the last view if it can be, and opens with spare files that it made then.
Raft's files do not grow during a view change.

The code is `log/appointment.rs`, `log/shared/files.rs`, `log/fanout/stores.rs::open_stores` and `views/consensus/store.rs`.

## The problem
Nobody had run a fault at full size since [stores](stores.md) came. At 331f7e90, `role-fails` verified, but gave up 14% of its transactions. Its three faults cost five views.
2.6 s after the first failover all 13 hubs lost their roles at once, and 2.6 s after that view went live, their successors did too. Twelve shards had to be copied each time.

We logged each step of a recovery on all 600 processes, and each disk operation of over 40 ms.

1. A new tenure needs new files, and a new file needs [a sync of the whole file system](durable-writes.md).
2. Until the keeper has them, its members write for themselves. That is 25 times the operations, and they soon need new segments too.
3. The kernel takes such syncs in turn, and each writes every changed inode. The keepers' took 2.9 to 4.0 s, and ended only when the load did.
4. After 2.4 s a keeper says that its disk hangs. Every hub is a keeper.

The simulator showed nothing, since a new file costs it one plain sync.

## Options
| Option | Verdict |
|---|---|
| Skip `syncfs` on kernels whose `fsync` is mended | Three lines. But without a journal only `syncfs` writes the maps of free blocks, and with one we would again depend on a list of flaws |
| Count a keeper's first write as no sign of a hung disk | It keeps the roles, and leaves the log at a tenth of its speed |
| Let a tenure outlast its view | The seal is by view, and so is the model's proof |
| Make the files during the recovery | Their syncs would hold up the recovery's own |
| **Members wait** | The keepers' syncs then have the disk to themselves. They took 80 ms, and as long again for the marks |
| **And the keeper renames files that it has synced already** | No full sync, whatever other programs have in the cache. A large store keeps one more segment for that, and a small file for the marks |
| **And those two have the next view's names from the start** | Members offer that tenure as they name their store. Only a view that follows a failed one renames them |

Only the process that made a file knows that its blocks are where it synced them. So members now name their stores as they say hello, and the hub appoints the same one each time.
Two or three stores still get a new keeper when a hub dies. The write quorum can do without two.

## Where the time goes
A hub is killed under the flat job, 3 s into it, on 600 processes of one 32-core machine. One [traced](../experiments/failovers/README.md) run each. Times are ms from the first broken link, for the median node.

| Step | 331f7e90 | Now | The root paused, now |
|---|--:|--:|--:|
| The leader has polled everybody, and proposes a view | 38 | 37 | About 435 |
| It is entered: 600 syncs of Raft's file | 156 | 96 | 490 |
| The root has a plan: 600 members seal their stores, and sync their bookmarks | 256 | 146 | 545 |
| The tail's two epochs are fetched and decoded | 300 | 200 | No tail |
| They are logged again: 600 syncs | 350 | 237 | |
| The view is live: 600 syncs | 424 | 301 | 625 |
| The keepers are ready | Never | 382 | 700 |
| The first epoch is durable: 600 syncs of bookmarks | 633 | 466 | 780 |
| The 64th | Never | 1,112 | 1,675 |
| **The longest wait** | Over 9,000 | **940** | **1,547** |

We did not time the wait and the spare files apart. In the run with both, the 23 keepers with spares were ready 40 to 90 ms after the view was live, and the three without them after 320.
The first rows' gain is mostly chance: Raft's file had 28 KiB of 32 in both runs. In a later view it grew, on all members at once, and 1,075 such writes took 3.2 s at the median. So it is now made roomy at first.
Its second copies came all at once too, 1.2 s after a view change, and took 322 ms. They are now spread over as long again.

**Half of the longest wait comes after the pause.** The cluster then commits 200,000 a second, with 12 to 16 epochs in flight, where it usually has two. The log is still growing at that time, and the disk takes as many zeros as data.
[The whole runs](../docs/performance.md#storms-and-failures) are of another machine, with Linux 6.18.

| Not done | Why |
|---|---|
| A shorter timeout than 400 ms | Hosts stall for 250 ms, and under a backlog a sound hub answered 350 ms late |
| No poll when a holder's port refuses | It saves some 25 ms of 940, and the loss of a rack would then take two views |
| Append to Raft's file, in place of writing it whole | Perhaps 20 ms twice. It takes a new format |
| Raise k sooner when a site is back | With k = 50 the disk takes five times the bytes, for 4 s, and that is when the backlog grows. But a site that flaps would then end a view each time |

## A member that comes back
A member that was dead for 3 s served only 9.6 s after its start. Its store had all its slices, but it repaired some 400 epochs, and with k = 250 each means decoding and coding the whole epoch.
Its walk through the packs' heads began at the mark, and then leapt back to the pack that its bookmark named. So it found the last 128 and the old ones, and none between. The story of a restart had missed only 20.
It now follows the heads, and takes the bookmark's pack only if they lead no further.

Now it is back after 1.0 to 2.5 s. We first blamed the reading back of its slices, which takes a seek for each. The trace had no slow read.

## Still weak
- A killed hub or root misses its target twice over, and so does a paused one.
- A node that was away while the view changed has no seat in the new tenure. So it lacks every epoch since, and a hub that was dead for 5 s was back only after 15 to 17.
- `stores-lost` took 11 views for its two faults, and `minority` two. We did not trace them.
- In the run of `role-fails` on the quieter host, p99 was 0.3 to 0.45 s in four of the six seconds after the leader's restart. We did not trace that either.

## Later figures
The runs of f39b30f7 are in [`results/faults.csv`](../results/faults.csv). There a killed hub cost 0.95 and 4.0 s, and with the peak's traffic 16% were given up.
One run of `role-fails` at 46a7d4b4 had longest waits of 0.61, 1.29, 0.14 and 0.62 s, for the hub, the root, the leader and a standby. [Performance](../docs/performance.md#storms-and-failures) has the last code.
