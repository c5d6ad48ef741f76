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
| **Chunks, as objects in the records' own epoch** | A watched write is in the log twice, but [its value only once](#each-value-is-logged-once). Durability, standbys, checkpoints, rebuilding and resizing come with no new code, and a chunk survives exactly if its records do |

**Notes are derived, not collected.** The design had each collection report its edits as it made them. Instead, `body/describe.rs` compares the objects that a transaction found with those that it leaves, and `tree/diff/` does so for parts.
So a savepoint, a failed Redis command, a procedure at a hub, the sweeper and any writer yet to be written are all right, with no hook to forget. A body need not know what is watched, so a watch cannot race with it.
The price is that a transaction cannot describe parts that it never held. A dropped subtree is told by its count, and a renamed large collection says "read again". So does any kind that the comparison does not know.

**Stamps are a Lamport clock that rides on objects.** Two transactions of one epoch in different cells are ordered only if an object or a copy passed between their hubs. So each such departure carries the sender's counter. No clock and no message is added.
In a trial of the design the order was serial in 700 seeds, and with departures unstamped 13 of 30 failed.

**The watched prefixes are in the view.** So all hubs and members begin at one epoch, which is the first that a reader may ask for. That costs a view change for each order, and no transaction reads anything to learn of it.

**Ids that end in `0xfeed` are reserved.** A piece of a chunk needs 31 bits for its epoch, 12 for its cell and 5 for its number, so 16 are left for the mark. One key in 65,536 hashes to such an id and gets its neighbour, and an older log's are moved as they are read.

**A floor marks what was dropped.** Each home drops its own oldest pieces, and empties the newest of them in place. That is in the same shard and epoch, so no state lacks a piece and shows no sign of it. A floor object of its own might lie in another shard after a split.

**Readers are served by their hubs,** which fetch each stretch once, unfiltered, and [search it for each](serving-readers.md). A refusal, and the present position, wait for a fresh epoch, since a hub that is cut off could give a stale one.

A note has a subject, which is a name, everything or unknown; or [a channel](messages.md), or [the patches](restoring-to-a-moment.md) for a backup.

## What it costs
While nothing is watched, a record costs one test of an empty list, and one for a message. Stamps travel in a field that objects had already.
By count, it is then one byte in each record on the wire, no byte in the log, no message, and no call of the describer, which a test in the simulator forbids. The main job was not timed with the feed's code taken out.
In a trial of the design with every `SET` watched, the log took twice the bytes, and the nodes 9 to 29% more processor time.

The builds below are release builds without link-time optimization, on 32 cores where other builds were paused, unless the text says otherwise.

### Five nodes
`crates/harbor/examples/feed_times.rs` ran for 2 s at a time, with the feed of d4e025d9. It fails unless every reader gets each commit once, in one order. A delay runs from the writer's acknowledgement to the reader.

| Writers | Readers | Commits a second, in three runs | p99 delay, ms | The same with e2ea87f2, at a load of 80 to 107 |
|--:|--:|---|---|---|
| 256 | 1 | 26,478 / 55,199 / 57,341 | 5.5 / 2.4 / 2.1 | 8.4 / 17 / 22 |
| 8 | 1 | 1,570 / 3,390 / 3,056 | 1.1 / 0.5 / 0.7 | 13 / 5.4 / 9.6 |
| 1 | 1,000 | 195 / 256 / 237 | 2.3 / 2.1 / 1.9 | 17 / 17 / 18 |
| 8 | 1,000 | 1,020 | **10.7** | |

The aim of 10 ms holds in nine runs of nine. A tenth, with a million deliveries a second, just missed it. The last column was not taken in turn with these, so **we cannot say how much is the code and how much the quieter machine.**

Later runs were beside many builds, so they had a raised priority. The first set is of 46a7d4b4, and the second of 254f6e77 in the tests' build.

| Writers | Readers | Commits a second | p99 delay, ms, at `nice -10` and a load of 70 to 90 | At `nice -19` and 115 |
|--:|--:|---|---|---|
| 256 | 1 | 33,000 to 48,000 | **10.2** / 9.8 / **10.2** | 7.3 / 3.1 / 3.3 |
| 8 | 1 | 1,800 to 3,100 | 3.4 / 3.4 / 1.6 | 4.1 / 1.7 / 6.3 |
| 1 | 1,000 | 220 to 260 | 5.6 / **13** / **17** | 4.5 / 5.0 / 4.9 |
| 8 | 1,000 | 1,100 to 1,500 | **87 / 28 / 73** | **34 / 24 / 42** |

The last row still misses the aim, and we had no quiet machine to try it on. In one run of it the hub used under half a core, and all readers together about one, with a flat profile.

### The main job, with every key watched
`scripts/bench-feed.py` watches all keys before they are loaded, and runs one `harbor changes`. Each row is one short run, which verified. On 600 nodes it had `--objects 2000000 --warmup 4 --duration 10`.

| Nodes | Offered a second | p50; p99, ms | Age of the reader's lines: median; p99, ms | |
|--:|--:|---|---|---|
| 48 | 15,000 | 20; 39 | 47; 73 | The tests' build. With e2ea87f2 on a busy machine, p99 was 345 and 3,020 ms, and the reader never caught up |
| 600 | 75,000 | 51; 100 | 88; 369 | d4e025d9. No backlog. The reader printed 97 MB a second |
| 600 | 112,500 | 5,017; 7,113 | 7,528; 9,611 | The same feed, before hubs served a share of their cell at each look. **It committed about 77,000 a second** |

Then only half the rate held. The cores were not the limit: 23% were idle, and describing took 0.4% of the samples. An epoch took 200 ms to be durable. A whole run cannot hold three quarters on this disk in any case.
The job writes [370 MB a second](where-the-time-goes.md), and notes are a little larger than their writes. So three quarters need about 590, of a disk that gives 520. That allows two thirds.

### Each value is logged once
| Option | Verdict |
|---|---|
| A piece refers to the writes in its block | A block keeps only an epoch's last write of each object, and a piece needs them all |
| Compress the block with a library | LZ4 looks back only 64 KiB, and a write may be a megabyte from its note. We did not try a wider one |
| Notes that name their writes | Every reader and home would have to join them, and patches would need their own way |
| **A write refers to the piece** | Such an *echo* exists only in the block, so only its decoder knows of it. Repeats are found by their bytes, which serves patches too (`log/echoes.rs`) |

In the simulator, a commit of four values of 160 bytes writes 7,159 bytes to five disks with nothing watched, and 9,523 with all watched. A test holds it to that.

**Three quarters of the rate now hold.** With thin link-time optimization, and otherwise as above, 600 nodes committed all of 112,500 a second, at a p50 of 44 ms and a p99 of 71, with no backlog, and verified.
The reader took 2 GB of lines, whose age was 85 ms at the median and 328 at p99. The disk took about 620 MB a second, new segments included. That is one run.
It had the other gains of the days between too, such as steady hubs, so **we cannot say how much is the echoes' own.**

On 48 nodes of 46a7d4b4, at a load of 110 to 120, all of 15,000 a second committed and verified in two runs with every key watched, as in two without. The p99 was 176 and 633 ms, against 181 and 179.

### What made readers faster
These came together, and were not timed apart.

- A reader asked for a page, its hub then asked the homes, and only the answer made the reader ask again. So it got a megabyte in two round trips, which take ticks. Now each asks ahead by one.
- A page and a fetch may have half a link's window, 8 MiB, and not 1. The readers of one process share that, down to a megabyte each.
- `harbor changes` had its node make the JSON, and quote it in more JSON. It now gets the notes as they are, and writes the lines while another thread fetches. A `set` is written straight out.

[`fetch-by-spans.patch`](../experiments/feed/fetch-by-spans.patch), on 821e1aea, goes further: a hub asks for spans of epochs that it sizes itself, four at a time, so that no home cuts a fetch short for the others. It passed 200 seeds.
But its only timing ran beside the whole test suite. There p99 was up to 19 ms with one reader, and 1.1 s at a million deliveries a second, and its run on 600 nodes did not end in time. It has shown no gain, so it stays out.

### Each way in, on inputs that nobody had tuned to
One run each on five nodes of 46a7d4b4, at a load of about 120, so only processor time counts. Each figure is seconds in the nodes + seconds in the client.

| | 500,000 keys of 40 bytes | 1,000 of 200 KB | 20,000 fields of ten hashes |
|---|---|---|---|
| Writing them, watched and followed | 5.2 | 15 | 1.4 |
| The follower of an archive, meanwhile | 0.2 | 0.7 | 0.06 |
| `harbor changes` | 0.1 + 0.09 | 0.8 + 0.3 | 0.01 + 0.02 |
| `CHANGES`, with no JSON parsed | 0.2 + 0.02 | 0.4 + 0.2 | 0.02 |
| Python's `changes`, as it is now | 0.1 + **0.8** | 0.2 + 0.2 | 0.05 |
| Python's `snapshot_of`, likewise | 0.1 + **1.2** | 0.08 + 0.07 | 0.03 |
| `harbor backup` | 0.3 + 0.1 | 0.3 + 0.4 | 0.01 + 0.01 |
| Half of the keys, by their prefix, from the archive | 3.0 + 0.7 | 4.2 + 2.3 | 0.05 + 0.04 |

Python was furthest from the others: a frozen dataclass sets each of its eight fields by a call. A change now keeps the `dict` that it came in.
In three runs in turn, on one node, a change took 2.0 to 2.2 µs and not 2.9 to 4.8, and a snapshot's key 1.4 to 2.2 and not 3.1 to 5.6.

A restore costs the nodes what writing its keys does. Its command makes the whole state before it takes one prefix, so a small prefix of a large archive is dear. That was left.

| Through the Redis port | Harbor's five nodes | Redis, which stores none |
|---|--:|--:|
| 100,000 messages of 50 bytes, to one subscriber | 0.9 | 0.05 |
| 5,000, to 200 | 0.7 | 0.4 |
| 5,000, beside 5,000 patterns that match none | 0.7 | 0.5 |
| 500 of 200 KB, to ten | 4.5 | 0.4 |

The first and the last have flat profiles, with page faults and switches at the top. The last costs about what a `SET` of each would.

## How we know
`harbor sim --feed` keeps three mirrors through every kind of fault, and compares each with the committed history after every commit. Its operator sometimes keeps little, or stops watching; otherwise no reader may be refused.
300 seeds had 317,199 transactions and 1,874 views.

Seed 95000011 once left a log over its budget, at a commit that nobody noted. At 46a7d4b4 it passes, as do the 1,500 from 95000000 on, with 9,151 views. **So it was never traced.**
The budget and its judge both count the feed's pieces as data. Each order to the feed ends a view, and [views that ended before their checkpoints had kept pace](room.md) did overfill the log until df2013b6. That may be the cause, but is a guess.

| Planted bug | First seed that caught it |
|---|--:|
| A hub yields an epoch before every home has answered | 2 |
| The notes of a void record are kept | 55 |
| Pieces are dropped with no floor | 7 |
| An object leaves its hub unstamped | 2 |

The simulator has objects and no keys. So `tree/diff/tests.rs` applies random edits to collections and replays their notes, and [the audit](audit.md) has mirrors on real processes, through blackouts, changes of members and restores.
Once, a script sent 15,000 random Redis commands, blocks and scripts to three nodes, and compared a mirror with what Redis's own reads gave, 1,417 times. They never differed.
And a million keys that b3ee2c13 had written, some 15 of them under reserved ids by chance, all read back after the upgrade.

## What we got wrong
- **A guest described its changes as the simulator did,** by object id, since only a member was given the library's describer. Its commits were then missing from the feed, with no error. The first test of a mirror beside a writing guest found it, before users could read.
  The default now describes every change as unknown, so such a slip is a gap.
- A hash's values came with the byte that gives their field's place. A snapshot is described by the same code, so comparing a mirror with one could not show that. A test with the expected JSON did.
- The design's planted bug, a note that outlives a rollback, cannot be written once notes are derived. The void record took its place.
