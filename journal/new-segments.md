# Zeros for new segments

**Decision.** New segments are still zeroed ahead, but 128 KiB at a time, where it was 1 MiB. Larger pieces fill the device's queue. **That is no cure:** a log that grows still writes as many zeros as data, and that still shows in p99.
[A later entry](log-bytes.md) found why the log stalled, and measured most of the options below.

## The problem
The flat job at 8820a6ab, on 600 processes with 5 million objects, at 105,000 a second. One run of 45 s after 2 s of warm-up, on a 32-core EPYC virtual machine with one virtio disk:

| Seconds | Each second's p99, ms | MB written a second | Writes a second |
|---|---|---|---|
| 1 to 15: the logs grow | 190 to 380 | 420 to 590 | 11,000 to 22,000 |
| 16 to 29: they still grow, and the disk has fallen behind | 460 to 900 | 540 to 710 | 3,500 to 5,300 |
| 30 to 45: checkpoints trim them, and segments are reused | 89 to 156, but for two of 236 and 431 | 235 to 330 | 19,000 to 23,000 |

So growth shows, and checkpoints hardly do. The host stole the most time in the slower of those two seconds.
A checkpoint skips at most 8,192 objects in an epoch, and adds an eighth to its bytes while the log is near its budget. The scrub begins only after a day.

## One cause
**Wrong guess:** that the host is slow to allocate fresh blocks. Alone, the disk took 13 GB of new files at 900 to 1,400 MB/s, and overwrote them at 1,400 to 1,900.

The device has a ring of 256 slots, and no indirect descriptors. A write takes two, and one for each page of its buffer that is not next to the last in memory. So 1 MiB of zeros needs the whole ring to itself.
And a member that has fallen behind gains little by joining its writes, since they take nearly as many slots.

In a model of the log alone, 24 processes wrote 12 KiB to each of 600 files every 14 ms, beside 18 cores of other work. Another made new segments at 400 MB/s. One run each, with up to three cores stolen in the first column:

| Until a quorum is durable: mean / p99, ms | The log's buffers in small pages | In a huge page |
|---|---|---|
| No zeros | 13 / 25 | 9.6 / 13 |
| 1 MiB at a time | 56 / 170 | 11.6 / 20 |
| **128 KiB at a time** | 30 / 52 | 9.9 / 20 |
| 2 MiB at a time, from the kernel's huge page of zeros | 19 / 46 | 10.3 / 24 |
| 256 KiB at a time, from that | 16 / 38 | 10.4 / 16 |

## With the smaller pieces
The long run again, at ff5f84fb, where members still wrote for themselves. Much else had changed too, so it does not time this change alone.
Loading took 8 s, where it had taken 10. In the first 15 s the median second's p99 was 156 ms, where it had been 210, but the worst was 639.

Then nearly all writes stopped for 2 s, and the log needed six more to catch up. In both runs the trouble began in the 16th second, which is 30 s after the nodes started, with about 8 GB of segments. **We did not find why.** The nodes logged nothing but slow transactions.
This run ended after 24 s, since the file system was full. So it says nothing of checkpoints. The job needs 13 GB.

## The bytes, by cause
Three runs of the flat job at 3738ec9f, with a million objects, for 7 s each. The disk took 710 to 940 MB/s. The shares come from the files' sizes, and from one member's records in each run.

| While the logs grow | Share of the bytes |
|---|--:|
| Zeros | About 50% |
| Records: 148 bytes a write, coded threefold | 42% |
| Padding to whole pages, which is 14 to 19% of a segment | 8% |

So the zeros are the cause to remove, and **we found no way to.** They add up to the log's largest size, so earlier checkpoints save some. [A model](../experiments/syncing/growth.py) of the job with 5 million objects says how many:

| Checkpoints | Zeros after loading, GB | Of those, after the warm-up | What checkpoints add for ever |
|---|--:|--:|--:|
| **As it is** | 8.0 | 3.1 | 13.6% |
| Each frees a sixteenth of the budget at most | 7.6 | 2.7 | 13.5% |
| ... and they begin at half of the budget | 7.3 | 2.4 | 14.1% |
| ... or begin at three quarters, and speed up from seven eighths | 6.5 | 1.6 | 17.5% |

Each leaves seconds of growth in the run, and one stall sets p99, so we built none. The machine was too busy to time one: the whole job collapsed there, with 14 cores left to it.

## Options
| Option | Verdict |
|---|---|
| The huge page of zeros | Plain members have huge pages turned off. It gains nothing once the log's own buffers are huge |
| `FALLOC_FL_WRITE_ZEROES` | This device has no command to write zeros |
| Pad records to 512 bytes | The device's blocks have 4,096, so a torn write could take an acknowledged record with it |
| Only reserve the blocks | The first write to each must then sync metadata, which a flush of the device does not cover ([syncing](syncing.md)) |
| Checkpoint earlier, so that the log grows less | By our arithmetic a log of 1.7 times the table adds 73% to the bytes, for ever, and those must be coded and sent too |
| Make the log's whole budget as the table grows | It only moves the zeros into the loading. And data that is never overwritten would take three times the disk |
