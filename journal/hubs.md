# Hubs, and how large a cell should be

**Decision.** A member talks over one link, to its hub. The hub keeps a copy of all that its members hold, accepts each of their writes, and trades objects with other hubs.
A cell is a rack, or about √N nodes where racks are much larger or smaller. [Small clusters](small-clusters.md) get more hubs than that.

## The problem
In the classic design an object goes straight from the node that had it to the node that wants it. With five objects to a
transaction and no locality, that is five packets to five different strangers, besides the directory's. Waking an idle process
costs 30 to 45 µs, and 600 processes on 32 cores have 213 µs for a whole commit. Packets between strangers cannot be batched:
any one pair of 600 nodes exchanges two objects a second.

There is a second problem. When a node that holds 20,000 objects dies, somebody must say what their values are.

## What a hub buys
It costs a hop on each side of every move.

- **Batching.** A pair of hubs exchanges 1,300 objects a second, and a member's fragments of all shards come in one packet.
- **Cheap failures.** All but [28 of 600 nodes](standbys.md) can die with [no vote and no rollback](turns.md). At first it was 547 that could.
- **Small members.** They have no arrows, no shard and no coder, and take about 20 MB.

## How many members to a hub
All three sizes are the same code, behind `--cell-size`. We ran `hundred.toml`, which is the main job at a sixth of its size, on 12
machines of 4 cores in 3 sites, three times each in turn ([data](../results/cell-size.csv)).

![Cell size](../results/plots/cell-size.svg)

| Cell size | Committed a second, of 24,000 | p50, ms | p99, ms | Packets a commit | Processor a commit, µs | Busiest node, cores |
|---|--:|--:|--:|--:|--:|--:|
| 1: node to node | 19,000 to 20,900 | 1,500 to 4,000 | refused | 34 to 40 | 616 to 721 | 0.26 |
| **8: a rack, about √N** | **all** | **30 to 33** | **44 to 48** | 13 to 14 | 430 to 452 | 0.47 |
| 96: one cell | all, all, 18,500 | 27, 43, 2,700 | 64, 172, refused | 3 to 5 | 207 to 263 | 0.75 |

With every node a hub, each epoch is 96² packets three times over, and the machines' networks give out. Some of that is
our log's doing and not the directory's: [epochs](epochs.md) assume few hubs. At 600 nodes it would be a million
packets an epoch, so we did not try. One cell is the cheapest by far, and the quickest on a good day, until its one thread is full.
It was, at a sixth of the main job.

## Where it is wrong
- **On nine nodes, more hubs are better.** A hub is one thread, and a small cluster has cores to spare. So there,
  [every holder of a role is a hub](small-clusters.md).
- **A hub's death stops everybody** for a view change, and sends every object home.
- **A hot object pays for the extra hops on every visit,** which is why members [hand those off](turns.md#a-handoff-is-a-hint) directly.
