# Against PostgreSQL and Redis

**Outcome.** Through its library, nine nodes of Harbor commit 4.7 times as much as PostgreSQL on the same cores. We aimed at
10 times, and **missed**. They finish a storm 31 times sooner than the best peer whose bodies run on the client, where we aimed at 10.
Through the Redis protocol Harbor is slower than Redis on every count, and its `WATCH` is the slowest thing here.

```sh
apt-get install postgresql redis-server
taskset -c 0-15 cargo run --release -p harbor-peers -- --seconds 2     # about three minutes; prints CSV
```

## Results

![Peak rate, the storm, and a lone transaction](../results/plots/peers.svg)

Medians of five runs, all verified, on 16 cores of an otherwise idle AMD EPYC virtual machine with one virtio disk. Servers and
clients share those cores. Each figure is at the contender's best number of clients, given in brackets. Every sample is in
[`results/peers.csv`](../results/peers.csv); differences under a quarter are within their spread.

| | body runs on | peak commits/s | p50 / p99 there, ms | µs of processor a commit | lone p50, ms | storm, ms |
|---|---|--:|--:|--:|--:|--:|
| Harbor, library | client | **79,600** (1,024) | 13 / 19 | **78** | 1.49 | **71** (3,000) |
| the same, `cell_size = 1` | client | 100,800 (4,096) | 40 / 65 | 78 | 1.94 | 82 (3,000) |
| Harbor, Lua | server | 27,400 (1,024) | 36 / 67 | 181 | 1.67 | 202 (3,000) |
| Harbor, `WATCH` | client | 12,300 (256) | 20 / 37 | 824 | 4.79 | 15,991 (64) |
| PostgreSQL, `FOR UPDATE` | client | 17,000 (128) | 7 / 19 | 784 | 1.37 | 3,957 (9) |
| PostgreSQL, one statement | server | 20,900 (128) | 5 / 20 | 556 | 1.07 | 3,284 (9) |
| Redis, Lua | server | 33,400 (4,096) | 116 / 159 | 122 | 0.43 | 87 (3,000) |
| Redis, `WATCH` | client | 26,600 (1,024) | 32 / 130 | 203 | **0.42** | 2,194 (9) |

![Rate and p99 by the number of clients](../results/plots/peers-clients.svg)

## Where a peer wins

- **Few clients.** Redis answers a lone transaction in under a third of our time, and PostgreSQL too is a little quicker. Up to 16
  clients Harbor is no better than either. It pulls ahead only from about 64, when there is something to batch.
- **Bodies that fit in a script, on data that fits one machine.** Redis with Lua matches our library on the storm, and beats our Lua
  by 2.3 times. It does so with one copy, which is a weaker promise; but if that promise is enough, use Redis.
- **`WATCH` on one hot key.** Harbor bounds the retries (1.0 a commit, against Redis's 13.6 with 3,000 connections), but is seven times slower
  than Redis at its best. A `WATCH` turn holds the key until what it read is durable, and then across a round trip to the client, so
  commits on one key follow each other at 5 ms apiece. On a hot key, use a script or the library. See [watch.md](watch.md).

## Why not ten times

Harbor does use a tenth of PostgreSQL's processor time for a commit, but at its peak it keeps only 6 of the 16 cores busy. A hub is
one thread, nine nodes in three sites have three hubs, and under load three node threads stood at over 95%. Their profile was flat: allocation, copying
and hash tables, with no function of ours over 3%. So we varied the number of hubs (single trials of 1.5 or 2 s, before we
gave this program the allocator that nodes use):

| layout | hubs | peak commits/s |
|---|--:|--:|
| all in one rack | 1 | 42,000 |
| three sites | 3 | 70,000 |
| three sites, `cell_size = 2` | 6 | 83,000 |
| three sites, `cell_size = 1` | 9 | 85,000 |
| the same, and `round_pace_ms = 2` | 9 | 97,000 |

We had expected the rate to go on growing with the hubs. But nine give only a fifth to a quarter more than three,
and we have not found out what limits them then. Note the first row: **a small cluster in a single rack gets one hub, and half the rate**, unless
`cell_size` is set. With five million objects in place of one, the second row fell to 58,000. Neither Harbor (one rack) nor PostgreSQL gained from 32 cores.

## How it is measured

Each transaction reads 2 to 8 of a million objects (64 to 192 bytes; 1% of them draw 40% of the writes) and writes each back with its count
raised. The storm is 3,000 such transactions, all due at once and all wanting one object; those without a free client wait, and that counts.
All stores meet the same transactions from the same driver, over loopback TCP with no injected delay. Each client sends its next transaction when
its last is answered. That finds a peak, but hides stalls from the percentiles: `harbor bench` is the open-loop measure.

A store's figures are printed only after its whole history has been replayed as a strictly serial one, and a census of every object has agreed.
Nothing fails during these runs.

| | set-up | an acknowledged write survives |
|---|---|---|
| Harbor | 9 processes in 3 sites, default settings | losing any 4 of 9 disks |
| PostgreSQL 15.18 | A primary and two standbys, `ANY 1`. Prepared statements, pipelined into two round trips or one; hot rows locked last; fill factor 80; all in cache; no checkpoint during a run | losing any 1 of 3 disks |
| Redis 7.0.15 | One server, `appendfsync always`, no rewrite during a run. Four I/O threads, which gained up to a fifth in a trial. Scripts pipelined; `WATCH` in two round trips, with randomized exponential back-off | a crash, but not a lost disk |

All copies share one disk, and there is no network, so this says little about separate machines. Runs of two seconds spare every store its
periodic chores (vacuum, checkpoints, rewriting a log), except Harbor, whose checkpoints ride in its log.
