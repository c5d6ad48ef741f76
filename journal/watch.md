# WATCH loops that end

**Decision.** After a failed `EXEC`, a loop runs inside one transaction, which holds its keys. No answer leaves that transaction until all that it read and wrote is durable,
not even the marks of a `WATCH`.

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
After a failed `EXEC`, the next `WATCH` submits an ordinary transaction on that attempt's keys. Its body waits,
and serves the connection's commands.

Our first sketch gave each attempt a transaction of its own. It has no bound for a very common loop: read a
counter, then write `order:<counter>`. That key is new each time, so the body must let go of its turn to fetch
it, somebody else gets in, and the next attempt starts from nothing. So the transaction outlives the attempt.
When the library runs the body again, the new run fails the pending `EXEC` and *stays* for the next attempt.
The loop thereby climbs the library's own ladder to the priority token, and inherits its bound: one optimistic
attempt and seven retries. With 15 connections the tests saw at most 1 failure for a plain loop, and exactly 8
for that one. So it was bounded but slow. It now goes [straight to the token](#keys-that-a-turn-lacks), and only a slow client climbs the ladder.

Clients with a pool may retry on another connection. So a node also remembers, for a second, the keys on which
an `EXEC` failed. That is why there is well under one retry a commit: most first attempts queue at once.
It remembers them [for longer](bugs/70-watch-loops-lose-for-ever.md) where failures keep going without a retry on their own connections.

## What may a turn reveal?
A body is handed objects whose last write is not durable yet, and its turn can be revoked before it hears so.
That is harmless while results wait for the commit. But a `GET` inside a turn must be answered *before* it.

| Option | Verdict |
|---|---|
| Answer at once | A dirty read: a change of view can undo what the client saw |
| First commit an empty transaction through the same hub | Unsound with handoffs: the writer's record may not have reached the hub |
| Commit the read, with a second turn queued behind it | Nothing keeps the two turns adjacent |
| Turns on separate lock objects; all commands as ordinary transactions | Sound, but three commits a turn, and every writer must learn of the locks |
| `Tx::confirm`: a record with no writes that keeps the turn | Chosen. One commit a turn, and a small addition to the core |

The price is a durable epoch for each reply in a turn, 2 to 5 ms in the runs above. An `EXEC` that succeeds ends the turn, and is answered after the commit.

### Marks are answers too
We first exempted `WATCH`, since "marks that never become durable can only fail the `EXEC`". That lost updates in two ways, with one cause:
a run that loses its turn goes on later if its objects *look* the same.
- A writer's record is lost, and committed later with the same mark. The watcher had seen the mark, and then read the old value.
- The watcher's placeholder lay uncommitted in its own run. A key that came and went left nothing to compare.

| Option for a mark that `WATCH` must write | Verdict |
|---|---|
| Commit it, which ends the turn | A loop on a missing key, such as a lock, loses its bound |
| Start the run over if its turn is ever interrupted | A loop with a new key in each attempt would fail until it had the priority token, even alone |
| A lease that every write hands on, so that a deletion leaves a placeholder | Every writer must know of it, the library too |
| `Tx::commit_retaining`: a confirmation that carries writes | Chosen. Expiries go the same way, and no longer end the turn |

From its record on, such a run is compared with what it *wrote*. So if the record is lost it starts over, and no mark is ever recorded twice.

**It halves what a hot key can do,** for a client that waits for `WATCH`'s `OK` before it reads: a turn holds its keys for two epochs, where it held them for one. In the setting below, with no timeouts, 829 loops
ended in 20 s before, and 432 after (a release build against a development build). The tables further down are from before. A way back, not tried: never record a run that drew marks twice. Then a `WATCH` that writes nothing need not wait.

### A turn must end
Each confirmation began the hub's deadline afresh, so a client that polled `GET` kept a writer out for 5 s, and in one run for 51. Never stopping the clock would
take turns from honest loops wherever epochs are slow. So it stands still for 8 confirmations, and then runs, also for a library body's time limit. The writer now waits 0.3 s.

A client that timed out left its turn in the wait queue, and joined again at the end. Nine processes in three sites 30 ms apart, 240 clients with a 2 s timeout, 24 accounts, 20 s, on a loaded 32-core Xeon:

| | Loops ended | Most failures | Longest loop, s |
|---|--:|--:|--:|
| Before, with no timeouts | 829 | 1 | 15 |
| Before, twice | 659, 671 | 4, 4 | 25, 25 |
| Now, with no timeouts | 432 | 1 | 27 |
| The dead turn ends at once, and its keys are remembered; twice | 289, 323 | 1, 1 | over 31: about 100 were still waiting when we stopped |
| **The next connection takes over the dead turn**; twice | 361, 371 | 2, 1 | 32, and over 31 |

Ending a dead turn at once did not help: its objects must still travel to it. Now timeouts cost a loop little. But every wait is longer than before, by the second epoch in each turn.

The 500 ms were at first for a whole loop. Now an attempt that the turn itself lost does not count against the next ([bug 69](bugs/69-watch-loop-on-large-collection.md)).
But one run of the body never waits for longer, and others get in between two runs.

**A slower client cannot have a bound.** Its `EXEC` succeeds only if no write commits between its `WATCH` and that `EXEC`. A writer that comes just after the `WATCH` must therefore wait
for as long as the client thinks. So either writers wait for over 500 ms, or a client that thinks for longer may lose every time. We kept the 500 ms at first.
No design gets round that. The write is acknowledged between the `WATCH`'s reply and the `EXEC`, so strict serializability can order it neither before the one nor after the other.
The same goes for "at most once" and a client that takes over 200 ms. That is why one or two of 3,000 loops in one Python process [fail twice](bugs/186-slow-second-attempt-fails.md). In the run that we traced, the client's own event loop
stood still for 431 ms, from before the first turn's `OK` until it could send its `GET`. The audit's own traces found a stall of over 500 ms in each such loop.
Turns that grew to 4 s were tried, and [taken out again](bugs/70-watch-loops-lose-for-ever.md).

### Long turns
The brief bounds retries, and not waits, and a body keeps its keys for 5 s. So a loop that has lost for want of time now gets as long, and the hub does not take that turn back. If it overruns two, its `EXEC` gets an error in place of nil.

| Who gets one | Verdict |
|---|---|
| Every loop that has failed | Any client that stops after a failure would hold writers up for 5 s |
| A loop whose failed attempt took over 200 ms, with an error at the first overrun | Built first. A program that writes the watched key by a second connection is late only because its turn keeps that write out. Three of our own tests do, and waited for 5 s to get an error |
| **A loop that took over 200 ms with no turn, or three times in one** | Chosen (`session/lateness.rs`). The second case is for a loop on new connections, which is never without a turn |

**What it costs writers.** In the simulator, a writer waits for as long as the slow client thinks, to within 50 ms, and for 5 s at most. It was 0.5 s. Slow loops on one key queue, so a writer may wait for each that is ahead of it.
On three processes, 100 redis-py loops thought for 0.3, 1, 4 or 6 s, each beside a writer of its own key. Before, the 75 slowest lost 11 times of 11, and a writer waited for 0.4 s at most. Now those of up to 4 s fail once, those of 6 s get the error, and a writer waits for 5.0 s. A write to another key waited for 0.2 s either way.
A writer whose client timed out meanwhile, and sent again, [counted twice](bugs/1750-write-behind-long-turns-counts-twice.md). Such a write is now withdrawn, and since those trials a long turn has been cut to 4.5 s.
Long turns on large collections go one at a time. Beside 12 loops that thought for 1 s, a prompt loop on another large hash took up to 12 s, and a plain write to it 0.04 s.
A long turn that is pinned also keeps the priority token for that long. So a slow loop is not pinned merely for having been barred: 40 such loops on 40 keys went one at a time, for over a minute. While a node remembers a slow loop's failure, any `WATCH` of that key there gets a long turn, also one whose client then idles.
A read-only user's turns are [as they were](bugs/1215-read-only-watcher-delays-writers.md).

### Pinned turns
A turn must let go of its keys to fetch anything else, such as a part of a large collection. Writers are queued behind it by then, and one of them takes the mark.

| Option | Verdict |
|---|---|
| Claim the parts that the failed attempt used | Helps only a loop that uses the same fields each time |
| Keep the root, and fetch parts on the side | Deadlocks: a writer that waits for the root is first in its leaf's queue |
| Reservations from the first request | An older holder may still get in, so there is no "at most once" |
| **The priority token from the first request** | Chosen: `Reads::Pinned`. The protocol does not change |

The price is that such turns go one at a time in the whole cluster, and bodies that resort to the token queue with them. So a turn is pinned only if the failed attempt used a large collection, a script or [a very large block](bugs/131-watch-loop-that-makes-a-collection-large.md), or if a loop has failed
in a turn and then needs a new one. The second is what bounds a loop that changes its connection: the library's count of retries stays with the old transaction.
The hub never takes a pinned turn back in time, so the body itself ends a first one after 200 ms. Its commands' processor time counts too.

Three processes on a very busy machine, large hashes with three clients each, one run of 8 s. Before is a release build, and pinned a development build.

| Hashes | A client thinks for | Loops a second, before and pinned | Longest loop, s | Most failures |
|--:|--:|--:|--:|--:|
| 1 | 10 ms | 30, 45 | 0.2, 0.2 | 2, 1 |
| 30 | 10 ms | 287, 624 | 0.9, 2.7 | 3, 1 |
| 30 | 100 ms | 123, 211 | 1.4, 8.0 | 3, 1 |

More loops end, since those that wait in line leave their keys to the rest. But the line is as long as all their turns together. A write to another key waited for 0.2 s at most, either way.

### Writes before `MULTI`
Such a write must commit before its reply. That used to end the turn. To keep its key out of the turn does not do either: the write may then queue behind somebody who waits for the turn.
So it commits by `Tx::commit_retaining`. But if the run is then lost, the next must know whether the write was applied. The same record therefore gives a new mark to a placeholder of the connection's own, a *receipt*.
The placeholder is committed beforehand, so that "not applied" is a mark too, and not an absence that a wrong clock could bring about. If it has neither mark, the client gets `UNKNOWN`.

### Keys that a turn lacks
A command on other keys used to run beside the turn, so as not to cost it its keys. That is to hold and wait, and [two loops deadlocked](bugs/138-watch-loops-block-each-other.md). Now the turn discovers them, which may fail the attempt.

A turn that has failed for want of a key is given up, and the next is pinned. To keep it [gave no "at most once"](bugs/139-watch-loop-keeps-a-borrowed-turn.md): a run keeps only what it has read itself, and in the mode in which that was fetched.
So a prompt loop with a new key in each attempt fails twice, where it failed 8 times.

### Pops that wait
A turn that holds a list keeps out the push that its pop waits for. So after an attempt whose pop found nothing, the turn declares only the watched keys, and commands on other keys run beside it.
That is to hold and wait, so the turn is pinned: a writer that waits for the token's holder claims nothing, and so closes no cycle. A reader would, so the turn has its keys only for reading until its `EXEC`. The wait for an item counts as the client's own time. A wait that no turn would outlast earns none, and a turn that runs out beside a pop bars only turns of that kind. Three prompt failures in a row earn one all the same. [Bug 168](bugs/168-pop-that-waits-ends-a-turn.md) has the corners.

### An `EXEC` that is sent again
`TRYAGAIN` ended the attempt, and our own advice was to send the command again: the block then ran unguarded. Answering nil would have hidden the outage, and is no answer to `UNKNOWN`.
So the connection [stays open to refuse it](abandoned-requests.md#guards).

## Marks
Redis fails an `EXEC` if the key was *written*, not if it differs. Comparing values would be serializable, but
is not that meaning. A counter in each value starts again when the key is deleted, unless a tombstone stays. So each
write draws a random 64-bit mark. That leaves the key that is missing, made, and missing again:

- Counters of deletions, shared among keys: every `DEL` would contend for one, and fail unrelated loops.
- Tombstones: a cost on every `DEL`, for the sake of a rare watcher.
- **The watcher leaves a placeholder**, with a mark and an expiry. A write replaces it, a deletion leaves
  nothing, and either way the mark is gone. Only watchers pay, and ordinary expiry cleans up. A connection [renews](bugs/130-watched-placeholder-expires.md) those that it watches.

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
- **`WATCH` fetched shared copies,** and `EXEC` then fetched the exclusive ones. A connection whose last block wrote all that it watched now fetches exclusive copies at once.

A hot key still serves one loop for each durable epoch and trip to the client. No loop may be shown a value before it is durable, so the epochs cannot overlap.
Redis has the same chain, with one sync on one machine in place of our epoch.

## What went wrong
The first storm ended in `TRYAGAIN`. A node judged itself overloaded when even its quickest commit took a
second, and then admitted 32 transactions; it had 33 or 34 connections, all in one wait queue. A wait for a hot object
says nothing about the node. Now [overload refuses nobody](push-back.md).

A client that pipelines `WATCH` with its block would have run the block unguarded if the `WATCH` was refused.
Redis never refuses one for load, so no client expects that. Such an `EXEC` is now refused too.
