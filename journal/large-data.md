# Ten gigabytes: what grew with the data

**Decision.** A member keeps sums of its segments, and asks about its batches by the stretch, so that neither a write nor a planned change of view walks its log.
It reads four segments back at once as it starts. The code is `log/store/segment_files.rs`, `log/store/stretches.rs` and `FragmentStore::audit`.

## The problem
[Spreading](spreading.md), [the thin table](thin-table.md) and [repair](repair.md) had been tried with 3 GB at most. We ran [`measure.py`](../experiments/large/measure.py) at 1 and at 10, and profiled its steps.

```sh
experiments/large/measure.py target/release/harbor --gb 10 --nodes 6 --most-gb 78 \
    --dirs /var/tmp,/dev/shm,/dev/shm,/dev/shm,/dev/shm,/dev/shm --steps kill_home,cold,scan,backup,restore,flush
```

Node 0 and the backup were on a disk, and the other nodes' files in memory. The machine has 32 EPYC cores, which others kept at a load of 25 to 120. The builds had no link-time optimization.
Each figure is of one run. No value that was read back was wrong. 10 GB are 36 million objects.

## What we found
| Found | Change | Gain by itself |
|---|---|---|
| In the simulator, spread data [swamped its machines](bugs/2400-spread-data-swamps-crowded-machines.md) | Fewer hubs, and fewer epochs under way | 332 ms a commit became 10, on 24 nodes |
| Each write walked all segments, to count the spares. Each new or removed segment sorted the free ones, so giving back a long log was quadratic | Sums, and an ordered set of the unused | That walk had been 6% of all nodes' processor time in a scan of 10 GB, the most of any function of ours. Under a later load it was not among the first 30 |
| Each change of view asked twice of every batch whether it is needed | Once for each stretch | 100 ms each time became 0.08, with four million batches in 20 views. That is a log of 16 GB in small epochs. Our runs had far fewer, so this was found by reading, and timed on the index alone |
| A change of members walked them again, for the room | It counts from the dead batches | The walk took 125 ms there. Stretches alone left 78 |
| A start read one piece of 256 KiB at a time, with the disk and the loop mostly idle | Four segments at once, and three more threads, so that hung reads still leave one for writes | A killed home with about 6 GB on its disk served after 12 s, and had after 38. The loads were 76 and 88, and the nodes six and seven |
| A recovery allocated each value at its decoder, and again at its home | They travel packed, as in a live view | Not measured alone. With the two changes to the segments, a cold start of 10 GB was ready after 36 s, and had been after 77. But that also went from seven nodes to six, and from a load of 99 to 65 |
| A backup's keys and values went through serde byte by byte | `serde_bytes`, with the same bytes on disk | Not measured alone. With the other changes, a backup of 1 GB took 11 s of processor time for 30, but the small writes beside it were four times as frequent before |

## Measured
With those changes, at 5328e243 or just before it, on six nodes.

| Longest wait of a small write, ms | 1 GB | 5 GB | 10 GB |
|---|--:|--:|--:|
| The load, in which it spreads | 73; 166 | 154 | 192 |
| A node is added | 50 | 91 | |
| A home is removed | 61 | 214 | |
| A rolling restart, at each node | 33 to 93 | 41 to 267 | 49 to 210, and once **449*** |
| A home is killed | 200 | 123 | **372**; 194* |
| `FLUSHALL` | 87 | | 117 |

\* At 46a7d4b4, on seven nodes. There 1 GB gave 159, 288, 38 to 133, 150 and 129, at a load of 80 to 100.

In the pause of 372 ms the new view was entered 70 ms after the loss was noticed, and one node then took 220 ms to serve. In that of 449 ms all served within 60 ms of the handover. We traced neither further, and both were at a load of over 75.
A change of members logs all the data again, and the files reach 2.3 times their size. At 6 GB that passed what we could spare, so 5 is the largest.

| Seconds, and in brackets the nodes' processor time | 1 GB | 10 GB | Times | 3 GB | 3 GB at b3ee2c13 |
|---|--:|--:|--:|--:|--:|
| A cold start, until it serves | 3.6 (9.1) | 35 (82) | 9.9 | 15 (27) | 18 (64) |
| ... until all are ready | 4.0 | 36 | 9.2 | 16 | 39 |
| A scan | 12 (14) | 122 (156) | 10.5 | 42 (45) | 28 (25) |
| A backup | 10 (11) | 86 (126) | 8.6 | 23 (23) | 40 (36) |
| A restore | 31 (54) | 214 (541) | 6.8 | 96 (136) | 77 (114) |
| `FLUSHALL`, until its reply | 45 | 405 | 9.0 | | |
| A killed home serves again | 1.6 | 12 | 7.5 | | |
| ... and has its tables back | 12 | 39 | 3.3 | | |

At 3 GB all files were in memory, and the load was 65 to 125. The two scans and cold starts ran side by side, and the old backup and restore two minutes after the new.

- **Nothing takes half of b3ee2c13's time,** but for a cold start until all are ready. The scan is slower: its client's node was the old build's only home, and now most pages cross two more links, with their values.
  A restore goes at the rate at which the cluster takes new keys, as the load does. The load's profile is flat: no function has 6%.
- While the killed home came back, another node wrote 21 MB at 1 GB and 56 at 10. Both are about 1.5 MB a second, which we take for the small writes' own pages.
- The fullest node held 2.0/N of the shards on six nodes, and 2.04/N on seven.
- A further key of 16 bytes with a value of 30 took 118 to 123 bytes on a node that is only a standby, from 5 GB on. On a hub it took up to 187, with what the hub keeps of lately used objects.
- At 10 GB each node had 4.7 to 5.4 GB resident, and the files took 35 GB in all. The first home and its standby keep 0.6 to 0.8 GB more than the others after the data has spread, until they restart.
- A cluster of 15 with 7 down refused no new key, and disks of four shares no overwrite. A rolling restart of three nodes with 400 MB paused for 50 ms, and adding a sixth to five with 500 MB for 80.

## What is left
- A recovery that needs reports still walks every batch, for its runs: 93 ms for four million. So the pause after a failure grows with a log of small epochs. The runs would have to be kept as the log is written.
- Listings wait for all of a `FLUSHALL`, which deletes one batch at a time.
- A scan fetches values that `SCAN` drops. A backup fetches a page only once it has encoded the last. Neither other way was built.
- A standby copies about 100 MB a second. With two calm periods, that is most of the time until a restarted node has its tables back.
- With spread data a commit costs more, as [before](spreading.md#measured). A home still sends its standby an update for each shard.
