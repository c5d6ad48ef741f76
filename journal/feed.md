# The feed of changes

**Decision.** A transaction that changes a watched key says so in **notes**, which travel in its record. Its hub gives them a **stamp**, and logs all notes of an epoch as a **chunk**: ordinary objects, under reserved ids, in that same epoch.
A reader's hub fetches the chunks from all homes, and merges them by epoch, stamp and cell. [The manual](../docs/feed.md) says what users get, and `log/feed/mod.rs` has the invariants.

## The problem
Users want a copy in SQLite, a cache or an audit trail. `follow` takes one key and skips values: in a trial it showed 124 of 2,001. A log that every writer keeps in a `Queue` is complete, but all then want one object, and 5,300 moves a second fell to 430.

The log has every write, but not what a reader needs. It names objects and not keys. A large collection's parts do not name their key. A hub keeps only an epoch's last value of each object, so transactions have no edges. And no order within an epoch is stored.

## Options
| Where changes are kept | Verdict |
|---|---|
| A queue that writers push to | The trial above |
| A ring at each home, of the writes that it applies | Costs the log nothing. But it has no transactions or keys, and is lost with a home and its standby |
| **Chunks, as objects in the records' own epoch** | A watched write is logged twice. Durability, standbys, checkpoints, rebuilding and resizing come with no new code, and a chunk survives exactly if its records do |

**Notes are derived, not collected.** The design had each collection report its edits as it made them. Instead, `body/describe.rs` compares the objects that a transaction found with those that it leaves, and `tree/diff/` does so for parts.
So a savepoint, a failed Redis command, a procedure at a hub, the sweeper and any writer yet to be written are all right, with no hook to forget. A body need not know what is watched, so a watch cannot race with it.
The price is that a transaction cannot describe parts that it never held. A dropped subtree is told by its count, and a renamed large collection says "read again". So does any kind that the comparison does not know.

**Stamps are a Lamport clock that rides on objects.** Two transactions of one epoch in different cells are ordered only if an object or a copy passed between their hubs. So each such departure carries the sender's counter. No clock and no message is added.
In a trial of the design the order was serial in 700 seeds, and with departures unstamped 13 of 30 failed.

**The watched prefixes are in the view.** So all hubs and members begin at one epoch, which is the first that a reader may ask for. That costs a view change for each order, and no transaction reads anything to learn of it.

**Ids that end in `0xfeed` are reserved.** A piece of a chunk needs 31 bits for its epoch, 12 for its cell and 5 for its number, so 16 are left for the mark. One key in 65,536 hashes to such an id and gets its neighbour, and an older log's are moved as they are read.

**A floor marks what was dropped.** Each home drops its own oldest pieces, and empties the newest of them in place. That is in the same shard and epoch, so no state lacks a piece and shows no sign of it. A floor object of its own might lie in another shard after a split.

**Readers are served by their hubs,** which fetch each stretch once, unfiltered, and filter it for each. A refusal, and the present position, wait for a fresh epoch, since a hub that is cut off could give a stale one.

A note has a subject, which is a name, everything or unknown. Messages that a transaction publishes would be a fourth.

## What it costs
While nothing is watched, a record costs one test of an empty list. Stamps travel in a field that objects had already.
In a trial of the design with every `SET` watched, the log took twice the bytes, and the nodes 9 to 29% more processor time.

## How we know
`harbor sim --feed` keeps three mirrors through every kind of fault, and compares each with the committed history after every commit. Its operator sometimes keeps little, or stops watching; otherwise no reader may be refused.
300 seeds had 317,199 transactions and 1,874 views.

| Planted bug | First seed that caught it |
|---|--:|
| A hub yields an epoch before every home has answered | 2 |
| The notes of a void record are kept | 55 |
| Pieces are dropped with no floor | 7 |
| An object leaves its hub unstamped | 2 |

The simulator has objects and no keys. So `tree/diff/tests.rs` applies random edits to collections and replays their notes, and [the audit](audit.md) has mirrors on real processes.

## What we got wrong
- **A guest described its changes as the simulator did,** by object id, since only a member was given the library's describer. Its commits were then missing from the feed, with no error. The first test of a mirror beside a writing guest found it, before users could read.
  The default now describes every change as unknown, so such a slip is a gap.
- The design's planted bug, a note that outlives a rollback, cannot be written once notes are derived. The void record took its place.
