# The log's bytes on one machine

**Decision.** Where 500 nodes or more crowd one machine, the write quorum leaves out one cell, and k takes the rest of the margin. For 600 nodes k is 250, where it was 200.
On a host that throttles its disk, that takes the flat job's p99 from seconds to between 97 and 168 ms. **It misses 83 ms there, and the zeros stay:** the one safe way without them that we found was slower. Nothing else that we built gained over a whole run.

Runs are of the flat job on 600 processes and 32 cores, with 5 million objects, the thin link, and 10 s of warm-up. Each row is **one run,** and all in the tables verified. Waits are in ms, and stolen time in core-seconds.
[`timeline.py`](../experiments/syncing/timeline.py) ran them. The switches are in [`zeros.patch`](../experiments/syncing/zeros.patch), for 9c53c42b, and [`rounds.patch`](../experiments/syncing/rounds.patch), for aacaf569.

## The problem
The log stalled for up to a second while it grew, but only on some hosts. [A plain writer](../experiments/syncing/throttle.py) shows why.
One host took 24 GB at over 2,200 MB/s. Another took 8 GB so, and then **500 MB/s** for six seconds. Our runs there fit a bucket of about 6.5 GB that drains at 520 MB/s, though at times it lets more through.

The flat job wrote 492 MB/s, and twice that for half a minute while its logs grew. A record was 2.2 pages, so over a quarter of it was padding.
On the first host the same build had a p99 of 72 ms over 20 s, and a log of 28.1. The rest of this entry is about hosts of the second kind.

## Doing without zeros
In the order in which they ran, with k = 200. The last four also have parts of the quicker round, below.

| New segments | Seconds | p50 / p99 | The log's mean | Stolen |
|---|--:|--:|--:|--:|
| Zeros from small pages, as it was | 22 | 4,494 / 6,697 | 749 | 97 |
| Blocks only reserved, and one flush. **Unsafe,** and only for timing | 10 | 3,454 / 4,182 | 86 | 178 |
| Blocks only reserved, and each write synced | 10 | 107 / 733 | 137 | 39 |
| Zeros from the huge page, 512 KiB at a time | 22 | 681 / 2,088 | 352 | 10 |
| ... and the whole budget made while the table is loaded | 22 | 63 / 739 | 53 | 2 |
| ... and ten writes of a round at a time | 10 | 72 / 345 | 68 | 1 |
| Zeros from the huge page, 2 MiB at a time. The host hardly throttled this run | 10 | 52 / 179 | 35 | 0 |

- **Reserved blocks** need their inode written after each record. With no journal that is a second write and a flush for each member. A round took 31 ms, not 7, and the disk still wrote 435 MB/s.
- **Making the budget early** empties the bucket before the traffic starts, and at 492 MB/s it never fills again. It would also triple the disk of data that is never overwritten.
- **`FALLOC_FL_WRITE_ZEROES`** still has no command to use: our disk's `write_zeroes_max_bytes` is 0.

## Fewer bytes
**A larger k.** Every byte is written N / k times. The [old rule](many-machines.md#the-choice-of-k) lets four racks lag or die unnoticed. But on one machine no lender lags by itself, and 50 deaths at random take a role holder with them two times in three, which ends the view anyway.
So k = 250 writes a fifth less. At this job's rate a record also falls from three pages to two, which is luck, and makes it a third.

Promise 1 holds for any k. The price is that 51 deaths, not 101, force a new view, and that a [salvage](salvage.md) needs 250 of the directories, not 200. A cluster of several machines may lose two sites of three, so it keeps the old rule. So does `max_k = 200`.

**Early checkpoints, which lost.** The first checkpoint begins at the budget, among the loaded objects, and has to hurry. For five seconds the disk is given 900 to 1,100 MB/s, just as the bucket is lowest.
We tried beginning earlier, with each freeing a sixteenth of the budget, at the slowest pace. By [the model](../experiments/syncing/bucket.py), with k = 250:

| Checkpoints | The longest log, MB | Most of the bucket used, GB | MB/s for ever | What checkpoints add |
|---|--:|--:|--:|--:|
| **At the budget** | 14.9 | 6.0 | 407 | 12.8% |
| From three quarters | 13.1 | 4.8 | 330 | 12.4% |
| From half | 12.0 | 4.2 | 330 | 12.4% |
| ... with segments of 1 MiB. Not built: twice the files and loans | 12.0 | 3.2 | 330 | 12.4% |

The model was wrong. Real logs then wrote up to 960 MB/s while they grew, not 800, and about 400 afterwards, as before. We infer that even the slowest pace tips many records into a third page.

## Each change
20 s each, on one host. None has early checkpoints.

| | Order | p50 / p99 | The first four seconds' p99 | Stolen |
|---|--:|--:|---|--:|
| As it was | 1 | 4,083 / 8,965, and a view change | 307 to 933 | 30 |
| k = 250 | 2 | 57 / 97 | 91 to 118 | 23 |
| | 7 | 58 / 168 | 91 to 118 | 3 |
| ... and the quicker round | 3 | 1,154 / 2,765 | 101 to 127 | 55 |
| ... and zeros from the huge page | 5 | 55 / 233 | 71 to 87 | 2 |
| ... and a ping for every lender | 4 | 59 / 197 | 78 to 98 | 3 |
| | 8 | 152 / 2,453 | 85 to 132 | 6 |
| ... and an epoch in every tick | 6 | 136 / 1,685 | 82 to 309 | 6 |

The host throttled all but the second at some point, and that sets their p99. So they rank the small changes only by their first seconds, in which the logs grow.

## Whole runs
By then hubs had [cores of their own](own-cores.md). [The patch](../experiments/syncing/early-checkpoints.patch), for 28cbffea, has early checkpoints, the quicker round and zeros from the huge page, with their tests.

| | Order | Seconds | p50 / p99 | The log's mean | µs a commit | Stolen |
|---|--:|--:|--:|--:|--:|--:|
| 28cbffea with `--max-k 200` | 6 | 30 | 1,197 / 3,445 | 548 | 137 | 9 |
| **28cbffea** | 2 | 60 | 60 / 154 | 48 | 119 | 2 |
| With the patch | 1 | 60 | 65 / 936 | 86 | 130 | 31 |
| | 3 | 60 | 60 / 437 | 59 | 127 | 4 |
| | 5 | 60 | 59 / 358 | 58 | 121 | 4 |
| ... on `shift-peak` | 4 | 60 | 84 / 1,050 | 90 | 165 | 32 |

Every run with k = 250 alone beat every run with more, so none of the patch is in the product. Its round and its zeros may deserve another trial, on a host that does not throttle.

Two things are unexplained.
- Long after the logs have grown, and at 400 MB/s, each run has spells of 5 to 10 s in which a second's p99 is 130 to 380 ms, not 77. They come some 30 s apart, so we suspect the host's write-back.
- On a machine that had other work, two of three runs at the full rate with the patch committed next to nothing after loading. Members found their links to their hubs slow, and role holders were lost.
  We lost the verdict of the first. The second was a short `blackout`, which verified; its nodes took 7 s to start, so we suspect a lack of cores. Both ran beside the whole test suite, which had been given a far larger share of the cores. The four runs above did not repeat it.

With the patch, a short `minority` verified too, and paused for 1.2 s.

## Where an epoch's time goes
Mean ms after the first hub closed it, once segments are reused, from [traces](../experiments/syncing/stages.py) of runs 2 and 5 of 20 s:

| | Whole | Its round begins | Written | Flushed | The loop knows | Told | Durable | The cell's step |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Before | 5.0 | 6.5 | 14.0 | 14.9 | 16.5 | 17.5 | 22.6 | 26.1 |
| The quicker round | 5.1 | 6.1 | 12.7 | 14.0 | 15.2 | 15.5 | 20.6 | 24.6 |

The *quicker round* starts before the hub's packets leave, and submits a whole cell at once. Its end cuts the hub's nap short, and a count that reaches the cell's quota is told without lingering.
Steps fall at 18.75 and 26.25 ms, so a second's p99 is 58 ms where nearly every epoch makes the first, and 73 otherwise. What is left is the device: 600 writes take 6.5 ms.

## Wrong guesses
- **That the limit was 710 to 940 MB/s.** Those runs were too short to empty the bucket.
- **That padding was 8% of the bytes.** It depends on the rate, and at the full one it was 14%, with as many zeros again to make room for it.
- **That silent lenders held up the counts.** Pinging all of them gained 0.1 ms.
