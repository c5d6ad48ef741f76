# What makes a write durable

**Decision.** `fdatasync` is trusted only to flush the device, for a file of which nothing has changed but bytes that were durable. Any other change gets one full sync, which is the same on every kernel and for all of ext4's options.
No read comes from the page cache. A write counts only if its directory is still where the next start will look.

## The problem
Bugs [117](bugs/117-defragmented-file-loses-writes.md), 184 and 521 each added a case in which a sync does less than it says. Then a tester found [808](bugs/808-restart-trusts-a-failed-write.md), [809](bugs/809-fast-commit-forgets-a-move.md) and [810](bugs/810-external-journal-skips-the-flush.md).
A list of flawed kernels and options is only as good as our knowledge of them.

## The rule
| What has changed | The sync |
|---|---|
| Only bytes that were durable | `fdatasync`. `FIEMAP` then shows that the blocks have not moved |
| The same, in a file that was just opened | Also an `fsync` of the directory, and a second `fdatasync`. ext4 counts an inode that it has just read as part of the running commit |
| A file's length or blocks, or nobody can tell | `fsync`, `syncfs` twice, and `fdatasync` (`os/syncs.rs::sync_all`) |

`syncfs` commits the whole journal, or without one writes every inode, and it may flush before those have landed. The last two calls flush, each in one of those cases.
It also reports any file's failed write, however old. So if either fails, the inode is touched and synced again, and [that decides wherever it can](bugs/1043-strangers-bad-sector-stops-a-node.md). Our first attempt lacked that, and a node did not start again after a failed write.
File systems that are neither ext4 nor an overlay are trusted to honour `fdatasync` and `fsync`.

The mode for kernels that skip inodes is gone. The table of mended kernels matters only after a failed `syncfs`.

## What it costs
`syncfs` waits for every other program's writes to that file system. One process overwrote one page 73 times each way, on a virtual disk with ext4 without a journal, beside nine builds:

| ms | p50 | The first, with 2.4 GB of others' writes in the cache | The worst of the rest |
|---|--:|--:|--:|
| `fdatasync` | 3.5 | 284 | 5.7 |
| ... and `syncfs` | 26 | 4,659 | 119 |

So full syncs are kept rare. A segment gets one as it is made, ahead of its use, and none when it is reused or lent. A start's one covers all the files that it finds. The `views` files grow by doubling.
A commit waits for one if its record is longer than a segment, or if the log grows faster than segments are made.

Both main jobs ran on 600 processes and that disk, at a tenth of their rate, with a million objects, for 20 s. Every run verified.
Other work kept the load between 80 and 210 on 32 cores, and 370d2925 was a release build where the new one was not. So these runs do not settle the cost, and **the full rate was not run**.

| | 370d2925 | With this rule |
|---|--:|--:|
| `shift-change`: p50 / p99, ms | 139 / 237 | 162 / 307 |
| ... the log's mean / p99, ms | 92 / 160 | 110 / 210 |
| `shift-peak`: refused | 47% | 27% and 22% |

## Options
| Option | Verdict |
|---|---|
| `syncfs` after every write | It needs no knowledge of any kernel, but makes each commit wait for strangers, as above. **So one test of the version remains:** before Linux 6.5, on ext4 that shows no journal, no other call flushes at all, and there each write still gets it |
| Touch the inode and `fsync`, on those kernels | Writeback can clean the inode in between, and the flush is skipped again |
| `fsync` of the directory in place of `syncfs` | It mends 809 and 810, but without a journal it does not write the file's inode. The table of kernels would have to stay |
| Read free segments whole at a start, in case an opening is stale | It mends one sign of 808, and not the cause. A lost write is damage, which [the marks](marks.md) or the other disks show |

## Lending
A hub flushed through `identity.toml`, which the scrub writes. A sync of a changed file may leave the flush to a commit of the journal, and that may skip the data's device. It now flushes through a file with no name, which nothing changes.
The lent blocks themselves have had a full sync.
