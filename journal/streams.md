# Streams

**Decision.** A stream is one ordered set of records: its entries, groups, consumers and pending entries. The recent ones lie in its key's object, and the older ones in a ranked tree.
So adding, delivering and acknowledging touch one object, as `INCR` does. A *spill* moves records to the tree, in a transaction of its own. The protocol knows nothing of this. The code is in `crates/harbor/src/tree/stream/`.

## The problem
BullMQ, RQ and Taskiq need streams, and Dramatiq needs `KEYS` in a script. Each `XADD` must know the last id, so all writers of a stream take turns, and there may be hundreds.
Harbor is good at that only while each has declared all that it needs. One that discovers an object loses its run, and so do all who are queued behind it.

Before the design we timed hot keys through the Redis port, with 256 connections, on three nodes of a busy machine. Through one node `INCR` had 8,100 a second, and `LPUSH`, whose end fills up, 3,300. Through another both had 14,000.
A script that changed a value of 2, 8 or 24 KB had 6,300, 6,200 and 7,100 on the first, and 18,400, 16,200 and 12,600 on the second. So we took a large object to be cheaper than a discovery.

## The shape
Only the last of each row was built.

| Question | Options | Chosen, and why |
|---|---|---|
| Where new entries go | The feed; a ranked tree; a part, as a queue's end is; the key's object | **The key's object.** The feed gives no id inside the transaction. A tree logs its whole path for each entry. A part must be guessed, while every command and script declares the key |
| Where groups go | Keys of their own; the tree; with the entries | **With the entries.** `RENAME`, `COPY`, `DEL` and expiry then need nothing new. The price is that a stream's groups take turns with each other |
| A record that is in the tree, and changes | A tombstone in the root; or it moves | **It moves,** so no record is in both. The root knows the greatest id in the tree, and so a new pending entry needs no look there |
| Who spills | The writer that fills the root; or a transaction of its own | **Its own,** as [a split](tables.md#splits-that-are-put-off) has. It is asked for at each 4 KiB, and declares the last leaf and twelve names. A writer spills by itself at 512 KiB, or once it has added 16 KiB alone |
| Trimming with each entry | Remove from the tree; or count | **Count.** The root says how many of the tree's first entries are dead, and the next spill frees them. BullMQ trims with each event |
| An entry's form | Packed pairs; or a record in CBOR | **CBOR.** The feed, exports and both libraries then read a Redis client's entry with no new code |
| `$` in a blocking read | Fix it in the first run; or in a transaction before | **Before.** A run that waits commits nothing, so what it has read may never have happened |
| The feed | Each operation says what it did; or [compare](feed.md) | **Compare,** as for all collections. What is gone and was never read can only have been trimmed |
| A salvage | | The root holds the top's checksum, so it keeps one state. If any part is newer than the root, all entries are set aside |

## What it costs
[The table below](#beside-redis) has the figures of the first build, with other builds paused. The aims were half of Redis's rate for one stream, and more than Redis for 16.
**That build missed both:** it had 0.40 and 0.43 of it, and 0.48 and 0.64. The aim of a level cost up to 10 million entries is met.
We have no quiet run of a release build. At a load of 160, one with thin LTO had 0.46 and 0.43 through the Redis port, and 0.52 and 0.52 in Rust.

Most of the gap is not the stream's. In turn on a busy machine, `INCR` had 10,100 a second on one key and 9,000 on 16, and `XADD` 6,600 and 7,800. The five nodes spent 155 to 167 µs on an `INCR`, and 216 to 229 on an `XADD`.
No function had over 3% of the profile but the kernel's switching of tasks, and copying had 2.9%. So even a stream that cost nothing would not reach Redis with 16: each of 256 producers waits for a commit on several disks.

### Beside Redis
Thousands of entries a second, from 256 producers that add 40 bytes in each transaction. These are two rounds in turn, on one 32-core machine, with five nodes of the development profile.
Redis clients use all nodes, and the libraries are four guests. `python/benchmarks/streams.py` repeats it.

| | Redis 7.0, `appendfsync always` | Harbor's Redis port | Rust | Python |
|---|--:|--:|--:|--:|
| One stream | 76, 75 | 31, 32 | 22, 21 | 15, 14 |
| 16 streams | 88, 60 | 42, 39 | 44, 42 | 28, 29 |

An entry costs the same at any length. One stream that is trimmed with each entry took 18, 20 and 17 to 19 thousand a second, when it was kept at 1,000, 100,000 and 10 million.
Workers that take one entry at a time from a backlog are [several times slower](#backlogs) than producers.

## Convoys
**Plain `XADD`s of one node's clients to one stream share a transaction** (`crates/redis/src/session/convoy.rs`). Whoever comes while it waits for its turn joins it, so there is no timer, and a lone client waits no longer.

The profile was flat again: half of it was the kernel's, mostly for waking threads. So we asked what fewer transactions would give. With the same 256 requests open, but 13 to a pipeline, one stream went from 8,000–9,300 a second to 18,600–22,700,
and from 155–171 µs an entry to 54–68. `SET` on a million keys went from 106–119 µs to 46–53. The cost is the transaction's, and not the stream's or the socket's.

Each row is five runs of 1.2 s, in turn with Redis and with the same build without the change. They are release builds without LTO, five nodes and 256 producers, **on a machine with a load of 45 to 110,** which slows Redis too.

| Change | Load | One stream: times the rate | µs an entry | Of Redis's rate | 16 streams: times the rate | Of Redis's rate |
|---|--:|--:|--:|--:|--:|--:|
| None | 45–56 | | 124–188 | 0.29–0.45 | | 0.30–0.59 |
| [One proof for all who wait](../experiments/streams/shared-proofs.patch) | 45–56 | 0.82–1.01 | 133–185 | 0.27–0.46 | 0.40–1.12 | 0.22–0.43 |
| Convoys, as first built | 45–56 | 1.26–1.81 | 91–120 | 0.44–0.66 | 0.64–1.59 | 0.33–0.61 |
| None | 103–111 | | 139–154 | 0.48–0.62 | | 0.39–0.52 |
| **Convoys** | 103–111 | 1.21–1.55 | 93–113 | 0.71–0.95 | 1.20–1.42 | 0.49–0.65 |

- **Sharing proofs gained nothing,** though each write has one and we had expected a third. A lone hub already answers many with one count, and whoever waits for the next proof loses what the others save. Two at a time did no better.
- **Sixteen streams stay below Redis.** A node then has three clients for each stream, and they seldom meet. Pipelines of 13 over all 16 streams, which is what a convoy across keys could be at best, had 0.8 to 1.1 of Redis's rate with a thirteenth of the sockets.
  Each such transaction takes turns with all others, so a slow key would hold up its strangers. We did not build that.
- **The first build took any write of one key.** But the feed shows what a transaction leaves, so it would lose one client's `SET` behind another's, or an entry that its neighbour trims. So only `XADD key *` joins.
- If one client is gone, the whole convoy is withdrawn, and each of the others runs by itself. So it is after any failure but an outage.

**The length does not matter, but the cluster's size in bytes does.** An entry took 86 to 102 µs from 1,000 entries, 91 to 98 from a million, and 172 to 188 from 10 million. We suspected the tree.
But those are 650 MiB, so the data had [spread](spreading.md), and five nodes had three hubs. In turn on such a cluster, the long stream took 154 to 196 µs and a new one 151 to 203. `INCR` took 190 to 215, where it took 117 and 125 on the empty one.

Three tests beside the code hold a convoy back, and then run it, withdraw it, or lose its outcome. `kills/appends.py` has 200 clients on one stream, a third of whom hang up after 0.7 s.
Through 18 kills and pauses of the hub and of a minority, each of 465,516 acknowledged entries was there once, under its own id. The simulator's Redis clients send no `XADD`, so it does not run convoys.

## Backlogs
The first build spilled every entry, and foresaw nothing. With 256 workers in Rust behind a backlog, one stream finished 985 jobs a second, where it took 22,000 entries: each delivery discovered its leaf, and lost its run.

| Change | Gain |
|---|---|
| Hints remember where each group is. A delivery declares that leaf, and as many more as all its consumers may use up | `XREADGROUP` of a backlog went from 1,400–1,700 a second to 2,700–4,000, beside 7,000–10,000 `XADD`s, on a busy machine |
| A spill leaves up to 32 KiB of entries that a group has yet to deliver | Not timed. A test shows that consumers which keep up then need only the root |
| Groups' records get 64 KiB in the root, and only the older half goes | Not timed. The first 24 KiB held too few for 256 workers with long names |
| Only a spill that finds 512 trimmed entries frees them | None that we could see |

A library's body cannot declare by its hints, and still takes a trip for each delivery from a backlog. So Rust's workers finish only 6 to 9% as many jobs as producers add, where they had 4%.

**Each new entry wakes all waiting workers,** since the first leaves the root different. With 1, 20 and 200 waiters an entry took 6.7, 9 and 21 ms of processor time in all five nodes, their idle work included. That is about 70 µs a waiter.
An object that only says whether a group has anything to deliver would avoid it. We did not build that.

## `KEYS` in a script
No transaction can hold the keys that do not exist yet.

| Option | Verdict |
|---|---|
| List first, and then run | A script that counts `item:*` and reads a counter of them gets a wrong answer, and two that each find no `lock:*` both take one |
| The same, and check that what it read is unchanged | Right only for readers. Dramatiq's script writes keys that change all the time |
| List while it holds its turn | A reader of a snapshot could still see a key that the script missed, and not the script's writes |
| **Hold all others up, as [a flush](flushing.md) does** | Right, and what Redis does. It costs a change of view |

It lists once beside the others first, and refuses if that takes 2 s. Otherwise a large cluster would stop at each of Dramatiq's clean-ups, only to fail.

## Job queues under faults
`crates/redis/tests/redis/applications/kills/run.py` has one producer and four workers, and a fault every few seconds for 70 s. Jobs are noted outside Harbor.

| | Killed | Jobs | Faults | Lost | Run again |
|---|---|--:|--:|--:|--:|
| BullMQ | Workers, the hub, and a minority | 2,791 | 32 | **0** | 2 |
| Celery | The hub, and a minority | 3,402 | 24 | **5** | 33 |
| Celery | Workers | 3,674 | 48 | **14** | 0 |
| Celery on Redis | Workers | 3,907 | 47 | **14** | 0 |
| Celery with `celery-redis-plus` 0.4.1 | Workers, the hub, and a minority | 3,435 | 31 | **0** | 8 |

**With its own transport Celery loses jobs, and no server can prevent that.** It takes a job with `BRPOP`, and lists it as unacknowledged with a later command. The job is gone if the worker or its connection dies between the two.
A further run, with the feed on, lost 3 of 2,999 in 21 faults of nodes. The feed had every acknowledged push, those three too, and the list ended empty. So they were popped, and not lost by Harbor.
In later runs the relay noted which jobs it had seen in a reply. With workers killed, that was 6 of the 10 lost on Harbor, and 5 of the 8 lost on Redis. With nodes killed it was 5 of 6. The others' replies never reached the relay, as when a connection dies during the pop.

No option of that transport closes the gap in Kombu 5.7. Celery's setting `broker_transport` takes another, though. That of `celery-redis-plus` keeps each job under a key of its own until it is acknowledged, and hands out again any that is overdue. It needs Python 3.13.

## `CLIENT LIST`
BullMQ finds its workers by their connections' names, and they may use any node.

| Option | Verdict |
|---|---|
| Only the asking node's connections | `getWorkers` would give a wrong answer |
| A key for each node, with its names | A write for each connection, and a dead node's workers would stay |
| [The census](messages.md) of `PUBSUB`, as it is | Only nodes with subscribers answer it, and each gets all messages |
| **The same census, with a list and a channel of its own** | Chosen. A node is in it while it has a named connection, so one with none pays nothing |

## How we know
- Random commands, blocks and scripts get the same replies as from Redis 7.0.15, in both protocols, on streams of up to thousands of entries. We had written three things as later versions have them: one error's text, a check in `XSETID`, and a limit on `BLOCK`.
- A model test runs random operations with spills that come late or never. It keeps a copy by the feed's notes, demands that no part is left, and salvages objects of mixed ages.
- `harbor sim --collections` has a stream in seeds 500 to 599 of each 1,000, under the usual faults.
- The audit's `--streams` checks that each acknowledged entry is there once, with ids in the order of time, and that a follower skips none. A group must deliver each entry anew once, and keep it pending until just one acknowledgement finds it so.
- The model and the simulator catch a planted bug, a delivery that is not listed as pending. So did the audit, in a build with that bug turned on by hand.
