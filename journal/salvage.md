# Salvage, in place of a forced start

**Decision.** One identity has one history. Whatever may lose an acknowledged write makes a new cluster, and writes to no old disk.
`harbor salvage` reads stopped nodes' directories, and tables that running nodes have saved, and writes an ordinary backup. The logic is `crates/core/src/log/salvage`, and the steps are in [the runbook](../docs/runbook.md#half-the-disks-or-more-are-gone).

## The problem
A forced start let the survivors go on under the old identity. That forks history, and each later start had to guess which side was real.
A dozen bugs came of it, and each fix was one more case: gaps of a million, random eras, five kinds of refusal. [235](bugs/235-old-leader-of-a-forced-start.md) and [257](bugs/257-old-disk-outranks-a-forced-start.md) could still lose data.
It was also a distributed protocol that ran only on the worst day, so a slow survivor could be dropped ([202](bugs/202-forced-view-does-not-wait.md), [225](bugs/225-silent-survivor-is-written-off.md)) or hold it up ([226](bugs/226-bare-majority-with-a-slow-node.md)).
And it overwrote its own evidence: a latecomer could not be used without putting disks back.

| Option | Verdict |
|---|---|
| Mend the remaining cases | Three mends of 257 in a row brought regressions |
| Force a start in place, under a new identity | It fences the other side. But it is still a protocol with timers, and still writes to the only copies. Not built |
| **Read the disks offline, and restore into a new cluster** | No timer, no quorum, and it can be repeated. The fence exists already, since a node refuses another cluster's peers and disks |

It costs a copy of the disks to one machine, a restore, and new credentials for the clients.

## Which history
The most advanced Raft log is the obvious choice, and is wrong for old disks: a forced start that failed has a high group number and an old view, and would hide a latecomer's writes.
The highest view alone is wrong too, since a later leader may have passed over a recovery point that was never committed. So Raft's order decides within a line of descent, and the last view that opened decides between lines.
Disks of another line are marked `apart`. Their fragments count only under a tag that the chosen history names, and what they say of the log's start is ignored. Naming only those disks gives their side.

A history also forks if half the disks are put back and started, or founded anew ([333](bugs/333-salvage-mixes-two-histories.md)). So a disk or table is also `apart` if its Raft log has another lineage, if its view has a namesake in the history,
or if it knows a durable epoch that the next recovery did not carry over. The history shows [how far each recovery carried](bugs/1131-salvage-misses-a-short-branch.md). Formats before 30 kept only the last. For their others the bound is the start of the view after it, so a short branch of that time can go unmarked.
What such a source says of the log's start is therefore believed only if its last durable epoch is in the history's span of that source's own view.
A table brings its own history, and is used only if both histories share a view that reaches the table's last epoch. Otherwise it is `apart` ([390](bugs/390-salvage-takes-a-table-of-a-short-branch.md)). Tables are used only if the log is not whole.

Each copy of a store is a source of its own, and [may show views that no directory has](salvage-of-stores.md).

## When it says "complete"
A majority of the disks always has k fragments of every acknowledged epoch, so it is tempting to call that proof. But a disk cannot show that it is the newest copy of itself.
Of three nodes, one missing and one old copy lose a write and show no gap. So it takes what [a cold start](cold-start.md) takes, without sparing one:
- the disk of every member, voter and joiner, and of every node in the cluster file that the log has not seen off;
- none of them emptied and not yet caught up, and none without Raft's files;
- a majority that reach the last epoch known to be durable;
- no gap, no disk apart, no forced start in the past, and no unfinished restore.

Then a write can be missing only if half the disks or more are old or damaged and do not show it, and the verdict says that. So most real salvages need `--accept-data-loss`. The report tells "no gap" from "writes are lost", and says when the missing disks are only a minority.

## What lies past a gap
| Option | Verdict |
|---|---|
| Stop at the first gap | The checkpoint is spread through the log, so a prefix is no whole state. It would lack most cold keys |
| Replay as a home does, and skip the gap | What the forced start did. A checkpoint's entry never changes a value there, so a write that was lost stays lost though a later checkpoint has it |
| **The latest fact about each object wins** | The same result without a gap, the newest value with one, and the epochs may come in any order |
| Also use what is left from before the log's start | Recycled segments are partial, so one damaged record would bring back keys that were deleted long ago. Refused |
| Leave old copies to be salvaged by themselves | What we did at first. But nothing told the operator to, and [one more disk turned 2,000 keys into 1](bugs/815-salvage-drops-keys-of-old-copies.md) |
| **After a gap, also use what some source still counts as its log,** back to the newest whole state | One more source never costs a key, and what every disk has trimmed stays out |

An epoch is used whole or not at all, so each lost transaction is lost whole. But later ones may depend on it. After the last epoch that is known to be durable, the first that is missing ends the log, as in a recovery.

A large collection's parts are then of different ages: counts disagree, and a split could reuse a name. So after any gap, and in a cluster that was ever forced ([334](bugs/334-salvage-calls-a-broken-state-whole.md)), every large collection is built anew.
**A wrong guess:** we first took only the leaves that the tree led to, unless a part was missing. One lost epoch that had split an inner node left a stale top with no part missing, and 2,462 fields of 4,000.
A collection now keeps what [its checksums prove](salvage-by-checksums.md), and every other leaf that is not surely freed is set aside. Damaged collections are named.

**One more source never costs a key or a newer value.** Three places guessed which of two things was the newer, and old copies made each guess wrong
([1032](bugs/1032-old-copy-overwrites-newer-fields.md), [1033](bugs/1033-old-copy-takes-a-renamed-collection.md), [1034](bugs/1034-old-tables-hide-newer-copies.md)).
Now each fact has its `Moment`, a log and an epoch, all the way into the mending, and gives way only to later evidence:

| A fact | Gives way to |
|---|---|
| An object's value | A later value, or a later whole state of its shard that lacks it |
| An entry of a map | A later leaf that has the key or covers it, or a sound tree that is later in all its parts |
| A collection's key | A later root with the same id |

## Tables
With fewer than k disks left, the homes' and standbys' memory is the only copy. `harbor save-tables` asks each node for it over the HTTP port, which needs no quorum.
A node clones its tables in one step, sharing the values, and streams them. It adds the updates that wait beside a table, since those may have been acknowledged, and its recovery point, so that tables alone are enough.
Paging would spare a serving node that one step, but a table that moves meanwhile is no single state. With 2 million keys on three serving nodes, the longest commit meanwhile took 251 ms, against 23 ms before, in one run on a busy machine.

## Cost
Without a gap each disk is read once, and at most k fragments of an epoch are kept. Keys of 12 bytes and values of 100; an optimized development build, on a busy 32-core machine; one run each, in processor time and peak memory.

| Nodes | Keys | All disks | From all | From two fifths | From tables |
|--:|--:|--:|--:|--:|--:|
| 30 | 1 million | 661 MB | 2.4 s, 399 MB | 1.5 s, 393 MB | 2.3 s, 517 MB |
| 30 | 4 million | 2,571 MB | 8.5 s, 1,278 MB | 6.8 s, 1,281 MB | 7.7 s, 1,942 MB |
| 150 | 1 million | 918 MB | 3.0 s, 355 MB | 2.2 s, 363 MB | 1.1 s, 511 MB |

## How we know
Every random run of the simulator ends in a salvage, whose result goes to the history checker as a read of all objects: of that moment within the promises, and of some moment beyond them if there is no gap.
`crates/sim/tests/log/salvage.rs` strikes clusters under load, and salvages subsets, old copies and tables. `crates/cli/tests/operate/salvage.rs` does it with real processes, with the directories of formats 26 to 28, and with both sides of a real forced start.

A second reader wrecked real clusters of 3 to 15 nodes under load, and gave each wreck to a salvage and to the forced start of 7147bca1. In all 20, the salvage had every lasting key right that the forced start had, and in three it had more.
That reader also killed over 80 clusters of formats 26 to 29 under load, with nodes behind, wiped, put back, joining or leaving. Their disks gave every acknowledged write, both to a salvage and to a start of this format.
A million keys on 33 nodes of format 28 were opened in 3.7 s. With four disks left they were salvaged from tables in 2.1 s, and restored in 8.4 s. That review found bugs 333 and 334.

## Limits
- Nodes of older releases cannot save their tables.
- A collection whose own key is lost is lost whole, and is not named.
- Clients of an old cluster that is only cut off are not fenced. The operator must stop it.
- An old forced start that kept its Raft group, as a lone node's did, leaves no trace in the log. A collection that it broke is named, but a key that it lost is not, and `Complete` says so ([391](bugs/391-salvage-after-a-lone-forced-start.md)).
