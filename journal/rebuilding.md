# Rebuilding a shard

**Decision.** A shard that has no table left loads only its tail during recovery. The view goes live, and the shard is rebuilt from the log while the others serve. At a small k each hub decodes
the fragments that are nearest to it, with no spares and without the library's general decoder. The code is in `crates/core/src/log/recovery`, and the stories in `crates/sim/tests/log/rebuilding.rs`.

## The problem
The second fault of `rebuild.toml` takes a home and its standby together, and 1.3 GB of fragments must be read. [Sharing the batches among all hubs](log-by-origin.md#rebuilding) had left a wait of 2.5 to 3 s, against a target of 2.
Everything stood still for that time, whichever shard it needed. And at k = 1, as with a bare majority, the whole log was read from the same two disks, twice.

## Making it quicker
Real processes on a 32-core virtual machine with one disk, shared with other work; the optimized debug build; the longest wait in that fault. **Each figure is one run,** and the load matters as much as any change.

| Added in turn | Longest wait, s | Load | On three simulated machines, s |
|---|--:|--:|--:|
| Before | 2.8, 3.1 | 47 to 58 | 2.8 |
| The nearest fragments, no spares, updates cut to packets | 2.6, 2.6, 2.5, 3.3 | 42 to 67 | 2.0 |
| A small k decoded directly | 1.75 | 9 | not charged |
| Three batches on their way for each hub, not one | 1.33 | 11 | 2.1 |
| The same, but updates not cut to packets | 1.59 | 10 | |
| The release build, whole file, two seeds | 1.9, 2.3 | 68 to 87 | |
| The debug build again, on a busy machine | 2.3, 2.3, 2.4, 2.4, 2.8, 3.8 | 50 to 73 | |

On a machine of 8 cores with nothing else to do, four later runs took 1.2 to 1.6 s. Here the target of 2 s was met in the one run that had cores to spare, and missed in all but one of those that did not. There the hubs often waited for a core as long as they ran.
The run of 3.8 s had one view more, and we do not know why. At 1.33 s the one disk gave 1.1 to 2.1 GB/s. The simulated machines are bound by their network, at 400 MB/s each. There, dropping the spares without choosing near fragments gave 3.2 s.

**Wrong guess:** that copying was the limit. A first profile, taken over the wrong seconds, showed little else, and saving bytes gained nothing on real processes. Over the right ones, 55% was the decoder.
It transforms all n rows to restore one, and pays a fixed price at each call. But the code is linear, so one call on a column of ones gives the factors, and the rest is k multiplications a byte:

| Decoding 8 MiB with no original at hand, ms | k = 2 of 9 | 4 of 15 | 8 of 32 | 15 of 60 | 32 of 128 |
|---|--:|--:|--:|--:|--:|
| The library's decoder | 46 | 32 | 32 | 37 | 35 |
| Directly | 3.1 | 4.7 | 8.0 | 13 | 26 |

One column has room for 32 factors, which is also about where the gain ends. Above that nothing has changed: all hubs share the decoding, and k disks are plenty.

## Serving meanwhile
Recovery needs only a shard's tail, to log it again. So the rest can wait, and [the argument for safety](recovery.md#why-it-is-safe) is as it was. Until the table is whole:
- Its home hands out nothing of it, leaves it out of snapshots, and lets scans wait. New updates wait beside it. It has no standby.
- It makes no checkpoint, which holds the log's start where the rebuild needs it.
- Hubs keep requests that want it out of the directory. There each would hold its other objects, and within a fifth of a second most others would be waiting too.
- A member whose transactions all wait for it [sends empty records](bugs/4114-long-rebuild-makes-all-unready.md), which show that the other shards commit.

A cold start, or a change of membership, still loads everything first, since there is nothing else to serve.

| `rebuild.toml` with one object to a transaction | Stopping everything | Serving meanwhile |
|---|--:|--:|
| Real processes: commits in the second after the fault, of about 550 due | 2, 10 | 122, 162 |
| Real processes: the longest wait, s | 1.24, 1.18 | 1.24, 1.09 |
| Simulated, at three times the rate: the same two | 0; 1.66 | 436 of 1,672; 2.25 |
| Simulated, 299 of 600 wiped, a million objects: the longest wait, s | 0.44 | 0.52 |

So it is a trade. Where links are the limit, those who wait for the shard wait longer, since the others now share the links. We keep it because a rebuild's time grows with all the data, without bound.

## What it is bad at
- **A member whose outcomes lie in the lost shard waits,** if it had a record in doubt. That is one member in 24 on the reference cluster, but half of them above, which is why only a quarter of the commits went on.
- Waiting transactions keep their places at their member. A node that piles up 8,192 of them serves nothing else.
- One shard still costs reading the whole log. A log for each shard would cure that, at the price that [the log by origin](log-by-origin.md) avoids.
- With no spares, a slow disk slows the rebuild, unless a batch takes it over 0.2 s. Then [others are asked](bugs/207-slow-reader-paces-a-rebuild.md).

## With a bare majority
`minority.toml` at 7.5 times its rate leaves 7,500 transactions a second on the 301 survivors, a twentieth of the main job. On simulated quiet machines they held that for the 9 s that we ran, with no growing backlog, and
the longest wait was 0.68 s. That is one seed, with 200,000 objects. Each member then writes about 5 MB a second, which the model's disks do not charge for, and one real disk cannot take 301 times.
