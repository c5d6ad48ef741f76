# What the first promise costs

**Decision.** Harbor codes every epoch over all nodes, so that any minority may go. Most stores keep three copies, so we built that too, and ran both.
The code costs few more bytes, eight times the syncs, and on one shared disk 1.4 to 4.4 times the median wait. Copies lose an eighth of the data when 299 of 600 disks go. We keep the code.

The runs are from before [shared flushes](shared-flushes.md) and [the log by origin](log-by-origin.md), which both shortened the coded log's wait.

## The rival
[`three-copies.patch`](../experiments/ledger/three-copies.patch) stores each of the 24 shards' logs whole on three nodes: its home, and a member in each other site.
An epoch is durable once two of each three have synced it, as in Raft. The other 528 nodes never hear of an epoch. All else, checkpoints too, is unchanged.
**That build breaks the first promise and cannot recover**, which it says at every start. So it is a patch, and no feature that someone could switch on.

```sh
experiments/ledger/three-copies.sh                       # builds both in a temporary folder, and runs them in turn
cargo run --release -p ledger-experiments -- losses
```

## What the code costs
`shift-change.toml` on 600 nodes, on one 32-core AMD EPYC virtual machine with one disk. Medians of three verified runs, in turn ([data](../results/three-copies.csv)).
The default epoch interval is set for 600 syncs, so we also gave the copies a shorter one.

| Offered | Log | p50, ms | p99, ms (each run) | Processor a commit, µs | Syncs a commit | Disk bytes a commit |
|---|---|--:|--:|--:|--:|--:|
| 150,000 | coded | 758 | 1,260; 1,471; 15% refused | 187 | 0.105 | 2,441 |
| | three copies | 201 | 211; 336; 1,522 | 182 | 0.013 | 2,416 |
| | three copies, epochs 12 ms apart | 172 | 288; 310; 335 | 184 | 0.031 | 2,594 |
| 75,000 | coded | 143 | 256; 365; 487 | 316 | 0.200 | 2,759 |
| | three copies, epochs 12 ms apart | 103 | 165; 179; 179 | 317 | 0.071 | 2,359 |

- **Bytes: little or nothing.** At k = 200 of 600 the code writes everything three times, as copies do. Padding each member's share to a page adds a sixth at half the rate.
- **Syncs: eight times as many** at the same interval, 600 against 72. On one shared disk that is the whole price.
- **Waiting: 1.4 to 4.4 times as long** at the median, and twice or more at p99. The log's own stage took 152 to 158 ms against 92 to 105 at full rate.
- **Processor: we could not tell.** We had expected 528 fewer wake-ups an epoch to show. But the processes used 23 to 28 of the 32 cores in every run, and a full
  machine batches more, until the work fits. So the saving shows as shorter waits and not as less time.

This machine is at its limit under the main job, and slower than [the Xeon](one-machine.md), and during the runs at half rate its host was busy too. So take the ratios of
waits as rough, and likely too large for machines with disks of their own. We did not measure there.

## What the copies cost
Disks chosen at random are lost for good, all at once, out of 600 that hold 5 million objects. These are exact odds ([data](../results/ledger-losses.csv)).

| Disks lost | Coded: chance of any loss | Three copies of each shard | Three copies of each object, scattered | Objects that copies lose, on average |
|--:|--:|--:|--:|--:|
| 3 | 0 | 1 in 1.5 million | 10% | 0.14 |
| 30 | 0 | 0.27% | 100% | 567 |
| 299 | 0 | 96% | 100% | 616,000 |
| 360 | up to 49% | 99.8% | 100% | 1,076,000 |

Where copies are placed decides only whether the loss is rare and large (a shard is 208,000 objects), or common and small. Two of the right disks can also take a shard's last epochs, which
the third had yet to sync. The code loses nothing up to 299, whichever they are. Some way beyond that it loses everything, where copies would still have most.

So for a handful of failures, three copies in fixed groups are safe enough and cheaper. The promise is for the day when a power surge or a bad batch of disks takes hundreds.
