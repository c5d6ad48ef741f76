# A branch that was lost

A branch from 9fe499d3 passed the full tests in 1,483 s, then failed them after 3,722 s, and was not kept. Nor was the output of the failure.
This entry keeps what it taught. **Its code and raw results are gone, so no figure here can be repeated, and none is a figure of today's Harbor.** They come from notes.

## The main job on one machine
The branch had a rewritten ring, and a larger window between machines. It ran in turn with 9fe499d3 on a quiet 32-core host: 600 processes, 5 million objects, `--warmup 5 --duration 10`, the thin link.

| | p99 of the branch, ms | p99 of 9fe499d3 | µs a commit, branch / 9fe499d3 |
|---|---|---|---|
| Flat | 1,557; 1,130; 107 | 2,427; 102; 1,490 | 130 to 146 / 122 to 142 |
| Peak | none; 9,437; 7,234 | none; 7,696; 8,794 | 165 / 164 to 177 |

So it gained nothing. What it found:

- **Stalls of the log, about a second each, set the flat p99.** They are the virtual disk's limit on writes, which a plain writer meets too. Only fewer bytes can help.
- **The peak falls behind in its warm-up,** while the links for handoffs are new, and its hottest objects never catch up. When it kept up, with a million objects, it had 54 / 112 ms at 138 µs. A backlog of half a second took 4 s to drain.
- Sharing the ring among sites by their backlogs was worse on real processes.
- Runs with a million objects flatter every result.

## Real machines
24 machines of 4 cores in three sites, 4 ms apart, with 25 nodes on each. The branch lent segments from 20 nodes a machine, and had a tick of 3.5 ms, epochs of 14 ms at most, and four more epochs in the hubs' window.

- One set of machines had a flat p99 of 70 to 106 ms.
- On another, the worst hosts stole 27 to 68% of the time. There the flat rate was not held: 54,000 to 146,000 a second, against 95,000 to 104,000 for 7147bca1. Nor was the peak. With a million objects the flat rate held, at 128 to 520 ms, and we do not know why.
- We suspect that the larger window made convoys behind one starved machine.
- A site that was cut off gave up 9,164 transactions, and its return cost 3.6 s.
- 48 machines committed 263,000 of 500,000 a second. The root's machine was full: the root waited for a core beside a hub.

## What else it built
| | Result | Cost |
|---|---|---|
| Spans of the log that name their members, and data spread over a small cluster | Waits of 117 ms at most in a change of size, with 10 million keys | Until the next checkpoint, an even cluster that had lost f disks might need all members to start |
| A planned stop that hands over | 269 to 384 ms in a rolling restart of 600 | More code, since recovery stays |
| One measure of progress for each link | Most of the bugs of sick links, but not 246 | A hub whose connections were reset again and again kept its roles, and nobody committed |
| A bound of 8 threads for paused bodies | 3,000 undeclared bodies in 0.3 s, for 1.2 | Only a trial |

## Bugs 595, 612, 630 and 631
That branch reported fixes for two wrong answers (630, 631) and a permanent refusal to start (612), and a risk (595). **Whether today's code has them cannot be told.** A tester of the core searched the journal, the documents and the commit messages of 370d2925, and found no description of any.
