# A second reading of the last fixes

Somebody who wrote none of them read [the salvage by checksums](salvage-by-checksums.md), [the close under TLS](assumptions.md), the exact restore and [the numbered databases](databases.md), with intent to break them.
Real processes ran on loopback, on a busy machine, in builds that were not optimized fully.

## The salvage
These used the random tests of `crates/harbor/src/tree/mending/tests`, which lose records of a log in memory.

| Tried | Verdict |
|---|---|
| Keys that share 62 bytes or more | [A panic](bugs/2180-salvage-panics-on-a-key-in-two-leaves.md), and behind it [members that are back](bugs/2181-salvage-brings-back-long-keys.md). Both fixed |
| Lost records with no gap to show it, as after a forced start | A map kept what its cluster could not find. [Fixed](bugs/2181-salvage-brings-back-long-keys.md) |
| An older format's collection whose key is lost | Items are back, in all three shapes. The key was [then named, and is now set aside](bugs/2182-salvage-cannot-tell-an-old-collections-key.md), among others |
| The collector has freed a collection whose growth and deletion are lost | Items are back, and nothing is named. [Fixed later](bugs/2183-salvage-misses-a-collection-that-came-and-went.md) |
| A gap in one shard of two, so that half of a record is left | Right. It is now a fourth setting of those tests |

After the fixes, seeds 400,000 to 401,999 gave 636,032 salvages, and none was wrong but for named keys of the third row. With long keys, 70% of the live members stay in place, and with short ones 84%.

**Options for cut fences.** A checksum of the whole fence would show that a leaf's range has not grown, and keep more in place. It changes what is stored, for a rare kind of key, and was not built.
**For a forced start,** we thought of setting all aside if the parts do not fit. One lost write, years ago, would then empty a map.

## The timeout that counted twice
A `WATCH` loop that thinks for 2 s frees its key just as a writer with a timeout of 2 s gives up, since one commit starts both clocks.
We set 600 such pairs up under TLS, each with its `EXEC` at a random time within 40 ms of the writer's close. 257 writers got their replies in time.

| The `EXEC` was sent | Timeouts | Applied all the same |
|---|--:|--:|
| Over 5 ms before the close | 26 | 19 |
| Within 5 ms before | 31 | 10 |
| Within 5 ms after | 53 | 3 |
| Later | 233 | 0 |

So the write commits, and its client closes while the reply waits for the disks. In the third row the node has yet to wake for the close.
Asking the socket once more before the commit might save that row, and no design saves the first two. It is [the known limit](bugs/1553-retry-without-a-token.md), and `ONCE` is its cure.

## Other closes
| Tried | Verdict |
|---|---|
| A close behind full buffers, or behind over 8 MiB | The write was applied. [Fixed](bugs/2184-close-behind-undecrypted-input.md), and the manual's exception is as narrow as before |
| 20 clients that send `QUIT` behind a large reply, and read nothing | No processor time, each slot is freed when its client closes, and the node stops at once. The two that read later got all |

## Numbered databases
| Tried | Verdict |
|---|---|
| 119 `FLUSHDB`s of database 1 in 200 s, on five nodes. 39 faults were aimed at them: a kill of one, two or all nodes, or a pause | Right. 3,637 reads saw all of a block's keys or none, and none from before a finished flush. `KEYS` and `DBSIZE` agreed. 78,179 increments in databases 0 and 2 each counted once |
| The audit in database 3, beside 20 flushes of databases 0 and 1, each with a kill or a pause | Every promise was kept, in 107,504 requests |
| A Python guest's `scan` and `snapshot`, and eight ways to name another database's key | It sees database 0 alone, and each name is refused. Its counters were right through ten flushes |
| Django's `cache.clear()` as the user `app` of `harbor init` | Refused. [Fixed](bugs/2185-application-may-not-clear-its-cache.md) outside database 0 |
| `INFO keyspace` | Empty, as before, and the manual now says so. To fill it, each `INFO` of a monitor would read every value of the cluster |
| `SELECT` with `ONCE`, in aborted blocks, and in repeated ones | As [decided](databases.md#select-in-a-block) |

## The exact restore
24 restores ran beside a Python guest that read two keys. Four databases had newer keys and large lists, and a token had been used.
Within a second of each start, the command, a node or all nodes were killed, or a node was paused. Some had ended by then. Each left just the backup's state, at the latest when it was repeated, and the guest saw no mixture.

## Not tried
Power cuts, as distinct from killing all nodes. A guest's seat after all disks are put back, of which we only read the tests. The salvage's new cases on real disks.

## Tables' later entries, and convoys
A later reading, again by somebody who wrote neither, took [the entries that a run puts off](tables.md) and [the convoys of `XADD`](streams.md#convoys). It found one loss, [bug 2500](bugs/2500-writers-of-a-table-undo-each-others-entries.md), which is fixed.
Three nodes ran as processes on loopback. A fault was a kill of one node, or a pause. For the convoys it was also a kill of all, or a pause of two.

| Tried | Verdict |
|---|---|
| Eight writers that each read two keys and add their rows, in a table with no index | 93 of 960 rows were in no range. After the fix, none |
| Random bodies of Python guests on three tables and a map, with `or_else`, caught duplicates, `extend`, and reads of their own rows through an index. Beside them an index was built and dropped. `TABLE.*` commands came in pipelines, blocks and failing scripts, some with bad JSON | Before the fix, an even mix missed the loss in 15 s. One that favoured the table with no index showed it 32 times. After the fix, 23,011 bodies with 24 faults left each index and the map's sum right |
| 60 clients that append to one key in two databases, with 33 faults. Some may only read, send bad commands, pipeline, use `ONCE`, hang up at once or time out | Right. Each of 438,850 acknowledged entries was there once, under its id, in its database and in the order of real time. No refused one was there. No reply was `TRYAGAIN` or `UNKNOWN`, so only the unit tests cover those |
| The same with nine `FLUSHDB`s, and at the memory limit | Right, in 114,864 and 1,980 acknowledged entries. None of 53,522 that got `OOM` was stored |

Only read: procedures, a body that sleeps in `retry`, and the feed. The Redis port puts no entries off, only splits.
