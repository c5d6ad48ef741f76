# Tables: rows that keep their own indexes

**Decision.** A table is a collection. Each row is a part of its own, and one B+ tree holds the order by key and every index. The root lists the indexes by the names of their fields, so the table computes them from the stored CBOR, for any language.
An index whose values rise is kept in 32 stripes. A writer that overfills a leaf leaves the split to a transaction of its own. The protocol knows nothing of any of this. The code is in `crates/harbor/src/tree/table/`. [Rows as JSON](records.md) have an entry of their own.

## The problem
A planner asks for "all containers of this vessel", and "this block, by departure". Each writer had to keep a `Map` by hand for that, and one that forgot left it wrong, in silence.
It was slow too. With 256 writers on three nodes, plain keys took 14,000 to 52,000 writes a second, and rows with an index by owner and one by time took 300 to 820, with 1.7 retries each.

A throw-away trial found what each cause was worth. It had one to six runs of 2 s, on three cores of a busy machine:

| A row with two indexes | A second | Retries each |
|---|--:|--:|
| In maps that are kept by hand | 300 to 820 | 1.7 |
| With all parts declared | 1,240 | 0.5 |
| And the index by time in 64 stripes | 1,700 to 6,600 | 0.2 |
| And no tallies | 3,100 to 9,800 | 0.1 |
| **And splits put off** | **11,000 to 13,100** | 0.00 |
| The same, just after a bulk load | 3,600 to 4,200 | 0.03 |
| The same, without stripes | 2,700 to 3,000 | 0.3 |

Smaller leaves gained nothing.

## What it costs
All of this is from the development profile, on three nodes of one 32-core machine at a load of 80 to 100 from other work. So trust the ratios, whose sides ran in turn, and not the rates.
`crates/harbor/examples/table_figures.rs` has 256 writers in four guests, which declare nothing, for 2 s a case. Plain keys took 9,900 to 14,700 writes a second.

| With an index by owner, and a rising one by time | Aim | 200,000 rows, three runs | 2 million, one run |
|---|--:|--:|--:|
| Inserts just after the load, as a share of plain keys' rate | 0.25 | 0.28, 0.35, 0.29 | **0.22** |
| Later inserts | 0.25 | 0.29, 0.29, 0.34 | 0.28, 0.27 |
| Retries for each insert | 0.05 | 0.000 | 0.000 |
| A change of another field, against the same of a plain key | 0.8 | **0.73, 0.72,** 0.84 | 0.88, 0.91 |
| A change of the owner, against that too | | 0.44, 0.48, 0.42 | 0.47 |
| A range of 100 rows, with one reader and no writer: p50 / p99 in ms | 5 | 0.6 / 2.7 to 4.4 | 0.6 / **5.4** |
| The newest 100, from 32 stripes | 5 | 0.8 to 1.1 / 1.6 to 2.9 | 1.3 / 3.7 |

Later, at a load of 40 and with 200,000 rows, inserts had 0.35 and 0.36, and changes of another field 0.98 and 1.07.
A change of another field has two objects, the row and the root, where a plain key has one. We did not try 64 stripes, as the trial had: a run may guess at only about 60 parts in a trip.

**The yard,** in Python, with 100,000 rows and 64 planners in two processes. A move of [the example](../python/examples/yard.py) changes two stacks, a row, an index and a crane's queue, and the feed is its log.
It had 0.61, 0.50 and 0.51 of the rate of a move of plain keys alone, with 1.03 runs a commit. Three later runs on a busier machine gave 0.62, **0.36 and 0.45.** With maps and a log that were kept by hand it had under a tenth.

**An import** has [a section of its own](#loads).

**A map,** with 256 writers and 200,000 entries:

| Retries each | Splits put off | And the tally added at the end | And leaves of 16 times their size | And the two changes below |
|---|--:|--:|--:|--:|
| A random key | 0.027 | 0.000 | 0.002 | 0.000 |
| One removed, and one added | 0.85 | 0.11 | 0.08 | 0.11 to 0.20 |
| A key that rises | 0.16 | 0.27 to 0.57 | 0.23 to 0.42 | 0.06 to 0.19 |

A map has no stripes. We guessed that its last leaf filled up while its split waited in the queue, but more room gained little. Two other causes were then mended together:
- The piece with the asker's key kept the leaf's number. By then that was an early piece, so all who waited had the wrong leaf. Now the last keeps it, if the key was near the end.
- A writer with a stale hint read its way down, and lost its run to the next split while it queued. It now only peeks, as a table's does.

The rest was [the tally](#a-maps-tally). The columns were measured at different loads. With 64 writers in Python, a removal and an insert took 1.02 to 1.05 runs.

## The shape
| Question | Options | Chosen, and why |
|---|---|---|
| Where the order lives | Ordered keys in the protocol; indexes kept from a feed; the collections' tree | **The tree.** The first needs range locks at every vertex, and puts rising keys on one home. The second is not serializable |
| Where a row lives | In a leaf; under a plain key; in a part | **A part, numbered by a seeded hash of its key.** A change of other fields then moves one small object, as a plain key's does. A plain key could be written past the indexes |
| How many trees | One for each index and stripe; or one for all, with a prefix of two bytes | **One.** The collector, copies and restores already follow one top. And a small table's 32 stripes share a few leaves, so its ranges stay cheap. The price is that its writers share those leaves too |
| Who computes an entry | A closure in each handle; or the table, from names | **The table.** A closure cannot be stored, so a writer without it would have to be refused. No index can be of a computed value: store that as a field |
| A row that lacks the field | Index it as `None`; refuse it | **Refuse, unless the index is `optional`.** With a default in its type, it would read back as 0, and not be found by 0. That also catches a misspelt field |
| Numbers | As a map's keys, with all integers first; or by value | **By value.** A row may hold `14` where a query says `14.0`. Python's `Map` bridges that with further reads, which conflict. A row's key may hold no float |
| Times | As text; guess from the text; declare | **Declare,** which Python does from the row's type. As text, `12:00:00.5Z` sorts before `12:00:00Z`. A guess would make two different strings equal. [Where the type is hidden](order-of-times.md), the text now decides |
| The number of rows | Tallies; or none | **None.** They doubled the retries. `count` reads the entries |
| How the collector finds rows | Keep the seed until last; or name the part in each entry by key | **Name it,** in eight bytes. The collector then needs to know nothing of a leaf. No node of a tree has such a number, so a false match finds nothing |
| A salvage | Mend the tree; or keep the rows, and index them again | **The rows.** An index then cannot disagree with them. A unique one that they break is left unbuilt |

**An index is added** by listing it as building. Every operation reads the root, so all later writers keep it. Batches of 1,000 older rows follow, each listed in one transaction and entered in the next, so that neither holds the leaves by key while it waits for others.

**A write peeks at all its leaves before it reads one** (`tree/gather.rs`). So a stale hint costs trips, and no run.

## Splits that are put off
A split needs the leaf's parent and a new name. Its writer has read the leaf by then, and loses its run if that changes during the trip, as a busy leaf does. All who are queued behind it find the same.

Now a leaf of a table or a map may grow to 16 times its size, or to four if one run fills it. The writer that takes it past each further kilobyte asks its own node for a split, which declares its parts, and so loses nothing. The stored form is the same.
A request that is lost is made again by a later writer. Redis's commands but for a table's, procedures and batches still split at once, and so does a removal that merges two leaves.
Any split now leaves its pieces at most 70% full. After a bulk load they had been full, so that each next insert split one.

## Loads
With `extend`, 320,000 rows with two indexes took 33.6 s in batches of 10,000, and 30.1 s with two in flight. Redis with `appendfsync always` took 19.9 and 17.9 s in turn, with the stacks as well. With maps it had taken 129 s.
A profile of 200,000 rows showed three costs, one after another:

| For each row | µs | Why |
|---|--:|---|
| Python's check that it reads back equal | 20 | Four conversions and a walk, for each row by itself |
| The body in Rust | 19 | A batch rewrites a leaf for each row that falls apart from the others. So 2 million rows took 373 s, twenty times as long as 200,000 |
| The hub and the member | 19 | Each of a batch's four or five trips asks for all its objects again |

| Option | Verdict |
|---|---|
| Batches in flight | They want the same leaves, and give them up between trips. Four of 1,000 rows ran 2.6 times each, and took 27.5 s where one at a time took 16.5 |
| Build the table under another key, and rename it | Atomic, but the feed could only say "read again", and nobody could write meanwhile |
| Load with no index, and then backfill | The backfill goes by key, so it rewrites as many leaves, and reads each row again |
| **Put the entries off, and add them sorted** | Each leaf is written once. It needs to know that no row has changed meanwhile |

So an index of an empty table may be *loading* (`tree/table/load.rs`). Every writer reads the root, and any but the loader turns that into *building*. The loader then drops its entries, and backfills. A writer pays one write of the root, once.
Each of the loader's transactions counts a serial in the root up. So one that is repeated after `Unknown`, or that meets a table put back from older disks, is out of step and falls back too.
The price is that those indexes answer no query during the load. So a load of one batch, or into a table that has rows, keeps them as it goes.

Three smaller changes came with it, and were not timed apart:
- A batch learns from the tree which keys exist, and fetches the new rows' own parts last. So only one trip has them.
- A thread stores one batch while the caller encodes the next.
- Python copies each flat dataclass, and checks 128 at once. We first checked the records themselves. A test with a generator that yields one object again and again showed that all rows then got its last value.

The body in Rust now takes 7.5 µs a row, and the hub 4. Python's own thread is the limit.

Seconds for the 320,000 rows, on five nodes of the development profile, each in turn with Redis. The machine had a load of 40 to 100 from other work.

| | Harbor | Redis |
|---|--:|--:|
| `load` in Python, with no stacks | 7.7, 5.1 | 10.0, 6.9 |
| `harbor import` of CSV, with no stacks | 8.6, 7.0 | 10.0, 6.9 |
| [The example](../python/examples/yard.py), with its 80,000 stacks | **9.2,** 9.6, **11.7** | 8.1, 9.9, 9.5 |

**So the whole yard is about level with Redis, and not below it.** The stacks cost Python's thread some 3 s. A list of scalars now skips the check that it reads back equal, which cut the process's time from 11 s to 7.9 to 10.9.
At a load of 130 to 170 the example then took 16.3, 14.4 and 9.8 s against 8.6 to 8.9, so its gain was not shown. 2 million rows took 55 s, at a load of over 300. An export of the 320,000 took 2.8 s, and one query of them all 6 s in Python.

### With release builds
The figures above had the development profile against Redis's release. `scripts/bench-yard.py` ran the example's 320,000 rows and 80,000 stacks with thin link-time optimization, three times each in turn, while other builds were paused.

| | Harbor | Against | Share | Aim |
|---|---|---|---|---|
| The import, in seconds | 6.9, 7.4, 6.2 | Redis: 9.3, 9.9, 9.4 | 0.75, 0.75, 0.66 | 1 at most |
| Moves a second, by 64 planners in two processes | 2,209, 1,894, 1,870 | Bare: 7,862, 6,359, 4,971 | **0.28, 0.30, 0.38** | 0.5 |
| `TABLE.SET`s a second, by 256 Redis clients | 5,183, 5,021, 4,757 | `SET`: 32,547, 29,963, 34,014 | **0.16, 0.17, 0.14** | 0.25 |
| A range of 100 by `TABLE.RANGE`, mean in ms | 4.6, 4.4, 4.3 | | | 5 |

Two earlier imports, at a load of 100 from other work, took 1.45 and 0.70 times Redis's.
At ten times the rows (3.2 million; one run, at a load of 80 to 150), the import took 146 s to Redis's 154, `TABLE.SET` ran at 0.23 of `SET` (1,971 a second to 8,464), and a range of 100 took 3.2 ms.
**A move misses its aim by more than before,** since the bare one gains more from the build. It makes four trips where that makes two. The profile of a planner's process is flat: the kernel, Python and the library have about a quarter each.
Both misses were then traced to [trips](#fewer-trips).

## Fewer trips
These figures are of release builds without link-time optimization, on five nodes of one 32-core machine **at a load of 70 to 120 from other work.** The sides of each ratio ran in turn.
Such a load slows a move of plain keys more than it does the whole one, so the shares will be lower on an idle machine, where they were not measured again.

### A move
Processor time of the planners for each move, with 100,000 rows, told which step costs what:

| A move with | Trips | µs |
|---|--:|--:|
| Plain keys | 2 | 411 |
| A table's row, and the feed | 2 | 395 |
| And a change of one index | 3 | 763 |
| And a crane's queue | 4 | 1,285 |

So a row and the feed are free. The tree's own code was under 20 µs. All else grew with the trips: the kernel from 116 to 260 µs, and even the same Python code from 190 to 275, as a run comes back to cold caches.

| Option | Verdict |
|---|---|
| Declare the queue | It saves the trip while the queue is small, but the queue then travels in all three turns: 1,062 and 856 moves a second, against 1,366 and 1,023 |
| A call by which a body says what it will want | Not built. Each user would have to know of trips |
| Put the push off | Not built. It helps only queues, and a full or spoiled one would fail after the body has returned |
| **Put the index's changes off until the next trip** | Chosen (`tree/table/later.rs`). No answer depends on them, unless an index is unique |

A run notes up to 24 changes, and each later trip brings their leaves as guesses. They are made before it next reads a tree, and at its end. So a body that changes k rows takes k + 1 trips, where it took 2k.
It also loses fewer runs, as it reads the leaves last: 1.004 to 1.007 runs a move, for 1.03.

One order would have become worse. A body that changes a row, and then reads a busy key that it has declared, would take its last trip after that read. So the first read of an object at hand fetches the leaves first.
A body that fixes the time after such a change, with no further read, may still lose one run to the trip at its end.

| Share of the bare rate, by `scripts/bench-yard.py` | |
|---|---|
| Before, with 100,000 rows | 0.23, 0.30, 0.43 |
| After | 0.56, 0.59, 0.69 |
| After, with 320,000 rows | **0.40, 0.48,** 0.57 |
| The same, at a load of 35 to 70 | 0.53, 0.61, 0.50 |
| One build, with this change on and off | 0.60 and 0.37; then 0.45 and 0.47 |

**So a move is about at half, and not safely above it.** Three trips are the least, since the stacks name the row, and the row its leaves. Beside them it logs two leaves, and a queue's end of up to 8 KiB, which nobody drains here.

### The Redis port
`TABLE.SET` declared only the root. It took a trip for the row and one for the leaves, and split a leaf at once.
Now the table commands declare the row, and the leaves that a new row needs, and their splits are put off. What tells a new row from a changed one is the table's last such write, as in the library, and that note has moved to the hints.

A profile of `TABLE.RANGE` had 63% in the kernel. Each row was turned into JSON on a spare stack, within which its reading took a second. Only one was kept, so each row mapped and unmapped 4 MiB. Both are kept now.
These changes were not timed apart.

| 100,000 rows, three runs each | Before | After | After, 320,000 rows |
|---|---|---|---|
| `TABLE.SET` by 256 clients, as a share of `SET` | 0.23, 0.24, 0.27 | 0.35, 0.42, 0.40 | 0.32, 0.36, 0.29 |
| Retries each | 0.19, 0.05, 0.025 | **0.12,** 0.013, 0.005 | |
| A range of 100, in ms | 4.5, 3.1, 3.8 | 1.6, 0.9, 1.2 | 0.9, 1.5, 1.3 |

The first run puts all its keys where the table has none, so they share a few leaves until those have split.

### A map's tally
A writer of a rising key comes with the last leaf and a tally. If that leaf has split meanwhile, it fetches the right one. But the tally was only a guess, and guesses go at the next trip. So it read the busy leaf, went back for the tally, and lost its run.

Our first fix kept the tally while a stale hint was mended, and gained nothing: 0.13 and 0.06 retries, against 0.10 and 0.001. We then suspected that splits starve. Counts showed that no writer split a leaf, and that 626 lacked the tally where only 541 had mended a hint.
Another writer of the same process had mostly mended it already, and the trip for the new leaf went without the tally. Now both ways are one.

With 256 writers and 20,000 entries, retries for each insert went from 0.29, 0.17 and 0.05 to 0.018, 0.012 and **0.062.** With 200,000 entries three runs had 0.000. The rate did not change: one leaf takes one writer at a time.
A handle that has never seen its map has no tally to keep, and still takes that trip.

### The import, and the library
At a load of 70, the yard's 320,000 rows took 1.04 and 1.05 times as long as in Redis, and before these changes 1.02 and 1.11. At a load of 110 they took 1.04 to 1.38 times, and at 35 to 70 they took 1.18, 1.11 and 0.94.
Python's thread worked for 3.8 of 8.3 s, and waited for the rest: each batch follows the last, through six processes that wait for a core, where Redis has two. Batches in flight [had lost](#loads).

In the library, with 200,000 rows, inserts ran at 0.36 and 0.37 of plain keys with no retry, and changes of another field at 0.89. A range of 100 took 0.9 ms, and 3.1 at p99.

### Undeclared keys
The two worst rows of [the table of features](../docs/features.md) are a first walk over 10,000 keys, which takes a round trip for each. If that ends within a second the script times further rounds, which are [read ahead](reading-on.md), and shows their median.
So one run had 63 and 95 ms through Lua, where another had 1,200 and 1,800. Nothing can foretell the keys of a Rust body, or of a script that fails at a missing key.
A script that only writes could have dry runs that widen as they fill. That was not built.

## Large queries
A row is a part, so a query may have 40,000 rows and leaves. A transaction that writes nothing may also discover keys in the place of parts, up to 50,000 in all. That took one flag in the library, since the protocol never told the two apart.

**Beyond that it is a long read** (`member/long_reads.rs`). A run that [reads on](reading-on.md) keeps its pieces at its member, in case it must take a turn and compare them. A long read can never take one, so the member keeps nothing, and the run stands only if it ends in the snapshot in which it began.

| Option | Verdict |
|---|---|
| Raise the limits | A turn, a packet and a member's event loop all go over the whole set |
| Let any large read enter a snapshot at once | A body that reads thousands and then writes would lose runs that it keeps today |
| Have the library submit it again | Each transaction would pay to keep its body and its callback for that |
| **Begin again, where it would have been refused** | The usual path is as it was. A long read wastes one run, of 50,000 objects at most |

We had feared unbounded retries. Each new snapshot counts as a retry, so the token comes as for any body, and under that it is refused.
The library cannot know how many rows fit in a piece. So the member cuts each request to 4,096 objects, and to 64 once a piece has been refused for its bytes. The body asks again for the rest.
A run that comes to write after all begins once more as an ordinary one, since the data may have shrunk, and only that way is a refusal a true read.
Redis's bodies are left out, for their memory is the node's.

A story ends the view in the midst of such a read, and catches the planted bug of going on in a new snapshot. A true one needs 64 MiB of values, so in one random run of 19 a reader becomes long at its first discovery. Those catch that bug too.

A scan by prefix is filtered at the homes, by a function that the library gives the core. Each page looks at as many objects as before, so no poll takes longer.
The homes still walk all objects. So ten keys of 100,000 take about a tenth of the time that all of them take: at a load of 35 to 80, three runs of five were just over that, as with 59 ms against 511.

Python's `snapshot` has the items of collections. Their parts do not have the prefix, and a snapshot cannot be walked twice. So it tries a filtered walk, and holds back up to 16 MiB of it. If that meets a large collection, or has more, it begins again with no filter.

## How we know
- A model test runs writes, batches, all forms of query, a drop and a build of an index, copies and the collector against a `BTreeMap`, through stale hints, with splits that come late or never.
- `harbor sim --collections` has a table in seeds 300 to 499 of each 500. Its clients keep copies of the rows under plain keys, race for a free berth and for unique seals, and rebuild an index, under the usual faults. No part may be left.
- Another runs loads among other writers, backfills, repeated batches and lost disks. It catches a planted writer that does not end the load.
- In seeds 400 to 499 of each 500, the simulator's clients also empty the table and load it, among the other writers. They have not been shown to catch that planted writer. The audit's `--loaders` load 60,000 rows, and read them all at once while cents move between them.
- The first two catch two planted bugs: a range that skips a stripe, and a row that keeps its old entry.
- In the audit, each body of the library that declares nothing also keeps a table with two indexes, and checks it against a plain key. No bug is planted there.
- A test of the library mixes changes that are put off with queries and savepoints, and the simulator's clients query a row that their run has just written. No bug is planted in that mechanism.
