# The log by origin

**Decision.** Each hub codes and logs the writes that it accepted, as soon as it closes an epoch. Homes get the same writes, and merge and apply them off the commit path.
Epochs, the write quorum, the watermark and [the eight points of recovery](recovery.md#why-it-is-safe) are unchanged. [Traps 22 to 36](traps.md) list what could go wrong.

## The problem
Writes used to go to their shard's home, which waited for every hub, coded the shard's block, and sent its fragments to every hub, which waited for every home. That is two waits for the slowest of 24,
and two packets on each link. By origin there is one of each. We asked for 7 ms before touching recovery. On simulated machines, at a tick of 8 ms, the main job's p99 went from 54 to 45 ms on quiet hosts (one seed);
at 11 ms it went from 97 or more to 67 on slow ones. [One tick](one-tick.md) has all the figures.

## Durable is no longer applied
Other cells can make an epoch durable while a home still lacks some hub's writes. So a hub has two numbers. It acknowledges by the watermark, and hands out evicted objects and pages of scans by what it has applied.

The cluster could then run on for ever past one slow link, with a queue growing at each end. So a hub holds back its own block while that is four epochs ahead of its merging.

## Checkpoints
A checkpoint used to be ordinary writes, since a home knew all that was on its way. Now it logs an object's value before it has seen what other hubs did to it in that epoch.

| Option | Verdict |
|---|---|
| Replay drops the entry if the object was written since | Replay must see that write. If it was a deletion, and has been trimmed, the object comes back |
| Homes log everything again, by shard | Twice the bytes |
| **An entry from a table as of epoch s belongs to the start of s + 1, wherever it is stored** | Needs an epoch in each entry, and a rebuild must remember deletions |

So a rebuild ignores entries that belong before its first epoch, and lets any other fill only an object that it has not met. Other tables take no values from entries, and standbys are sent none.
A rewrite of the whole state is just such entries, so nothing has to leave out objects with pending writes any more.

**Wrong guess:** that recovery can drop the entries when it logs the tail again. A member that misses that recovery may already have trimmed on the strength of such an epoch. It reports its log start
to the *next* recovery, which then rebuilds without those objects. Trap 35 shows it.

## Rebuilding
[A later entry](rebuilding.md) makes this quicker, and lets other shards serve meanwhile.

Any block may hold writes to any shard, so even one shard needs the whole log decoded. The root therefore gives batches of epochs to all hubs in turn. Each decodes its batch, merges it as the homes did,
and sends each home its shard's part. A block says nothing of who made it, so the numbers of hubs and shards may change freely, and the loader no longer knows of old shards' blocks.

A batch is about 8 MiB of fragments whatever k is, and the decoder's strips are wider in small clusters. Both had been sized for k = 150, and at k = 2 a rebuild spent most of its time on the decoder's fixed cost.
A spare that falls behind now skips what is done, where it used to drop the newest fetch, which might need it.

| The slowest transaction elsewhere, ms | By home | By origin |
|---|--:|--:|
| A hub is killed, at 2,000 a second | 357 | 309 |
| The same at the main job's rate | 2,349 | 482 |
| The root is paused, at 30,000 a second | 673 | 688 |
| 299 nodes are wiped (`minority.toml`), three seeds | 437, 442, 450 | 499, 506, 513 |
| `rebuild.toml`, its second fault, on real processes | Still stopped after 29,000, twice | 3,817 and 5,568 |

All but the last are on simulated quiet machines, with 200,000 objects, and one seed unless they say otherwise. The last is of the optimized debug build, on a 32-core Xeon at a load of 70 to 100 from other work.

**Losing a minority costs 60 ms more.** Seven shards are rebuilt there, and the fragments of all 24 must now cross the network. Batches of 1 to 4 MiB were slower, and of 16 no quicker.

**Not cured:** one epoch is decoded in one poll. With 15 MB values on a machine that loaded, a hub can still miss its heartbeats during a rebuild, and be replaced.

## What else it cost
- A large epoch now reaches its origin's cell long before the others. That cell then saw no busy link, and gave up on an epoch that was going well. So a hub with a busy link tells the others.
- An object that several hubs write in one epoch is logged once by each.
- At the main job's rate a fragment batch is about 4.7 KB by our arithmetic, which takes two pages. Disks are so given about 8 KiB every 7 ms, where they had 12 every 15.
