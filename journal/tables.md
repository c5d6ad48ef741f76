# Tables: rows that keep their own indexes

**Decision.** A table is a collection. Each row is a part of its own, and one B+ tree holds the order by key and every index. The root lists the indexes by the names of their fields, so the table computes them from the stored CBOR, for any language.
An index whose values rise is kept in 32 stripes. A writer that overfills a leaf leaves the split to a transaction of its own. The protocol knows nothing of any of this. The code is in `crates/harbor/src/tree/table/`.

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
`crates/harbor/examples/table_figures.rs` measures it. In one run of 2 s with 256 writers, three nodes and 200,000 rows, on a busy machine, inserts with two indexes had 0.37 of the rate of plain keys, and changes of other fields 0.94. A range of 100 rows took 0.6 ms, and 1.1 in stripes.

## The shape
| Question | Options | Chosen, and why |
|---|---|---|
| Where the order lives | Ordered keys in the protocol; indexes kept from a feed; the collections' tree | **The tree.** The first needs range locks at every vertex, and puts rising keys on one home. The second is not serializable |
| Where a row lives | In a leaf; under a plain key; in a part | **A part, numbered by a seeded hash of its key.** A change of other fields then moves one small object, as a plain key's does. A plain key could be written past the indexes |
| How many trees | One for each index and stripe; or one for all, with a prefix of two bytes | **One.** The collector, copies and restores already follow one top. And a small table's 32 stripes share a few leaves, so its ranges stay cheap. The price is that its writers share those leaves too |
| Who computes an entry | A closure in each handle; or the table, from names | **The table.** A closure cannot be stored, so a writer without it would have to be refused. No index can be of a computed value: store that as a field |
| A row that lacks the field | Index it as `None`; refuse it | **Refuse, unless the index is `optional`.** With a default in its type, it would read back as 0, and not be found by 0. That also catches a misspelt field |
| Numbers | As a map's keys, with all integers first; or by value | **By value.** A row may hold `14` where a query says `14.0`. Python's `Map` bridges that with further reads, which conflict. A row's key may hold no float |
| Times | As text; guess from the text; declare | **Declare,** which Python does from the row's type. As text, `12:00:00.5Z` sorts before `12:00:00Z`. A guess would make two different strings equal |
| The number of rows | Tallies; or none | **None.** They doubled the retries. `count` reads the entries |
| How the collector finds rows | Keep the seed until last; or name the part in each entry by key | **Name it,** in eight bytes. The collector then needs to know nothing of a leaf. No node of a tree has such a number, so a false match finds nothing |
| A salvage | Mend the tree; or keep the rows, and index them again | **The rows.** An index then cannot disagree with them. A unique one that they break is left unbuilt |

**An index is added** by listing it as building. Every operation reads the root, so all later writers keep it. Batches of 1,000 older rows follow, each listed in one transaction and entered in the next, so that neither holds the leaves by key while it waits for others.

**A write peeks at all its leaves before it reads one** (`tree/gather.rs`). So a stale hint costs trips, and no run.

## Splits that are put off
A split needs the leaf's parent and a new name. Its writer has read the leaf by then, and loses its run if that changes during the trip, as a busy leaf does. All who are queued behind it find the same.

Now a leaf of a table or a map may grow to four times its size. The writer that takes it past each further kilobyte asks its own node for a split, which declares its parts, and so loses nothing. The stored form is the same.
A request that is lost is made again by a later writer. Redis's commands and procedures still split at once.

## Large queries
A row is a part, so a query may have 40,000 rows and leaves. A transaction that writes nothing may now also discover keys in the place of parts, up to 50,000 in all. That took one flag in the library, since the protocol never told the two apart.

**Any size was not built.** A run that [reads on](reading-on.md) may have to take a turn on all that it has read: if it meets an expired key, or its snapshot ends. Beyond what a turn holds it could only start over, with no bound on its retries.
Larger tables are read in pages with `after`, or in one state with [`snapshot_of`](../docs/feed.md).

A scan by prefix is filtered at the homes, by a function that the library gives the core. Each page looks at as many objects as before, so no poll takes longer.

## JSON
A Redis client gets the feed's JSON, which loses kinds: a NaN and a string look alike. So a write is read by the old value. What is unchanged stays as it was stored, and the rest must have the same fields and kinds.
That is less than we wanted, which was to refuse all that a library could not read back. An enum's variants and an integer's width are only in the user's program. To store a type with each table would close that, and is not built. Nor are an export and an import.

## How we know
- A model test runs writes, batches, all forms of query, a drop and a build of an index, copies and the collector against a `BTreeMap`, through stale hints, with splits that come late or never.
- `harbor sim --collections` has a table in seeds 300 to 499 of each 500. Its clients keep copies of the rows under plain keys, race for a free berth and for unique seals, and rebuild an index, under the usual faults. No part may be left.
- Both catch two planted bugs: a range that skips a stripe, and a row that keeps its old entry.
- In the audit, each body of the library that declares nothing also keeps a table with two indexes, and checks it against a plain key.
