# Spreading: large data splits where it lies, and is dealt out over the members

**Decision.** Once the data is over 512 MiB, its shards split into 48, each at its home and its standby, with no rewrite of the log. Their tables then move to *places* on a ring of the members, so that each of N holds 2/N.
The code is `views/placement/spread.rs` and `log/replica/splitting.rs`.

## The problem
The number of shards followed the racks, so up to eight nodes had one home, which held everything. More nodes added no room, and a lost home and standby stopped all commits, for 13 to 19 s at 3 GB.
Any other number of shards logged all the data afresh while commits waited.

## No rewrite
Blocks name no shards, so that rewrite was needless. A table is a range of ids as of a durable epoch, and is good in any later view of its log. So:
- Reports name each table with its number of shards, and the root covers each new shard with whichever there are. A view that splits and then fails leaves nothing to undo.
- A salvage works with shards that divide all those of the tables that it is given.
- A cluster that outgrows its shards splits them too, and one that shrinks keeps them. Only a cold start, or a number that has no fitting multiple, still copies or rebuilds.

## Splitting
The packed table is cut by repacking one part. The census was the obstacle: it has totals, and a B-tree of all keys that expire.

| Option | Verdict |
|---|---|
| Walk the objects | Not built. Appraising one takes about 120 ns, so a second for 8 million. An upgrade meets all its data in one shard |
| Double the shards as the data grows | Not built. Each step would be such a walk, and nothing needs more shards than the balance does |
| 48 shards from the start | Small data would pay for 48 updates in each epoch |
| **Count each future shard, or *grain*, apart from the start** | Chosen. An overwrite of the same size counts nothing anyway |

Two tables of 48 are a 24th, so 48 is the least that keeps each of 24 nodes under 2.5/N. A home weighs its pieces of the feed together, since a 48th of its room may be less than one message.

## Places
| Option | Verdict |
|---|---|
| A home for each GB, up to 24 | The first design. At 1 GB one pair would still hold it all |
| Every node a home, and the standby of others | Not built. It has twice the hubs, and every failure ends the view |
| Move tables greedily, from the fullest to the emptiest | Not built. It moves the least, but soon uses every pair of nodes, and scatters a home's shards, so that a scan takes 48 hops |
| **Deal all homes and then all standbys to a ring** | Chosen. Opposite nodes are in other racks. There are N/2 pairs, or N if that is odd. A change of members moves up to half of the tables, but it logs all the data once anyway |

A view can keep either table of a shard, and replace the other. So any shard is in place after three. Each waits until all standbys are warm, and one calm period.
The ring ignores who is down. A lost node's tables go to the emptiest nodes, and come back.

Only the homes and the root are hubs, and they have [few epochs under way](bugs/2400-spread-data-swamps-crowded-machines.md).

## Room
The memory limit counts a node's standby tables too, or the middle node of an odd ring could hold twice the limit. A standby out of its place may fill five eighths of the limit, and is dropped at six. Otherwise a failure would have writes refused.

Each view places the homes first, since those have their tables and cannot be refused. Then it offers the standbys, in turns: those in their places, new ones there, old ones elsewhere, and new ones elsewhere.
One in its place may bring its node to as many tables as the ring's fullest has at rest, or to six eighths of the limit if that is more. So no step needs more memory than the end does.
It cannot jam. A shard with no table in place has two places and one home, so those places cannot all be filled by such homes.

| Option | Verdict |
|---|---|
| Hold places to the limit itself | A full cluster would go without some standbys after each restart, so take more data, and never get them back |
| Store the ring with the view, so that a new leader knows it | Not built. It changes what Raft stores, to save some moves after a leader's death |
| Bound the steps where no limit is set | Not built. Every move would take more views. A node may there hold up to twice its share for a view |

## What we got wrong
- A standby learns only with the next epoch that one is durable. So after a deletion, a hub that counted its standby tables was still full. Three of the first 1,200 random runs showed it. It now applies them up to its own watermark.
- The leader forgot at each tick whether its own standby tables were warm. So no shard had ever moved while the leader was a standby, which in a small cluster it now mostly is.
- Only a view of its own moved tables, after a calm. So a client that flushed a database every few seconds kept the data from ever spreading. Its views now move them too.

## Measured
Local processes, with their files in memory, on a 32-core machine that others kept at a load of 80 to 200. This design ran as an optimized development build, from before planned views became handovers. One run each, but for the loads.
The data is 60% values of 1 KB, 20% of 30 bytes, and large lists and hashes. Each node is sent a small write every 10 ms, and the pause is the longest wait of those. A sample of the data was read back after each step, and none was wrong.

| Pause, s | 5 nodes, 1 GB | 9 nodes, 3 GB |
|---|--:|--:|
| The load, in which it spreads | 0.26; 0.60 | 0.36; 0.88 |
| A home is killed | 0.10 | 0.11 |
| A node is added, and its tables follow | 0.18 | 0.14, by the nodes' logs |
| A home is removed | 0.15 | 0.29 |
| A rolling restart, at each node | 0.06 to 0.12, and once 1.03 | |
| A home and its standby are killed: for the keys of their shards | 1.7 | 6.0 |
| `FLUSHALL`, which itself took 33 s and 121 | 0.06 | 0.10 |

- A load with no spreading, at b3ee2c13 and 3 GB, paused a write for 0.58 s too.
- The fullest node held 2.0/N to 2.1/N of the shards after each step. The first home's process stayed at 1.4 GB when it had shed 60% of its tables, and the others took 0.6 with their hubs' objects.
- In the pause of 1.03 s, a node was stopped just as its tables moved. `/ready` now waits for those moves. That is tested only in the simulator.
- A cold start of nine nodes with 3 GB answered after 7.5 s, and all were up after 8.5. No home took over 7.0 s of processor time. At b3ee2c13, in a busier quarter of an hour, that was 19.7, 46 and 12.3 s. The gain is from five homes: the table's work for each object is as it was, with a flat profile.
- Spreading has a price. Five nodes with `spread_mb = 0` and without, three times in turn: a lone `SET` took 1.4 to 2.1 ms against 0.8 to 1.0. A hundred clients made 6,300 to 7,800 `INCR`s a second against 10,000 to 12,700, and on one key 6,200 to 8,300 against 8,400 to 9,700.
  We do not know how much of that is the further hubs, and how much an update for each of 48 shards in each epoch.

A sixth of the random runs spread their data. Of 5,400 fresh seeds of all kinds in which all did, one failed: its log was over its budget, with 27 KB of data. It passed on the next build, and we did not trace it.

## What is left
- A home sends its standby one update for each shard, where one would do.
- Shards never merge, and a home's standby is cold while it moves.
- A lost home and standby still cost reading the whole log.
- With several sites, the homes are in the first half of them.
- A hub's credit, and [partial partitions](bugs/1219-partial-partition-puts-all-on-the-leader.md), know nothing of the ring.
