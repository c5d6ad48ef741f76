# The memory limit: a nearly full cluster keeps working

**Decision.** Above the limit lie two reserves. What only waits to be deleted may take the first. A transaction that removes something may take both. Their top is the ceiling.
Each home keeps a *census* of its table as it applies writes: a count of keys, and an index of the objects that expire. The code is `types/memory.rs`, `log/census.rs` and `body/appraisal.rs`; [the rules](../docs/rust.md#the-memory-limit).

## The problem
The limit refused whatever made its objects larger. A worker that pops a job's id and notes a lease adds a few bytes, so [a full queue stayed full](bugs/570-full-queue-cannot-be-drained.md).
And expired keys and dropped collections [counted](bugs/571-waste-counts-against-the-limit.md) until the sweeper or the collector came by: after 5 s at best, and half an hour on 5 million objects.

Only the chosen options were built.

## Who may go on
| Option | Verdict |
|---|---|
| Any small write, up to a ceiling | Producers of small jobs fill the reserve, and the fault is back |
| A run in which some object shrinks | It needs no word from the collections. But a split shrinks a leaf, so a large batch of inserts would always pass |
| Redis's rule: a script whose first write cannot add | A pop of an empty list would excuse anything, and a closure has no such classes |
| **A run that has really deleted a key or taken an item out** | Chosen. `LTRIM` does not count: it is producers who send it |

Pipelined Redis commands share a transaction, so there it holds only for a job that runs alone. A batch that is refused is halved until each does.

## What counts
| Option | Verdict |
|---|---|
| Hurry the sweeper when the cluster is full | Writes are refused until its pass is over |
| A refused write waits for a pass, and runs again | In a cluster that is truly full, each refusal costs a walk over all keys |
| **The home knows how many of its bytes have expired** | Chosen. The driver gives the core a function of a value's bytes, and one for the date. The same census [answers `DBSIZE`](scans.md#counting) |

No home can know which parts belong to a dropped collection. So while the garbage list exists, or a large collection's root has expired, the first reserve is open to all. The collector then does not rest, so that is brief.
A program that drops collections without pause can so fill the first reserve with live data. That is why workers have a second.

Keys expire with no write. So a home weighs itself when an epoch arrives too, and its news is out before a refusal in that epoch is acknowledged. The member then runs that transaction again.

## Measured
Three processes with a limit of 8 MiB, a queue of 4,000 jobs of 2 KB, and ten workers: none was drained before, and all are now, with no refusal.

## Cost
A home and its standby parse the header of the old and the new value of each write, and keep an entry of 24 bytes in a B-tree for each key that expires. One parse took 32 ns in a test build (the best of 200 loops over 1,000 buckets like the main job's). That job makes 3 million a second, which is a tenth of one core of 32.
A bucket of one plain key has since got a shorter way. The B-tree was not timed.
The hub's bound on a hostile guest now begins at the ceiling.

## What is left
A token's receipt that has had its time counts until it is swept, since no home can tell its age. A full cluster's sweeper rests a twentieth as long between pages.
