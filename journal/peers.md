# Against PostgreSQL and Redis

**Outcome.** Through its library, nine nodes of Harbor commit 7.1 times as much as PostgreSQL on the same cores. We aimed at
10 times, and **missed**. They finish a storm 33 times sooner than the best peer whose bodies run on the client, where we aimed at 10.
Through the Redis protocol, Harbor's scripts have the higher peak, and Redis wins everything else.

```sh
apt-get install postgresql redis-server
taskset -c 0-15 cargo run --release -p harbor-peers -- --seconds 2     # about three minutes; prints CSV
```

## Results

![Peak rate, the storm, and a lone transaction](../results/plots/peers.svg)

Medians of three runs (Redis: five), all verified, on 16 cores of an otherwise idle AMD EPYC virtual machine with one virtio disk. Servers and
clients share those cores. Each figure is at the contender's best number of clients, given in brackets. Every sample is in
[`results/peers.csv`](../results/peers.csv); differences under a quarter are within their spread.

| | body runs on | peak commits/s | p50 / p99 there, ms | µs of processor a commit | lone p50, ms | storm, ms |
|---|---|--:|--:|--:|--:|--:|
| Harbor, library | client | **126,900** (2,048) | 16 / 26 | **64** | 1.93 | **66** (3,000) |
| Harbor, Lua over 36 connections | server | 38,100 (4,096) | 99 / 238 | 175 | 2.22 | 179 (3,000) |
| the same over 1,024 | server | 59,000 (4,096) | 68 / 98 | 196 | | 332 (3,000) |
| Harbor, `WATCH` | client | 19,700 (256) | 12 / 27 | 616 | 3.69 | 6,938 (9) |
| PostgreSQL, `FOR UPDATE` | client | 18,000 (128) | 7 / 19 | 742 | 1.27 | 3,883 (9) |
| PostgreSQL, one statement | server | 22,800 (128) | 5 / 16 | 531 | 1.04 | 3,313 (9) |
| Redis, Lua over 36 connections | server | 33,400 (4,096) | 116 / 159 | 122 | 0.43 | 87 (3,000) |
| Redis, `WATCH` | client | 26,600 (1,024) | 32 / 130 | 203 | **0.42** | 2,194 (9) |

One more change came after these runs, and brought the library's lone transaction to 1.55 ms. Those runs met a busier host: 109,900 a second
against PostgreSQL's 15,500, which is 7.1 times again ([data](../results/peers-changes.csv)). Redis was slower there than in the table, and slower
still over 1,024 connections, so we show its earlier figures.

![Rate and p99 by the number of clients](../results/plots/peers-clients.svg)

## Where a peer wins

- **Few clients.** Redis answers a lone transaction in a quarter of our time, and PostgreSQL too is quicker. Up to 16
  clients Harbor is no better than either. It pulls ahead only from about 64, when there is something to batch.
- **Bodies that fit in a script, on data that fits one machine.** Redis with Lua nearly matches our library on the storm, and ends it twice as soon as
  our Lua. It does so with one copy, which is a weaker promise; but if that promise is enough, use Redis.
- **`WATCH`.** On one hot key Harbor hardly retries (0.02 a commit, against Redis's 13.6 with 3,000 connections), but is three times slower
  than Redis at its best, and nearly twice as slow as PostgreSQL. Use a script or the library there. See [WATCH](watch.md#what-a-loop-costs).

## Why not ten times

Harbor uses under a tenth of PostgreSQL's processor time for a commit, but keeps only 8 of the 16 cores busy. A node's protocol is one
thread, and at the peak all seven hubs' threads are full. It was 4.7 times with three hubs: [small clusters](small-clusters.md) has that
change, and what is left to try. The ratio also depends on the machine. On a Xeon with a quicker disk, PostgreSQL did 29,700 a second and nine
hubs 159,000, in one run each.

## What a hub spends
We went back for the rest, on a 32-core Xeon whose host was busy and uneven. In turn, three times ([data](../results/peers-hubs.csv)), peak commits a second:

| Harbor before | Harbor after | PostgreSQL | After, over PostgreSQL |
|--:|--:|--:|--:|
| 105,600 | 121,900 | 18,900 | 6.5 |
| 112,100 | 148,900 | 20,100 | 7.4 |
| 82,000 | 125,400 | 17,100 | 7.4 |

So Harbor gained a third, and **still misses**: on this machine the ratio went from about 5.5 to 7.4. We could not repeat the EPYC's runs.

The noise was larger than any one change. So we ran two clusters at the same time, on 16 cores each with their files in memory, and swapped their places. That compares code, and is no figure for Harbor.

| Change | Gain, mean of 8 pairs |
|---|--:|
| Links keep their buffers, where they shrank them after each large packet and faulted them in again; large packets are read in place | 6% |
| [Allocating the block that was freed last](process-profile.md#the-block-that-was-freed-last) | 15% |
| One unit of code generation for each of `harbor` and `harbor-core` | 12% |
| Instead of that, optimizing the whole program at once. It took 6 minutes to build, against 3 | 12% |

With their files on the disk, `cache = false`, `handoff = false` and nine hubs made no difference. Before the new allocator, the busiest hub's thread went like this: its own wait queues and turns 17%, the kernel 15%, allocation 14%,
copying 11%, routing messages 11%, encoding them 8%, and 6% each for its site's vertex and its standby's table. Nothing is large. Ten times needs the idle cores, so a second thread for a node's sockets and
encoding. We did not build that: it would cost a lone transaction two wake-ups a hop, unless it were used only under load.

## How it is measured

Each transaction reads 2 to 8 of a million objects (64 to 192 bytes; 1% of them draw 40% of the writes) and writes each back with its count
raised. The storm is 3,000 such transactions, all due at once and all wanting one object; those without a free client wait, and that counts.
All stores meet the same transactions from the same driver, over loopback TCP with no injected delay. (In the later runs, Harbor's nodes reach each other by Unix sockets.) Each client sends its next transaction when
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
