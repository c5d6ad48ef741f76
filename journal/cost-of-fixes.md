# What the fixes since 370d2925 cost

The log's records gained addresses and seals, and its syncs became stricter. So we timed 370d2925 and 59eee64f in turn, three times each, on one machine of 32 cores with other tenants.
Each run was `harbor bench workloads/NAME.toml --duration 30`, at full rate on 600 processes, built with thin LTO. The two workloads ran back to back, with no rest for the disk. All twelve runs verified.

| Workload | Commit | p50, ms | p99, ms | Given up | µs a commit | Stolen, core-s |
|---|---|---|---|---|---|---|
| `shift-change` | 370d2925 | 1,764; 354; 65 | 3,371; 2,225; 487 | None | 140; 134; 126 | 92; 41; 4 |
| | 59eee64f | 83; 69; 883 | 564; 192; 3,853 | None | 129; 127; 139 | 76; 15; 14 |
| `shift-peak` | 370d2925 | 181; 6,889; 120 | None; none; 8,244 | 8.5; 18.9; 0.5% | 164; 180; 156 | 113; 203; 8 |
| | 59eee64f | 5,718; 121; 4,738 | None; 8,783; none | 19.8; 0.7; 14.8% | 177; 155; 174 | 193; 12; 88 |

**No cost is shown, and one of a few percent is not ruled out.** Runs of the peak with like stolen time nearly match. But the new code's last round was its worst on `shift-change` with little stolen, and its median processor time for a whole round, loading included, was 2.4% higher, and above the old range.

Other costs are in each bug's file: a pair's second sync, the wait for other programs' writes on ext4, reads of expired keys, and Python's maps of ints.

## With marks at every size, and full address randomization
The same method, at 85da50a6. Every commit now waits for two syncs, and the code has no huge pages. All twelve runs verified.

| In the order of the runs | 370d2925 | 85da50a6 |
|---|---|---|
| `shift-change`: µs a commit | 128.7; 127.6; 134.8 | 134.4; 157.1; 134.6 |
| p50, ms | 58; 58; 62 | 64; 6,489; 63 |
| p99, ms | 93; 100; 122 | 139; none; 116 |
| Given up, % | 0; 0; 0 | 0; 6.5; 0 |
| Core-seconds that the host took away | 14; 5; 40 | 2; 174; 5 |
| `shift-peak`: µs a commit | 155.7; 382.8; 161.2 | 174.4; 286.9; 157.1 |
| p50, ms | 90; none; 94 | 410; 9,537; 92 |
| Given up, % | 1.2; 64.8; 2.6 | 10.5; 48.0; 0.6 |
| Core-seconds that the host took away | 35; 537; 18 | 33; 177; 2 |

In the quiet runs of `shift-change`, a commit takes about 5% more processor time and 5 ms longer. `shift-peak` is too noisy to judge, but its first pair of runs suggests a loss there too.

## At 393f91da
The same method. All twelve runs verified, with no death and no view change. "None" means that over 1% were given up, so there is no p99.

| In the order of the runs | 370d2925 | 393f91da |
|---|---|---|
| `shift-change`: µs a commit | 135.7; 116.4; 125.9 | 133.2; 132.4; 139.4 |
| p50, ms | 1,589; 61; 78 | 121; 120; 835 |
| p99, ms | 3,439; 678; 2,216 | 914; 1,037; 3,680 |
| Given up, % | 0; 0; 0 | 0; 0; 0 |
| Core-seconds that the host took away | 99; 1; 3 | 7; 6; 5 |
| `shift-peak`: µs a commit | 160.0; 148.5; 151.1 | 232.2; 155.4; 158.5 |
| p50, ms | 140; 71; 99 | 8,053; 158; 203 |
| p99, ms | None; 171; 2,305 | None; 1,524; none |
| Given up, % | 5.5; 0; 0 | 33.9; 0; 1.9 |
| Core-seconds that the host took away | 77; 3; 1 | 96; 3; 6 |
| Both, with loading and verifying: processor seconds | 2,209; 1,979; 2,045 | 2,442; 2,219; 2,263 |

**The fixes now show a cost.** By the medians, a commit takes 6% more processor time on `shift-change` and 5% more on `shift-peak`, though the ranges overlap. A whole round takes 11% more, and there they do not.
The second and third pairs were quiet, and the new code lost both on every figure of processor time and latency: 11 to 14% more a commit on `shift-change`, and 5% on `shift-peak`. Its p50 was about twice the old one in three of those four comparisons, and eleven times in the fourth.
It also seems to have less headroom. In its last round, with little stolen, both workloads built a backlog and the peak gave up 1.9%. With much stolen, the peak gave up 33.9%, against 5.5%.

The sizes are uncertain. There are only three runs of each, the new code always ran second, and the host took a little more from it in the quiet rounds. The old code's quiet p99 on `shift-change` was far worse than in the section above, so something besides stolen time varied, perhaps the disk, which we did not measure.
These runs do not say which changes cost the time, nor what a cluster with processors to spare would see.

## The fixes since 4d2deb90
**The main job takes no more processor time. Its waits were longer, but so was its stolen time. Large imports, but for queues, look 15 to 21% slower.**

We timed 4d2deb90 and e26601de in turn, three rounds each and the old one first, on a 32-core EPYC virtual machine that ran nothing else, on a shared host.
**Later fixes were not timed.** They include the feed's queue of readers, its large replies, and more work on stores and trimming.

```sh
export CARGO_PROFILE_RELEASE_LTO=thin CARGO_PROFILE_RELEASE_DEBUG=false TMPDIR=/var/tmp
scripts/bench-features.sh --build && cargo build --release --manifest-path experiments/skeleton/Cargo.toml
python3 scripts/compare --rest 4 --warmup 5 --duration 15 --floor-duration 8 \
    harbor=target/release/harbor floor=experiments/skeleton/target/release/skeleton
for group in table stream feed waiting map; do scripts/bench-features.sh $group; done
```

### The main job
It ran at full rate on 600 processes. All twelve runs of Harbor verified, as did the floor's twelve, and nothing was given up. The floor's code is the same in both commits.

| In the order of the runs | 4d2deb90 | e26601de | The floor, beside the old | ... beside the new |
|---|---|---|---|---|
| `shift-change`: µs a commit | 141; 138; 138 | 137; 139; 135 | 72; 78; 74 | 79; 75; 77 |
| p50, ms | 44; 47; 38 | 50; 45; 51 | 28; 32; 28 | 32; 29; 31 |
| p99, ms | 75; 70; 57 | 81; 75; **153** | 41; 47; 41 | 48; 43; 47 |
| Stolen, % | 4.4; 6.4; 0.2 | 8.6; 5.8; 11 | 0.1; 1.9; 0.1 | 1.8; 0.4; 2 |
| `shift-peak`: µs a commit | 152; 150; 151 | 149; 151; 149 | 96; 103; 97 | 100; 96; 102 |
| p50, ms | 42; 49; 41 | 50; 43; 46 | 28; 31; 28 | 29; 28; 33 |
| p99, ms | 83; **282**; 78 | **168**; 93; 116 | 48; 57; 48 | 53; 48; 61 |
| Stolen, % | 0.8; 5.8; 0.1 | 7.6; 2.7; 5.5 | 0.2; 1.6; 0.3 | 0.9; 0.2; 3.6 |
| A whole round, with the features: processor seconds | 1,876; 1,874; 1,835 | 1,857; 1,849; 1,838 | | |

By the medians, a commit takes 1% less processor time on both workloads. The p50 rose from 44 to 50 ms and from 42 to 46, and the p99 from 70 to 81 and from 83 to 116.
The host took more from the new code, and the floor was slower in its rounds too. For each workload, the six runs have the same order by p50 as by stolen time, whichever code ran.

So no cost in waiting is shown, and one of a few milliseconds is not ruled out. **No run of either commit met the target p99 of 50 ms, and the new code had no quiet run,** so these runs do not say whether it still can.
They are short, use the thin link, and rest the disk little, so do not compare them with [the documented figures](../docs/performance.md).

### The features
Every answer was right, and under a core-second was stolen in each round of these. [The data](../results/cost-of-fixes.csv) has every run, at n = 100 and 10,000.
This is the new median over the old, as a geometric mean of a group's rows and sizes. Redis itself did not change, so its column shows the noise.

| | Rust | Python | Redis protocol | Redis |
|---|--:|--:|--:|--:|
| Tables, with their loads | 1.10 | 1.06 | 1.08 | 1.11 |
| Streams, with their loads | 1.00 | 1.08 | 1.10 | 1.08 |
| The feed | 1.15 | 0.98 | 1.02 | |
| Messages, waiters and followers | 1.03 | 0.94 | 1.08 | 0.98 |
| Maps, with their loads | 0.96 | 0.95 | 0.98 | 1.04 |

No group is clearly slower. Of Harbor's 118 figures, two were faster in all three new runs than in any old one, and these seven were slower. Chance alone would give up to six each way, so they are only places to look first.

| Milliseconds | 4d2deb90 | e26601de |
|---|---|---|
| Hand items to 100 waiters, Redis protocol | 7.4; 8.8; 8.5 | 12; 9.4; 13 |
| Feed: read 10,000 changes, Rust | 1.8; 1.8; 2 | 2.5; 2.1; 3 |
| Table: read all 10,000, Rust | 10; 10; 10 | 19; 11; 12 |
| Stream: read all 10,000, Redis protocol | 22; 26; 28 | 29; 31; 33 |
| Send a message to 100 subscribers, Redis protocol | 2.5; 2.6; 2.7 | 3.1; 2.9; 2.8 |
| Table of 100: add, then remove, Python | 2.8; 3.1; 3.1 | 4; 3.3; 3.3 |
| Stream: load 10,000, Redis protocol | 260; 270; 270 | 290; 280; 280 |

### Import and export
Each round ended on a new `harbor cluster up --nodes 5`. We timed one whole `harbor import FILE` and one `harbor export NAME --out FILE.jsonl` for each row below, in that order, and counted the exported records. None was missing.
A record is like `{"name": "ship7", "bay": 7}`. The table came from CSV, by `--table NAME --key id`, and has no index. The rest came from JSON lines.

| Milliseconds | Import, 4d2deb90 | Import, e26601de | Export, 4d2deb90 | Export, e26601de |
|---|---|---|---|---|
| A table of 100 | 20; 18; 17 | 19; 20; 22 | 16; 15; 15 | 12; 15; 14 |
| ... of 50,000 | 474; 462; 513 | 544; 524; 651 | 198; 195; 173 | 202; 264; 200 |
| 100 keys | 11; 13; 13 | 13; 13; 15 | 42; 45; 60 | 43; 39; 86 |
| 50,000 keys | 286; 286; 308 | 328; 298; 342 | 207; 228; 206 | 293; 208; 254 |
| A queue of 100 | 13; 14; 14 | 13; 13; 15 | 76; 69; 94 | 75; 87; 106 |
| ... of 50,000 | 261; 172; 166 | 172; 168; 196 | 216; 169; 232 | 164; 236; 240 |
| A stream of 100 | 14; 12; 13 | 12; 16; 13 | 86; 70; 117 | 59; 90; 118 |
| ... of 50,000 | 214; 244; 224 | 225; 270; 321 | 177; 208; 229 | 249; 204; 246 |

By the medians, a large import takes 15% longer for a table or keys, 21% for a stream, and the same for a queue. The table, the keys and the stream lost all nine pairs, though only the table's ranges are apart. Each batch now writes a receipt, but we did not find where the time goes.
The large exports' medians rose by 4 to 23%, which single commands this short cannot tell from noise.

### Touched, and not timed
- Backups, archives, restores and salvage. Starts, upgrades, scrubs, failures, and disks that are short of room.
- The libraries' `load`, which is not the batches above. Imports with `--overwrite`, types or indexes, and exports as CSV.
- `build_indexes`, indexes of times, later pages by an index, and `remove_all`.
- Pipelines on watched keys, `UNSUBSCRIBE`, `harbor changes`, and a feed with many readers.
- Clusters of under 112 members with stores, and many Redis clients at once.

### Availability and formats
These follow from the designs, and were not measured here. Some came after e26601de.

| Where | What it costs |
|---|---|
| The format | It is 32, so an upgrade stops the whole cluster, though the log is not written afresh. Raft's file is version 8, and it and each view list up to 256 cold starts, in about 2 KB. `marks` gains a watermark. The protocol has new and changed messages, and there are three more reserved keys. What 31 stored is still read |
| [Room on disks](held-room.md) | Each write that grows a file first calls `fallocate`. A store holds up to 8 MiB back for each member, so `status` names a short disk sooner. A rewrite keeps about 40 bytes more in memory for each object |
| [Stores](belief.md) | With under 112 members, each epoch has one more synced write in the cluster, which no commit waits for. A keeper calls `fstat` twice for each write, and the scrub reads a little more |
| Restore and salvage | An exact restore walks the keys once more. A salvage with a gap reads the stores again, and once more for each view that only they know. After such views it often reports lost writes though every key is there |
| Loads and imports | Each batch writes a receipt. `--overwrite` reads the cluster before it writes. Until a queue's import ends, clients can see its key `harbor:import:...` |
| Tables | An index's definition has `sorting` for `is_time`, and old ones are still read. A query checks each index entry against its row, and a later page reads one more row. `remove_all` of a missing key takes one more trip |
| Redis pipelines | Repeated changes to one watched value take a commit each. So does each block, script or `TABLE.SET` on watched keys. With nothing watched there is no change |
| Redis subscribers | `UNSUBSCRIBE` takes as long as a commit, as do a subscriber's `RESET` and `QUIT`. After a node with subscribers dies, the first `PUBSUB` or `CLIENT LIST` takes 8 s, where it took 2 |
| Blocked Redis commands | Past 64,000 keys on a node, not counting each command's first eight, they poll. They may then be late, or be overtaken |
| Stopping a node | It waits for Redis clients to read their replies, and 10 s for one that does not. A second signal ends the wait |
| The feed | `harbor changes --snapshot` gathers in its own memory, and also receives large collections of other prefixes |
