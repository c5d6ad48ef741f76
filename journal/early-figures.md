# The headline figures of 86b2857 and earlier

The README gave these until 7147bca1. They are of several commits, and most were never taken again after the fixes, which cost about 7% of processor time.
So they left the manual, which gives only [figures of one named commit](../docs/performance.md). "The first version" is 07b6fc3.

## Measured
These figures are of 86b2857 or older code, from before [the fixes](bugs/README.md). They do not repeat on every 32-core host: on a slower one, with all 5 million objects, 40 to 62% of `shift-change` missed its 10 s deadline, where the first version refused 27 to 44%.

Waits run from a transaction's due time to its durable acknowledgement. Every run is on real processes with real syncs, and its
whole history is checked for strict serializability. The workloads have 600 nodes and 5 million objects.
Role holders run at a [raised priority](process-profile.md), `nice -12`, which takes root or `CAP_SYS_NICE`. Without it, one machine's flat p99 was about half as high again.
A program that embeds the library gets neither this nor the tuned allocator.

| Workload | One 32-core EPYC, one disk | 24 shared machines of 4 EPYC cores, in 3 sites |
|---|---|---|
| `shift-change`, 150,000 a second: p99 | 116, 135 and 139 ms | 69, 119 and 136 ms |
| ... as a share of the first version's, run in turn | 0.81 to 0.87 | 0.78 to 0.89 |
| `shift-peak`, 150,000 a second | **Not held:** p99 4.9 to 5.7 s, where the first version has 3.4 to 4.1 | **Not held:** 4% waited over 10 s; on very noisy hosts 12 to 18%, where the first version refuses 61 to 79% |
| `shift-peak`, 75,000 and 90,000 a second: p99 | 202, 228 and 245 ms | 168 to 243 ms, in older code; 7.8 s on very noisy hosts |
| ... with procedures in place of closures | | 106 and 109 ms, in older code |
| `one-berth`: 3,000 on one key, beside the full load | 1.1 to 3.1 s, in older code | 0.7 to 1.1 s |
| A hub killed; the root paused: the longest wait | | 0.6 to 0.9 s; 1.1 to 1.8 s. [Many seconds](failovers.md) if a machine has no time to spare |
| A lone transaction on 9 idle nodes | 1.4 ms, in older code | |

These are runs of 6 to 30 s, some on 1 million objects, on shared virtual machines whose speed drifts by the minute. A quieter set of 24 once gave the first version 59 ms.
[One machine](one-machine.md) and [many](many-machines.md) have every run and the targets that they miss, and say where the time goes.

On 9 nodes and 16 cores, the library commits 141,000 transactions a second, 9.5 times as many as PostgreSQL with two quorum standbys. We aimed for 10. The plot is of the first version.

![Harbor beside PostgreSQL and Redis](../results/plots/peers.svg)

```sh
harbor bench workloads/shift-change.toml --html report.html    # add --rate-scale 0.33 on a smaller machine
harbor bench workloads/one-berth.toml --scheduler fifo         # a rival scheduler
harbor sim workloads/shift-peak.toml --machines quiet --objects 200000 --warmup 1 --duration 2   # the same code, on 24 modelled machines
```

Each file in [`results/`](../results/README.md) opens with its machine and the command that repeats it.

## What it is bad at
- **A sharp peak at full rate.** The hottest object must visit every node that wants it, and a lap of 600 takes 30 ms or more. On a machine with
  nothing to spare it falls behind. Those on the hottest objects then wait or miss their deadlines, and [cold ones take half a second](convoys.md), where the first version's took a fifth.
- **Some workloads do not recover from a disturbance.** `harbor sim --stability` draws them at random, and [23 of 300 failed](stability.md). Long or undeclared bodies that each want several of a few busy objects drain a backlog slowly, or not at all.
- **More than two dozen racks.** One root orders nearly everything. [48 machines hold only 300,000 a second](scaling.md).
  [Splitting the root](slices.md) gave only 1.03 to 1.18 times the rate there, so we took it out.
- **Sites far apart.** At 40 ms the flat job has a p99 of [330 to 370 ms](one-machine.md#the-latest-pairs), a tenth more than the first version. At 150 ms, five nodes commit about a hundred contended transactions a second, and two faults in a row can hold one up for [13 s](slow-nodes.md#still-weak).
- **Hot keys that bodies do not declare.** Each such body keeps them from everybody for a few round trips. Beside a storm, on a busy machine, some then wait [for seconds](discovery.md#hot-keys), and with faults too, for 40.
- **Partial partitions.** Each may pause all commits for [3 s or more](partial-partitions.md), and may leave every role on one node. Before format 28, a node that cannot reach the leader gives up after 8 s, however many others it reaches.
- **Many members that turn slow at once.** Until their hubs notice, they hold up all who share their keys: [5 to 9 s](slow-nodes.md#a-minority-that-turns-very-slow-at-once) at round trips of up to 800 ms, and [now and then 15](audit.md) on a busy machine.
  From then on, they take turns at the keys that others want, a few seconds apart, until their links recover.
- **A node with a role.** Every commit waits for every hub, so the failure of any of 28 nodes in 600 pauses everybody. One that is [25 ms slower than its peers](slow-holders.md) hands over
  in about a second. One that is less slow than that slows everybody.
- **Being a faster Redis.** Through the Redis protocol only many scripts at once outrun one Redis server. A lone command is five
  times slower, and `WATCH` loops on one hot key three times. The speed is in the library.
- **Large values.** A value travels and is written whole. A collection is split, but a write still logs a few kilobytes of it, so pipelined `LPUSH`es and `HSET`s on a large one run at [a third of the rate of `SET`](collections.md#what-it-costs).
- **Data beyond memory.** Everything lives in memory, about three times over.
- **Sparing disks.** Every group commit costs every node a sync, though reads alone cause none. That is [the price](three-copies.md) of surviving any minority. The sweep for expired keys costs one too, every 1 to 10 s.
- **Changing size unnoticed.** Adding or removing nodes pauses commits while the state is written again.
