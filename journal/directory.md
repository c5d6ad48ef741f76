# The directory: one tree, all objects at once

**Decision.** Harbor finds objects with arrows on one shallow tree, and admits all of a transaction's objects in one
step. It is not the fastest directory on the main job: a home per object waits 0.6 ms less, and spreads its load far
better. Plain Arrow is better with a hot object than our tree is without its scheduler. We keep the tree because it never
aborts, gives each node a single link, and has a place where a scheduler can see and reorder the waiting work.

## The problem

The main job moves 750,000 objects a second, two to eight for each transaction, with no locality. Every published
directory orders the requests for *one* object. Separate queues deadlock, so each needs something more for a transaction:
take the objects one at a time in a fixed order, or ask for all at once and let a contention manager abort somebody.

## What we built

[`experiments/directories`](../experiments/directories) has an event model of each, on the same transactions (from the
workload files) and the same network: 0.2, 0.5 and 4 ms round trips, 10% jitter, 0.06 ms to notice a packet. A referee
stops any run in which an object is in two places, a transaction runs without one, or the queues deadlock. There is no
log, no failure and no limit to a processor, so the figures depend on the seed and not on the machine.

| Directory | How a request finds the end of the queue |
|---|---|
| tree | Ours, with no scheduler: up to the lowest vertex that covers all its objects, then down. Objects go through hubs |
| home | By way of the object's home node, which knows the last requester |
| Arrow | Along arrows on a binary spanning tree, which we fit to the racks and sites |
| Ivy | Along each node's guess, which the request then points at the requester |

Each rival runs with two managers. *Ordered* takes objects one at a time, the hot ones last. *Greedy* asks for all at once,
and a younger transaction gives way to an older one. We tried to favour them: an abort gives up only the contested object;
an idle object stays with its last user; and all that one step sends to one neighbour counts as one packet.

## The main job

![Hops, delay, wait and load at 100 to 1,000 nodes](../results/plots/directories.svg)

At 600 nodes and 150,000 transactions a second. A move's hops and delay cover the request and then the object, without
queueing; the wait runs from when a transaction is due until it has all its objects.

| | hops a move | ms a move | wait p50 / p99, ms | aborts a commit | packets a commit | busiest node, packets/s |
|---|--:|--:|--:|--:|--:|--:|
| tree | 6.9 | 5.4 | 7.4 / 8.1 | 0 | 17.2 | 181,000 |
| home, greedy | **3.0** | **4.6** | **6.5 / 7.6** | 0.005 | **15.0** | **4,000** |
| home, ordered | 3.0 | 4.6 | 23 / 46 | 0 | 15.0 | 4,000 |
| Arrow, greedy | 13.7 | 5.8 | 8.8 / 10.7 | 0.012 | 38.8 | 149,000 |
| Arrow, ordered | 13.7 | 5.8 | 29 / 64 | 0 | 68.2 | 499,000 |
| Ivy, greedy | 7.0 | 10.8 | 16 / 25 | 0.023 | 34.9 | 9,200 |
| Ivy, ordered | 7.0 | 10.8 | 55 / 122 | 0 | 34.8 | 9,100 |

And as the cluster grows, at the same rate (hops a move, then p99 wait in ms; the rivals are greedy):

| nodes | tree | home | Arrow | Ivy |
|--:|--:|--:|--:|--:|
| 100 | 6.5, 8.0 | 3.0, 7.7 | 8.9, 9.7 | 5.3, 20 |
| 300 | 6.8, 8.2 | 3.0, 7.6 | 11.8, 10.4 | 6.3, 24 |
| 600 | 6.9, 8.1 | 3.0, 7.6 | 13.7, 10.7 | 7.0, 25 |
| 1,000 | 6.9, 8.1 | 3.0, 7.6 | 15.1, 11.1 | 7.5, 27 |

- **The home wins here, on every count but aborts.** Its busiest node does a forty-fifth of the work of ours, and that
  falls as nodes are added, while our root sees nearly every transaction whatever the size. That is the tree's real weakness.
- What the table hides is *whom* a node talks to. Under a home or Ivy it is every other node: 599 links, each carrying
  about six packets a second, so nothing can be batched and every packet wakes a process. Under the tree a member has one
  link and the root three, so a busy link batches by itself.
- Hops matter little; wide hops are everything. Arrow makes twice our hops for 8% more delay. Ivy makes the same number
  as we do, blind to distance, for twice the delay.
- Taking objects in order multiplies the wait by their number. Only the tree is both free of aborts and parallel.

## Locality

`own-yard.toml`: 98% of objects are the node's own, the rest its rack's. A home is usually in another site, so it makes
a neighbour's object as far away as any other.

| | tree | tree, objects kept at nodes | Arrow, greedy | home, greedy | Ivy, greedy |
|---|--:|--:|--:|--:|--:|
| ms a move | **0.32** | 0.48 | 0.92 | 3.3 | 4.8 |
| wait, mean / p99, ms | 0.32 / **0.34** | **0.08** / 0.50 | 0.16 / 1.5 | 0.59 / 4.6 | 0.91 / 14 |

The first column returns every object to the hub. Harbor's members cache what they reuse, and its mean is 0.11 ms.

## A hot object

![Waits and aborts on the peaked job as its rate rises](../results/plots/directories-peak.svg)

In `shift-peak.toml` one object is wanted by 1% of transactions. `one-berth.toml` adds 3,000 on one object at once.

| | highest rate tried with p99 under 100 ms | the storm takes, ms | others' p99 in those 2 s, ms |
|---|--:|--:|--:|
| tree, in order of arrival | 45,000 | 1,129 | 884 |
| home, greedy | 60,000 | 671 | 396 |
| home, ordered | 60,000 | 3,869 | 3,240 |
| Ivy, greedy | 60,000 | 1,018 | 700 |
| Arrow, greedy | **90,000** | **147** | **14** |
| Arrow, ordered | **90,000** | 919 | 487 |
| *Harbor's code, with the sweep; these include about 12 ms of log* | *150,000 (p99 54 ms)* | *398* | *23* |

**Arrow wins this, by a lot, and we did not expect it.** Simultaneous requests meet in its tree and queue behind their
nearest neighbour, so the object tours a rack, then a site, with no scheduler at all. Herlihy, Tirthapura and Wattenhofer
proved as much. In arrival order, the object crosses between sites on two moves of three. Our tree gives that property
away: a request for several objects must climb to the root, where it is ordered by arrival.

A scheduler is how we buy it back: it parks such requests and admits them in tree order. These runs had [the sweep](sweep.md), which [the ring](ring.md) has since replaced. It carries the full peaked job,
where no rival finishes with a bounded wait: past their limit the greedy ones collapse, with more than half of the
transactions still waiting ten seconds after the last was due. But on the storm it was still well behind Arrow when we
measured it (at the commit named in `results/directories-real.csv`), partly because each visit goes by way of a hub.

## Is the model true?

We ran Harbor's own code in `harbor sim` on the same cases, with `--scheduler fifo`. Mean wait before the log, in ms:

| | 100 nodes | 300 | 600 | 1,000 | peaked, 45,000/s | peaked, 75,000/s | the storm's own |
|---|--:|--:|--:|--:|--:|--:|--:|
| model | 6.49 | 6.56 | 6.57 | 6.57 | 6.67 | 542 | 574 |
| Harbor | 6.73 | 6.62 | 6.63 | 6.63 | 6.73 | 538 | 342 |

They agree to 1%, overload included, with two exceptions. At 100 nodes Harbor puts two racks in a cell, and the model
one. In a storm Harbor is faster, since it has what the model leaves out: a member's consecutive turns in one grant, and
handoffs. (`hops_per_move` in Harbor's reports is about 1.9, because it counts the object's links and not the request's.)

## Wrong guesses

- We thought that patience would help the greedy manager: wait a little before taking an object away, as the holder is
  about to finish. On the main job 8 ms of it does remove nearly all aborts, with p99 much the same. In a storm every young
  waiter in the chain is patient in turn: Arrow's 147 ms become 405 with 2 ms, and 1,267 with 8. So the rivals run with none.
- We expected aborts to be the rivals' problem on the main job. They are 0.5% to 2%, and cost next to nothing.

## Ballistic and Spiral: from the literature, not measured

What follows rests on the papers' abstracts, on summaries and on our memory of them. We built neither.

| | Bound on a move | Needs | Why not here |
|---|---|---|---|
| Ballistic (Herlihy and Sun, 2005) | O(log D) times the distance, where the network's metric is doubling | FIFO links; concurrent moves race, and can starve | A request climbs a hierarchy of leaders, probing several at each level |
| Spiral (Sharma, Busch and Srinivasagopalan, 2012) | O(log² n · log D) times the distance, on any graph | No FIFO | A request visits up to log n overlapping clusters at each level, in a fixed order |

Both solve a problem that racks and sites do not have. In a general network any one tree separates some near neighbours,
and the probes and overlapping clusters are there to find them. Our distances already form a tree, so each level has one
leader worth asking, and both reduce to about what we have, for one object at a time. For such trees, Ghodselahi and Kuhn
(2017) show that Arrow is within a constant of the best possible. **Where they would win** is a network with no such
hierarchy, such as a mesh or many small sites at unequal distances: there one tree can stretch a path without limit, and
they cannot. Neither gives atomicity across objects, or keeps an object through its holder's crash.

## To repeat

```sh
experiments/directories/repeat.sh    # the models: results/directories{,-peak,-patience}.csv
experiments/directories/real.py      # Harbor's own code: results/directories-real.csv
```
