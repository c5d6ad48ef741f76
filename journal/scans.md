# A page of a scan waits for an epoch

**Decision.** Every page, live or of a snapshot, reflects an epoch that its hub had not yet closed when the question came. So it has all that was
acknowledged anywhere, and a node that is cut off gets none. A scan waits and gives up exactly as its node's transactions do.

## The problem
A live page came from the last durable epoch that the hub knew. A hub that had been cut off for 20 s still served its old table.
The Redis layer hid that with a transaction before each command, and the library's callers had nothing. The simulator took live
scans only while nothing was written, and asked no more of a snapshot than what its own node had acknowledged.

Scans also had their own ways of failing: a timer of 8 s, a loop in the library with another, a limit of 16 snapshots and one of 1,024 reads. All
said `Unavailable`, on healthy nodes. A change of view ended `KEYS` with it, and so did 16 snapshots that a program had dropped.

## Options
| For freshness | |
|---|---|
| Each caller runs a transaction first | What we had. The next caller forgets |
| Only the first page waits | A cursor can be taken to any node, so the second page may be the stale one |
| A lease, or a poll of a majority | A new mechanism; and a lease puts a clock into an answer |
| **Every page waits for a new epoch** | Snapshots did so already. Free on a busy cluster, and a sync on every disk of an idle one |

With an epoch for each page, a walk over few keys would have cost one for each shard. So a page that has room goes on from home to home.

The expirer needs no freshness, and could have kept the old kind of scan. We preferred one kind, and made its pages ten times larger and rarer.
It is now the library's [sweeper](bugs/92-expired-keys-stay-without-redis.md), which rests for longer while nothing expires.
An idle cluster of 9 used to write nothing. Now each node syncs 4 KiB every 2 s (45 syncs in 10 s; 32-core Xeon, loaded by other work).

## Waiting
The asker keeps its open questions across views, and puts them again in each new session with a hub, since any lost message ends a session. They
fail only when the member's [lease](link-health.md#one-lease) runs out. What is over a limit waits at the hub. A snapshot is freed when it is dropped, or when its
node's link breaks. One that a change of view ends says so (`SnapshotLost`), and `KEYS` and `DBSIZE` start over.
A cluster whose views change more often than a walk takes still finishes none.

## Expiry
`KEYS` judged each page by the clock of the moment, and so left out leases that had been renewed since its snapshot: 35 of 50, among 2 million keys.
Reading the clock first is not enough. A renewal may have run before that and committed after the snapshot. So a key is left out only once a
transaction has found it gone. The price: a snapshot [first walks over all keys](bugs/22-library-scan-misses-a-key.md), to delete those that have expired. The expirer and `FLUSHALL` had
no such fault, for they decide inside their transactions. But their batches, like a restore's, could outgrow a transaction, and are now halved.

That state could still have keys that had expired meanwhile. [One time](one-time.md#listings) says how that ended.

## How we know
The random runs begin walks on any node, before faults and during them. Each object in a live page's range enters the history as a reader between the
question and its answer, so a missing object shows too. A refusal on a node that stayed with the majority fails the run. With the
wait for the epoch taken out (`ScanWithoutEpoch`), seed 1 failed with a stale read.

## Counting
`DBSIZE` read every key twice: once to delete those that had expired, and once in a snapshot. Now each home keeps [a census](memory-limit.md). `Scan::Ended` lists only the expired objects, and `Scan::Count` is a snapshot of which each home keeps one number.
The answer is the same as before. `KEYS` and the library's `snapshot` lose their first pass too.
The count of `harbor status` would not do: it has parts, receipts and expired keys in it, and is of no one moment.

Three processes, test builds, at a load of about 90 on 32 cores. Five calls each, in ms:

| Keys | Before | With the census |
|---|--:|--:|
| 10,000 | 5.6 to 11 | 1.1 to 8.8 |
| 1,000,000 | 409 to 566 | 0.8 to 8.2 |
