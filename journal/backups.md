# Backups hold keys and values, not disks

**Decision.** A backup is a walk over one epoch's state, taken under load. If the view changes, it goes on in instalments. A restore writes it back as ordinary transactions, into a cluster of any size,
and shuts clients out until it has ended or is aborted.

## The problem

A backup must be one consistent state, taken under load, and must fit a cluster of another size.

## Options

| Option | |
|---|---|
| Copy data directories | Each holds fragments: any k of them, from the same moment, rebuild a block. That means stopping the cluster, and restoring to the same membership and secret |
| Read every key in one transaction | A transaction takes 10,000 objects at most, and would hold up every writer |
| Scan live, and then replay the log | Two mechanisms, and the log is trimmed meanwhile |
| **Homes keep the old values of what changes, while one node walks an epoch's state** | Costs memory at homes, in proportion to the writes during the walk. Ends if the view changes |

We built only the last. It is also the library's `snapshot`. The node streams the file's own format, so one chain of
checksums covers the node, the network and the disk. Each frame's checksum runs on from the one before: with separate
checksums, a file that lacks a whole frame passes. A restore reads the file twice, so that damage at its end cannot leave
half of it in the cluster, and then writes it as ordinary transactions, 16 at a time, through any nodes.

## Measured

5 million objects (643 MiB) on 60 nodes in 3 sites 4 ms apart, under 10,000 transactions a second, all verified.
A 32-core Xeon virtual machine with one virtio disk, shared with other work, so each figure is from one noisy run.

| | | Load average |
|---|---|---|
| Backup, 1,024 objects a page | 36.5 s | 55 |
| Backup, 4,096 objects a page (kept) | 23.4 s | 240 |
| Restore into 9 nodes | 36.6 s | 44 |

No transaction was refused and no view changed. We could not tell the backup's effect on p99 from the machine's noise.

## When the view changes

The first version simply failed, and a nightly job would have had no backup that night.

| Option | |
|---|---|
| Let the snapshot outlive the view | Standbys must keep old values too, and copying a table must copy them. It still dies with a home and its standby, or with the sending node |
| Start over, through any node | One loop in the command, which covers every such failure. But the work so far is lost, and a long rolling restart [used up all ten attempts](bugs/886-backup-gives-up-while-views-change.md) |
| Send again only the ranges whose digests have changed | Under even writes that is all of them. And to compare objects takes a whole walk within one view |
| **Start over once, and then go on in *instalments*** | Each is a new snapshot, from the id at which the last broke off. The [patches](restoring-to-a-moment.md) since bring the earlier ones to the last one's state. The homes keep nothing new |

The first attempt asks for no patches, so a backup that nothing disturbs costs what it did. A disturbed one takes a *lease* on them, apart from the order of `--follow`, so that neither ends the other's.
A killed backup cannot give its lease back. So a root whose view is 20 minutes old ends all leases, and a live backup renews its own after ten, which begins a new view. No two clocks are compared.

Before instalments, with 5 million objects on 30 nodes under load, and a hub killed part of the way through, the backup started over once and took 17.8 s in all.
Restoring it into 7 nodes, with a hub killed as it began, took 29.7 s. That is one run, on the same busy machine.

## A restore that is interrupted

It used to leave a cluster that looked healthy and lacked keys. Only the runbook said to keep clients away. Now a restore writes a hidden
*mark* first, and removes it last. The question was who should look at the mark.

| Option | |
|---|---|
| Only `status` and `/ready` | Clients still read half a state |
| Every transaction reads it | Exact, but one more object in every transaction, for ever |
| Hubs refuse records, as at the memory limit | They would have to know before the first record of each view, so it would enter recovery |
| Each node looks once, when it starts or the command tells it to | The command must reach every running node, and [could not](bugs/08-member-serves-half-a-restore.md) |
| **Each node looks once, when it starts or enters a view that a restore asked for** | One read-only commit a start, and then one flag. A restore costs a change of view |

The mark names the backup, so running the same restore again goes on, and another is refused. Each write of a restore reads the mark as
well. That closed a hole that we had not seen: a write that timed out and was sent again could land late, over a client's.

**Wrong at first.** Transactions that waited for that one look were refused if the node was told to stop meanwhile, though it had accepted
them. The library's rolling-restart test caught it. A graceful stop now lets them in first.

## A restore that has begun must be able to end

It shuts every client out, so one that could not finish left a dead cluster. There were two such ways, and no way back.

**The values that it replaces** count against the 64 MiB that a transaction may read, and batches were sized by the backup alone. A batch that is too large is now halved.

**The memory limit** refused its writes halfway, and `FLUSHALL` could not make room, being a client.

| Option | |
|---|---|
| Refuse unless the backup and the present data fit together | Refuses to put back a cluster's own backup once it is half full. And homes fill unevenly, so it is no guarantee |
| Fail halfway, and leave it to the operator | An outage, for a limit that is meant to prevent one |
| **Refuse a backup that is over the limit by itself; let any other pass it** | At worst a cluster holds twice its limit, and then refuses to grow as usual |

`restore --abort` removes the mark, and [the parts that have no root](bugs/21-aborted-restore-breaks-collections.md), but no key. Emptying the cluster would give a clean state, but would also delete what `--overwrite` had spared.

## Exactly the backup's state

`--overwrite` was tried as an undo, and [left newer records beside older indexes](bugs/2121-overwrite-hides-what-it-kept.md). We built only the last of these.

| Option | |
|---|---|
| Make `--overwrite` delete the other keys | A script that relies on its documented meaning would lose data |
| Have the command run `FLUSHALL` first | Clients are served an empty cluster in between, and may write. Tokens stay, and say "committed" of writes that are gone |
| Load, and then delete what the file lacks | Some node must hold all of the file's keys, or every stored key needs a stamp. Both states are in memory at once |
| **`--exact`: a phase of the marker, in which all is deleted before the loading** | Each step checks the marker, as a write does, so any node may repeat it. Memory is freed first |

The order serves an abort: keys, then tokens, then the parts of collections. So no write outlives its token, and no root lacks a part.
A marker that is loading does not say whether the cluster was cleared, so a new `--exact` always begins anew. A command without the flag never goes on with the deleting.

The keys that were kept are the cluster's less the file's, both counted as of one time while clients are still shut out. A count of the keys that each write replaces would be wrong whenever a step is repeated.

## What is left

The walk asks for one page at a time, so its speed is set by round trips; asking several homes at once would be the next
step. Until then, a cluster whose views change more often than a backup takes can never finish one. There are no
incremental backups, and an interrupted restore writes everything again.
