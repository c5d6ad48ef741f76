# Stores

**Decision.** Members that share a disk may name a *store*: a directory that belongs to no node, for one rack at most. Their hub appoints one of them as its *keeper*, and sends it each epoch as one *pack*.
The keeper syncs the pack, then a mark, and then looks for a *seal*. If there is none, the hub counts every member that has a *bookmark* of that keeper's *tenure*.
Both syncs stay, and so do k and the quorum. It replaces [lending](lending.md).

The code is `log/shared/`, `log/fanout/{stores,keeping}.rs` and `log/store/sharing.rs`, and in the driver `disk/store.rs`. [The log's path](where-the-time-goes.md) has the figures that called for it.

## The problem
With lending, a hub still wrote two pages in two files for each member and epoch. On the main job that kept the disk 94 to 99% busy, at 34,000 to 50,000 writes a second, with a quarter of the cores idle.
The floor writes one record and one mark for a rack, and needs 9,000 to 12,000.

But every promise speaks of a member's own directory. That may be emptied, damaged or put back, and then counts against f without harming its neighbours. A shared file must not change that.

## The rules
| Rule | Without it |
|---|---|
| A pack is synced before its mark is written | A power cut looks like damage |
| The keeper looks for a seal after the mark is synced. A member seals first, then reads | A frozen keeper has a write counted that no report shows |
| A seal is a file in the store, and only rises | It would die with the member that made it. It need not be synced, since a power cut ends every keeper |
| Each tenure has its own files. It takes over another's only under an exclusive lock | A frozen keeper's late write lands on its successor's |
| A new keeper is counted only once the old one's tenure has been dismissed | Two tenures of one view each lack what the other has |
| A member is counted only from its bookmark on, once that is synced in its own `marks` | A directory without its store would pass for an older state |
| A member lists nothing before its bookmark | An emptied directory would vouch for what the store still has |
| A member closes its bookmarks before it reports to another view | A late mark looks like another branch of the log |
| A member makes a bookmark only when it has written all earlier epochs that it was sent | Its disk shows an epoch and lacks the one before, which recovery takes for a put-back disk |
| Each head says how far each member's directory was known to be | A directory that was put back would list what the store has gained since, and hide that |
| A quorum has [a majority](steady-hubs.md#who-must-be-heard) that their hubs have heard since the epoch was whole | Hubs that are cut off go on acknowledging for everybody |

A store that is missing, or older than a bookmark says, makes its member count as damaged. That is not stored: when the store is back, so is the member.
A running member [compares](belief.md) its index with what a start would find.
A keeper frees packs without asking the members, so a slice that cannot be read is only a suspect, until another look shows that the log still needs it.

A member keeps its own segments. It writes there what a recovery sends it, and whenever its store has no keeper, so a cluster moves into stores and out of them one node at a time.
The roster of a tenure only grows, and a pack has a slice for a member that is down. So a member that restarts has missed nothing.

## What a member does in a steady run
It answers its hub's pings, and once in 112 epochs it *follows*: it reads the mark and a head or two, lists its slices, and moves its bookmark. Members take turns at that.
Each head lists the 128 packs before it, so a damaged head hides no other pack. A slot of `marks` has room for seven bookmarks. After more tenures than that within the log's length, a member writes for itself until the log is trimmed.

## Reading
A pack has one epoch of all members, so one member's slices lie far apart, and each is a read of its own. With 600 nodes on one disk, a cold start asked for a million of them, and nothing committed for over 14 s.
So a fetch for a recovery, and the audit after a start of all, read the packs whole and through the page cache, once for all their members. A lone restart and the scrub ask the disk for their own slices alone.

## Room
A test that fills disks of 64 MB with values of 40 kB found three faults in [the count of room](room.md). Nine nodes on three such disks take 96 values with their own files.

| Fault | How it showed | Fix |
|---|---|---|
| A member counted its own free segments, which no keeper can write to | The disk filled before any write was refused, and three keepers stopped in turn | A member that names a store does not count them, and removes them when room is short |
| Each tenure keeps a segment of 2 MiB until the log needs none of it, but only its packs count toward the log's length | After six views one store had 19 segments, and the empty cluster took no value | While a disk is tight and a quorum is in stores, the log is trimmed to the view's start |
| A keeper's spare segments counted as used. A small cluster has several hubs, and so several keepers, in one store | 18 values | The keeper's node counts them. With all three fixes it takes 51 to 69 |

The first fix goes by whether a member names a store, not by whether it has joined: a keeper needs its first segment before anybody can join.

## Options
| Option | Why not |
|---|---|
| Extend loans and receipts to one file | A receipt for each member and epoch is the cost that is to go, and a descriptor dies with its process |
| Members acknowledge in advance, for a lease | It would rest on clocks |
| A lock on the store for each member | A frozen holder would stop the rest, and a lock says nothing after a restart |
| A catalog of packs for each tenure | A third write. The heads carry it instead |
| Hard links into members' directories | Damage to one member's file would be damage to all |
| The hub always writes | It may be on another disk than some of its members |
| One store for a machine | It would skip the delay between racks and sites in a test on one machine |

## What came later
- **A keeper adopts the segments of earlier tenures** as the log is trimmed past them, by renaming them. Before, it removed those and zeroed new ones, which doubled the disk's bytes for a log's length after each change of view.
  The old keeper may be frozen with such a file open. So whoever may write a segment holds a shared `flock` on it, and has checked its name since. One that cannot be locked exclusively is removed, as before.
  To work out from the files' ages which one a frozen keeper writes next would need no lock, but would tie safety to the order of a free list.
- **A view's first keeper is waited for,** and opens with spare files. [Otherwise no keeper came back](store-failover.md) after a change of view.
- **The log was trimmed for the home whose cell stored it best.** An epoch takes a page in each store, and on each disk of a member that writes for itself. So one cell's log could be many times another's, and the log starts only where every home has come to. A hub whose cell's log was far too long then made epochs for ever, in vain.
  It now tells the others where it wants the start (`CellState::trims_to`). Two of 700 random runs showed it, once members no longer caught up by checkpoints.
- A member that had a seat in a tenure and wrote for itself never counted as having heard of a trim, which also kept an idle cluster logging.

## How we know
`crates/core/tests/model/stores.rs` came first. It has keepers that stand still between any two steps, second keepers, restarts, power cuts, and directories and stores that are lost or put back.
Its four settings take 0.48, 0.53, 2.0 and 1.1 million states, and nine weakened rules each break a property. The first form took 7 to 35 million, until it forgot what can no longer matter.

The simulator runs the real code with stores in a part of all random runs, and loses, damages and puts back stores as it does disks. `crates/sim/tests/log/stores.rs` has a story for each rule, and shows that it fails with the rule's planted bug.

`crates/cli/tests/operate/stores/` has real processes, also on disks that forget what was not flushed. The audit's `lost-stores` and `workloads/stores-lost.toml` lose whole stores under load.

With stores forced on, 1,600 further runs of four skews gave no loss and no wrong answer. One tripped a check, seed 2943 of the ordinary faults: a member that had long been caught up had its store emptied under it, and the check took it for one that had never caught up.
By its trace that is the check's mistake, which knows damage only by the count of damaged batches. Harm that a running member finds in its store now adds to that count.

## What we got wrong
- A member called itself caught up before its bookmark was synced. The model showed it.
- A pack was taken as sent only to the members that were counted. It is sent to the whole roster, since any of them may list it later.
- A member reported with its bookmarks open. A mark that landed later then made the next recovery see two branches.
- The quorum of a view was kept only in the store's mark, so it was lost with the store. It is in the bookmark.
- A member's label took the log's start from a pass only if that pass had moved it. A hub whose directory was put back then measured its checkpoints from a start that never moved, and two members never caught up. One of 1,750 random runs showed it.
- Members looked at their store only when the hub had news of it. So if it was deleted while they ran, they wrote for themselves and passed for sound, until the scrub. They now look when their keeper is dismissed.
- Any read that ended set back the clock of a write to `marks` that hung. Members in a store read often, so such a disk passed for sound.
