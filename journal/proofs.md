# Small clusters: a Redis write's proof waits for no epoch

**Decision.** A lone hub answers a proof as soon as a head count has ended that began after it came (`hub/proofs.rs`). Among several hubs a proof is an empty record, as before.

## The problem
No Redis write begins until [the cluster has answered a read](abandoned-requests.md) that was made after the request came. On an idle cluster a [roll call](roll-calls.md) answers that. Beside other writes it waited for the open epoch,
so each write waited for two epochs, and each of those for a record and [a mark](marks.md). Fifty clients so got half of what the disks would give them.

| Option | Verdict |
|---|---|
| Take any acknowledgement that arrives after the request | It was asked for earlier, so over a slow link a request that comes in an outage would pass. That gives up [the fix](bugs/1312-request-at-an-outages-start-counts-twice.md) |
| One proof for all of a node's clients | It saves processor time, but no wait |
| Ask for the keys beside the proof | It saves a tenth of a millisecond, and the write would hold its keys in an outage |
| **A head count, whatever is being written** | Chosen. A proof has seen no value, so it needs no epoch |
| The same among several hubs | Each count costs every hub as many packets as an epoch, and hubs are what limits nine nodes. Not built |

The proof still waits for [any sync that was asked for](bugs/1706-abandoned-write-behind-hung-disks.md), and for the epochs that had closed 10 ms before it came. So beside writes, hung disks stop proofs after 10 ms, where they did at once. On an idle cluster that is 250 ms, as before.

## Results
b3ee2c13 and this build in turn, on one machine and one disk, with other work paused. This build has the thin link. Clients use a plain member where there is one, and Python is a guest, in a development build.
Each cell is **one short run** of each, b3ee2c13 first, and the disk's pace varies by a third from run to run.

| Nodes | A lone write, p50 in ms: Rust | Python | Redis | `SET`s a second, 50 clients | With 16 in a pipeline | Python, 50 tasks |
|--:|--:|--:|--:|--:|--:|--:|
| 1 | 1.5; 1.5 | 1.2; 1.1 | 1.1; 1.1 | 15,500; **24,000** | 145,000; 190,000 | 25,000; 21,600 |
| 3 | 1.9; 1.9 | 1.1; 1.4 | 1.6; 1.4 | 16,500; **21,800** | 185,000; 212,000 | 22,000; 17,200 |
| 5 | 1.9; 1.4 | 1.1; 1.2 | 1.7; 1.3 | 16,000; **22,500** | 199,000; 264,000 | 21,900; 24,200 |
| 9 | 2.1; 2.4 | 1.8; 2.8 | 2.1; 2.7 | 11,000; 8,800 | 141,000; 125,000 | 13,600; 10,000 |

- **The gain** is the column of 50 clients, on up to five nodes. In five more pairs it was 1.1 to 1.6 times, and 3.3 in a sixth where the disk had a slow spell. Just before the change those were 0.8 to 0.9 times b3ee2c13's.
- **A lone write** is as it was. b3ee2c13 already had both the mark and the proof, so there was no loss since then to win back.
- **Nine nodes** have three hubs, and gain nothing. Their row is worse here. An earlier pair, before the change, and two later pairs on a loaded machine showed no steady difference. We take it for the disk, and have not shown that.

## What is left
A lone Redis write still waits for its proof, which is 0.2 to 0.5 ms, and every write for its mark. [The comparison with PostgreSQL](peers.md) was not run again.
