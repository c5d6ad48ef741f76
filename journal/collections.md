# Collections: a queue and an ordered map, built from objects

**Decision.** A small collection is one object, the value of its key. A large one keeps only an id there, which every operation reads and none writes. The rest is in hidden objects, its *parts*: a B+ tree, and
for a queue its two ends. A node remembers inner nodes as *hints*, so an operation usually asks for all its objects at once. A dropped collection goes on a garbage list in the same transaction, and is deleted later.
The protocol knows nothing of any of this. Redis's lists, hashes and sets are the same structures. The code is in `crates/harbor/src/tree/`, and the typed API in `collections/`.

## The problem
A list or a hash was one object, so each change moved and logged all of it. A queue of 9,000 items was 90 times slower than in Redis, and full at 1 MiB. The library had no collection at all, and so no "next free slot after 14:00".

A textbook tree of objects would not do. A body finds each level by [discovery](discovery.md), which costs a trip, and loses the run if what it has read changes meanwhile. So the design is mostly about what an operation need *not* read.

## What it costs
All figures but [those of a quiet machine](#on-a-quiet-machine) are from a 32-core AMD EPYC virtual machine at a load of 20 to 70 from other work. Rates swung threefold from one minute to the next, so most choices went by processor time. `scripts/bench-collections.sh` repeats them.

**A million items against a hundred**, on one durable node, a transaction for each operation. The aim was twice at most. These are the least and greatest ratios of three rounds.

| | Push | Pop | Insert | Range of 10 |
|---|--:|--:|--:|--:|
| One at a time: elapsed | 0.93 to 1.11 | 0.96 to 1.29 | 0.96 to 0.99 | 1.24 to 1.74 |
| processor | 0.96 to 1.11 | 0.97 to 1.06 | 1.01 to 1.11 | 1.33 to 1.48 |
| Twenty at a time: elapsed | 1.00 | 0.99 to 1.01 | 0.98 to 1.04 | 1.24 to 1.44 |
| processor | 1.09 to 1.10 | 1.05 to 1.08 | 1.14 to 1.15 | 1.16 to 1.24 |

That is met, with a handle that is kept. The disk was slow then, which flatters the writes: in an earlier run with syncs three times as quick, the worst was an insert's 1.58.

**Against `SET`**, at 100,000 items of 16 bytes, on five processes with ten connections each. The aim was half its rate or more. Thousands a second, in three rounds:

| | `SET` | `LPUSH` | `HSET` | `HSET`, new field | `GET` | `HGET` |
|---|--:|--:|--:|--:|--:|--:|
| One command at a time | 8.2, 40, 20 | 6.2, 28, 9.8 | 5.3, 29, 11 | 11, 25, 9.0 | 89, 95, 40 | 87, 87, 35 |
| As a share of `SET` | | 0.76, 0.68, 0.50 | 0.65, 0.71, 0.55 | 1.29, 0.62, 0.46 | | |
| Pipelines of 16 | 117, 96, 269 | 39, 42, 86 | 31, 30, 90 | 20, 35, 64 | 261, 599, 1,055 | 142, 355, 496 |
| As a share of `SET` | | 0.33, 0.44, 0.32 | 0.26, 0.32, 0.34 | 0.17, 0.36, 0.24 | | |

**That is met without pipelines, narrowly in the worst round, and missed with them.** Earlier runs had single rounds as low as 0.38. The causes of the miss:
- An `HSET` moves and logs a leaf of 1.5 KB, where a `SET` has 40 bytes. The profile is copying and the kernel's network code.
- All pushes take turns on one end, and 50 pipelines hold more than an end does, so most of them meet a full one. Since a change to the scheduler (b459b7e), that costs 29 to 33 µs a command, where it was 18 to 24 (six pairs).

### On a quiet machine
807da58 on a 32-core AMD EPYC virtual machine with nothing else running. The verdicts are the same.

A million items against a hundred, in three rounds ([data](../results/collections-library.csv)). A lone write took about 0.3 ms.

| Elapsed | Push | Pop | Insert | Remove | Range of 10 |
|---|--:|--:|--:|--:|--:|
| One at a time | 0.98 to 1.02 | 0.97 to 1.03 | 1.08 to 1.13 | 1.03 to 1.07 | 0.97 to 1.23 |
| Twenty at a time | 1.07 to 1.10 | 1.05 to 1.07 | 1.22 to 1.25 | 1.21 to 1.27 | 1.23 to 1.27 |

No ratio of processor time was over 1.28. Against `SET`, in thousands a second ([data](../results/collections-redis.csv)):

| | `SET` | `LPUSH` | `HSET` | `RPOP` |
|---|--:|--:|--:|--:|
| One command at a time, two runs | 29, 30 | 18, 18 | 22, 22 | 20, 21 |
| As a share of `SET` | | 0.62, 0.61 | 0.79, 0.72 | 0.72, 0.71 |
| Pipelines of 16, one run | 291 | 109 | 89 | 115 |
| As a share of `SET` | | 0.37 | 0.31 | 0.39 |

**Only one run of three finished.** We had allowed each 60 s, which was too little: the third needed all of it, and only 16 s of that were the timed commands. The first was stopped before it had printed a rate, and the second before its pipelined rates.
So pipelined `LPUSH` and `RPOP` finished once, in under 2 s each. They have timed out on an overfull machine, and one run does not rule out a stall.
The other 44 s seem to go to filling the collections. On a busy machine, a `ZADD` of 1,000 members took 23 ms on an empty set and 136 ms on one of 14,000, while an `RPUSH` of 1,000 stayed near 20. [The cause was a trip for each split](collection-writes.md).

## The shape
| Question | Options | Chosen, and why |
|---|---|---|
| What is under the key | The tree's top; or an id alone | **An id.** A top changes with every split below it, and all who read the key would conflict with that. `RENAME` is one write either way |
| How to trust a remembered path | Read every node on it; or give each leaf its range of keys | **Fences in the leaf.** An operation then reads the key and one leaf at any size, and a split disturbs only that leaf's users. A fence may be too narrow, never too wide, so removing a leaf need not touch its neighbours |
| A map's length | One counter; counts in inner nodes; reading all leaves; tallies | **32 tallies, summed.** With the first two, all inserts conflict. The third cannot count a million. Any tally gives the right sum, so a writer takes the one for its key's place in the tree, and distant keys never share one. By hash, one pair in 32 would |
| Ranks | Always; or only where needed | **Only sorted sets and a queue's middle have counts.** Their writers all meet at the top |
| A queue | Linked chunks; numbered chunks; two ends and a counted tree | **The last.** `LINDEX` would walk a linked list, and `LREM` leaves numbered chunks uneven. Each end counts what it has moved to the tree, so the length needs the ends alone. They conflict only if both visit the tree at once |
| A cursor for `HSCAN` | State on a node; or a number that is a place | **A field's key begins with its hash,** so the cursor works on any node. A small hash also numbers its fields, to list them in Redis's order |
| Keys of a map | Any serde type; a trait of our own | **A trait, with tagged values.** Serde would sort an enum by its variants' names, or tie the form to one width of integer. Python needs to read keys without their type |

**`WATCH`** needs no new rule. [A library write leaves no mark](envelope.md#marks), and a watcher gives one to a key that has none. A write within a large collection takes the root's mark away if it has one. So the root is written only after a `WATCH`.
A turn that is not pinned would lose its keys by fetching new parts, so it [leaves a small collection overfull](bugs/131-watch-loop-that-makes-a-collection-large.md), for the next write to split.

## Foresight
Before a Redis transaction is submitted, its node looks up the likely parts in its hints, and declares them. So `HGET` stays on a snapshot, and a pipeline of `HSET`s takes one turn. Microseconds of processor a command, on all five nodes, in three runs:

| | `LPUSH` | `HSET` | `HSET`, new field | `HGET` | `SET` |
|---|--:|--:|--:|--:|--:|
| Alone, with | 112 to 154 | 123 to 210 | 147 to 242 | 52 to 81 | 84 to 124 |
| Alone, without | 236 to 276 | 156 to 250 | 267 to 353 | 74 to 96 | 85 to 145 |
| Pipelines of 16, with | 17 to 32 | 48 to 61 | 74 to 93 | 9 to 11 | 10 to 18 |
| Pipelines of 16, without | 29 to 32 | 113 to 140 | 197 to 317 | 37 to 41 | 11 to 13 |

Hints live in a library handle, or in a node's Redis server. One table for the process would have made the simulator's runs depend on each other.

## How large a leaf
The same measure, for pipelines of 16 ([the patch](../experiments/collections/README.md)):

| A map's leaf | `HSET` | `HSET`, new field | One transaction can read about |
|---|--:|--:|--:|
| 512 bytes | 27 to 31 | 93 to 112 | 3.5 MB |
| 1 KiB | 32 to 40 | 74 to 96 | 7 MB |
| **2 KiB** | 48 to 61 | 74 to 93 | 14 MB |
| 4 KiB (two runs) | 81 to 99 | 107 to 112 | 28 MB |

Small leaves are cheaper to log, but split more often, and a transaction then had only 10,000 objects ([it has 40,000 parts now](bugs/97-limits-lower-than-published.md)). We kept `HGETALL` of 100,000 fields of 100 bytes possible. No size brought pipelined `HSET` down to twice the cost of `SET`.

| A queue's end | 2 KiB | 4 KiB | **8 KiB** |
|---|--:|--:|--:|
| `LPUSH`, six runs | 40 to 76 | 36 to 46 | 21 to 31 |

Here larger is better, and 16 KiB was no better than 8. When an end is full, *everyone* in its queue finds so, and gives the turn back to fetch the tree. An end also holds 512 items at most, so that a queue of a thousand numbers does have two.

## Many writers of one map
Distant keys did conflict, in two ways. A split [lost its writer's run](tables.md#splits-that-are-put-off). And a body that removed one key and added another had read a tally by the time that it fetched its second leaf. With 256 writers on 32 tallies, it lost that run five times in six.
So a body of the library now only notes what it will add to a tally. Each of its trips brings the tally along unread, and it adds at its end, or before it asks for the length.

## Garbage
Any write can drop a collection: `SET`, `RENAME` over it, an expiry that a reader meets, a restore. And `or_else` or a failed script can take that write back.

| Option | Verdict |
|---|---|
| Delete the parts in the same transaction | It may not touch so many |
| Each such write lists the garbage | A dozen places, and each must be undone with its write. `RENAME` must be told from `DEL` |
| Scan all objects for parts with no owner | Needs an owner's record that follows `RENAME`, and an hour for ten million objects at the expirer's pace |
| **At its end, a run compares the roots that it found with those it leaves** | One place, with no history to undo |

The list is one object. The root of the view looks at it every 5 s, by a snapshot, and then deletes 48 parts in a transaction, and twice as many in each next, up to 4,096. `LTRIM` puts whole subtrees there unread. A root is padded to 96 bytes, so that a deletion never grows the data, and a full cluster allows it.

**A long range of a sorted set** goes there too. Its members' names stay in the tree until the collector comes to the dropped leaves ([bug 96](bugs/96-sorted-set-cannot-be-trimmed.md)).

**A restore gives every collection a new id.** Otherwise, in a cluster that had dropped the collection since the backup, the collector would delete the restored parts.

**`COPY` copies every part,** and fails beyond what a transaction holds. Sharing parts would need counts of references, and a leaf would no longer prove by its name whose it is. We did not build it.

## Wrong guesses
- The collector first took 48 parts at a time, as that always fits. But it waits for the list among all who drop a collection. Ten clients that each wrote and deleted a hash of 200 fields outran it for good: 62 MiB in 12 s, and rising.
  With large steps the same load leaves 15 MiB at most, the garbage of one pause.
- A Redis command that made a large collection first fetched each new part as it split. A trip asks for all objects so far, so that was quadratic: `ZUNIONSTORE` of 20,000 members took 1.5 s, and of 270,000 over two minutes.
  Now a new collection's parts come in one trip at the end: 0.4 s. [Later](collection-writes.md) that was done for old collections too.
- New parts were first named by the splitting node's *parent*. But other nodes change the parent, so the remembered name was nearly always stale, and a split took two trips or more. Now a node names its own pieces, and a test counts the trips.
  On real processes the gain was within the noise: 70 to 77 µs before, and 60 to 80 after.
- We expected smaller leaves to help inserts. They do not: a split in a pipeline costs as much as some twenty commands, since all the pipeline's objects are asked for again.

## How we know
- Model tests run both structures against `BTreeMap` and `VecDeque`, through several sets of stale hints, and then demand that no part is left. Random commands on large lists and hashes are compared with a real Redis.
- `harbor sim --collections` adds Redis clients and the collector to the random faults. Each block counts itself, so the order is known, and every reply is replayed. 2,000 seeds passed.
  Four bugs were put in by hand, to see that it can fail. Of 40 seeds, 26 found a hint trusted without its fence, 27 a mark left on the root, 25 a trim that lists no garbage, and 17 a collection leaked by the transaction that made it.
  The typed handles are tested on real nodes only.
- [A fuzzer](fuzzing.md) mangles roots, parts and keys.

## Known limits
- A cluster that is full may refuse to remove a map's entry, if that would make the first use of a tally.
- A restore that is aborted may leave parts with no root, which nothing collects, and roots that lack parts, which can only be deleted.
