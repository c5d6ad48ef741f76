# WATCH loops that end

Measured on a 32-core Xeon virtual machine with one virtio disk, which was very busy (load 100 to 250).
Counts of retries hardly depend on that; seconds do.

## The problem
`WATCH`, read, `MULTI`, write, `EXEC`, and again if it fails: this is how a Redis client runs a body on its own
side. It is optimistic, so under contention nearly all work is thrown away, and one loop can lose for ever.
We promise a constant bound, to clients that know nothing of us.

`examples/python/watch_storm.py`, 300 redis-py connections that each add 1 to one key 10 times:

| | retries a commit | worst loop | seconds |
|---|---|---|---|
| Redis 7.0.15, no persistence | 22.75 | 186 | 54.2 |
| Harbor, 9 nodes in one process, just before | 0.31 | 1 | 6.7 |
| Harbor, 9 processes, later and busier, twice | 0.43, 0.44 | 1 | 14.0, 14.8 |

Redis's seconds are Python's: it made 71,000 attempts. With a faster client Redis finishes first, since
its attempts cost so little. What Harbor offers is the third column.

## The whole loop is one transaction
After a failed `EXEC`, the next `WATCH` submits an ordinary transaction on that attempt's keys. Its body blocks,
and serves the connection's commands.

Our first sketch gave each attempt a transaction of its own. It has no bound for a very common loop: read a
counter, then write `order:<counter>`. That key is new each time, so the body must let go of its turn to fetch
it, somebody else gets in, and the next attempt starts from nothing. So the transaction outlives the attempt.
When the library runs the body again, the new run fails the pending `EXEC` and *stays* for the next attempt.
The loop thereby climbs the library's own ladder to the pin token, and inherits its bound: one optimistic
attempt and seven retries. With 15 connections the tests saw at most 1 failure for a plain loop, and exactly 8
for that one. So it is bounded but slow, and a script does it far better.

Clients with a pool may retry on another connection. So a node also remembers, for a second, the keys on which
an `EXEC` failed. That is why there is well under one retry a commit: most first attempts queue at once.

## What may a turn reveal?
A body is handed objects whose last write is not durable yet, and its turn can be revoked before it hears so.
That is harmless while results wait for the commit. But a `GET` inside a turn must be answered *before* it.

| Option | Verdict |
|---|---|
| Answer at once | A dirty read: a change of view can undo what the client saw |
| First commit an empty transaction through the same hub | Unsound with relays: the writer's record may not have reached the hub |
| Commit the read, with a second turn queued behind it | Nothing keeps the two turns adjacent |
| Turns on separate lock objects; all commands as ordinary transactions | Sound, but three commits a turn, and every writer must learn of the locks |
| `Tx::confirm`: a record with no writes that keeps the turn | Chosen. One commit a turn, and a small addition to the core |

The price is that a contended key serves one loop for each durable round, 2 to 5 ms in the runs above.
`WATCH` itself needs no confirming: it says OK whatever it finds. Anything that writes, a lazy expiry
included, ends the turn and is answered after the commit.

## Marks
Redis fails an `EXEC` if the key was *written*, not if it differs. Comparing values would be serializable, but
is not that meaning. A counter in each value starts again when the key is deleted, unless a tombstone stays. So each
write draws a random 64-bit mark. That leaves the key that is missing, made, and missing again:

- Counters of deletions, shared among keys: every `DEL` would contend for one, and fail unrelated loops.
- Tombstones: a cost on every `DEL`, for the sake of a rare watcher.
- **The watcher leaves a placeholder**, with a mark and an expiry. A write replaces it, a deletion leaves
  nothing, and either way the mark is gone. Only watchers pay, and ordinary expiry cleans up.

## What a loop costs
Nine nodes under [the comparison with peers](peers.md), on its AMD EPYC machine. Medians of three runs, old and new in turn; the new cluster also has [more hubs](small-clusters.md).

| | Before | Now | Redis |
|---|--:|--:|--:|
| Peak, loops a second | 12,600 | 19,700 | 26,600 |
| A lone loop, ms | 4.6 | 3.7 | 0.42 |
| 3,000 loops on one key, s | 15.6 | 6.9 | 2.2 |
| Retries a commit there | 1.0 | 0.02 | |

- **A turn held its new keys only for reading.** It took the modes from the attempt that had failed. A loop with other keys beside the hot one then lost its turn
  at `EXEC`, every time. Keys that the failed attempt did not use are now taken for writing.
- **`WATCH` was a commit of its own.** It now shares one with the reads of its keys that arrive with it. A client that waits for the `OK` first gains nothing.
- **`WATCH` fetched copies,** and `EXEC` then fetched the originals. A connection whose last block wrote all that it watched now fetches originals at once.

A hot key still serves one loop for each durable round and trip to the client. No loop may be shown a value before it is durable, so the rounds cannot overlap.
Redis has the same chain, with one sync on one machine in place of our round.

## What went wrong
The first storm ended in `TRYAGAIN`. A node judged itself overloaded when even its quickest commit took a
second, and then admitted 32 transactions; it had 33 or 34 connections, all in one line. A wait for a hot object
says nothing about the node, and no longer counts.

A client that pipelines `WATCH` with its block would have run the block unguarded if the `WATCH` was refused.
Redis never refuses one for load, so no client expects that. Such an `EXEC` is now refused too.
