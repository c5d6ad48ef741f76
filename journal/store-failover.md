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

Only the process that made a file knows that its blocks are where it synced them. So members now name their stores as they say hello, and the hub appoints the same one each time.
Two or three stores still get a new keeper when a hub dies. The write quorum can do without two.

## A member that comes back
A member that was dead for 3 s served only 9.6 s after its start. Its store had all its slices, but it repaired some 400 epochs, and with k = 250 each means decoding and coding the whole epoch.
Its walk through the packs' heads began at the mark, and then leapt back to the pack that its bookmark named. So it found the last 128 and the old ones, and none between. The story of a restart had missed only 20.
It now follows the heads, and takes the bookmark's pack only if they lead no further.

We first blamed the reading back of its slices, which takes a seek for each. The trace had no slow read.
