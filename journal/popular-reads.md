# Writers that read a popular object

**Decision.** A transaction that writes anything still locks what it only reads. But wherever requests wait for one object, its readers and its writers now have a queue each, and the two take turns:
in a member's places, in a hub's admission queue (`admission/shares.rs`), and where the scheduler parks them. Within a batch, a hot object's writers go first, and its readers then run side by side.

## The problem
At steady rates nobody starved: one order serves all, and nobody passes in a wait queue. But the three queues before that were each one for an object, oldest first. So a backlog of either kind held up the other kind
until it was gone, though a reader could have shared a turn with hundreds. And a batch mixed the two, so each reader broke a chain of handoffs, and made the next writer wait for a round trip.

Invoices write one to three objects of their own, and read one tariff. p99 in ms, on 36 nodes with 6 ms between sites, on ideal simulated machines, one seed:

| Tariff's writers | Invoices | Before: tariff; invoices | A queue each | And writers first | Readers first instead |
|---|---|--:|--:|--:|--:|
| 1,000 a second | None | 46; - | 46; - | 46; - | 46; - |
| None | 8,000 a second | -; 23 | -; 23 | -; 23 | -; 23 |
| 100 | 8,000 | 41; 39 | 39; 39 | **38; 38** | 39; 38 |
| 1,000 (`invoices.toml`) | 8,000 | 82; 69 | 76; 65 | **58; 52** | 66; 55 |
| 1,000 | 30,000 | 94; 80 | 80; 68 | **62; 55** | 70; 59 |
| 100 | A burst of 60,000 | 329; 381 | 42; 424 | **35; 424** | 43; 427 |
| A burst of 20,000 | 200 | 338; 297 | 397; 90 | **367; 98** | 374; 93 |
| 700 of 2 ms each, which is 1.4 times too many | 200 | 2,808; 2,811 | 2,967; 435 | **2,842; 435** | 2,840; 410 |
| 25,000 | 200 | 143; 116 | 172; 145 | 159; 135 | 159; 137 |

A backlog now drains about a tenth more slowly, since the other kind is served meanwhile. The last row is worse for both: there is no backlog to pass, and readers come in every batch.
Of 30 freshly drawn workloads, none changed by more than a tenth.
The table is from before the ring's [visits](ring.md). With those, the bold figures are within 4%, but for the overloaded tariff's 3,207; the last row is then 191 and 157.

## Options
| Option | Verdict |
|---|---|
| Read the popular object from a [snapshot](snapshots.md), and check it at commit | At 1,000 writes a second the check always fails |
| The same with no check | Write skew: not serializable |
| Readers or writers always first | Starves the other kind |
| **A queue each, taking turns** | No new state: the queues' key gained the mode |

Readers still do not pass a writer of their own cell that is waiting for room. Readers on slow members could otherwise overlap for ever, and keep the queue full for it.

**What remains.** An invoice still waits for the tariff's lap, and a lap of slow bodies is long: 435 ms above. A writer waits for the readers that have been granted, which can be a member's whole share of them.
