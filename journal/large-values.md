# Large values: everything waits for room

**Decision.** One size, `Limits::window_bytes` (16 MiB), bounds the bytes under way wherever large values flow. What does not fit waits, and nothing is refused.

| Where | The rule | In |
|---|---|---|
| A member | One window of writes is not yet durable. Further large records give their objects back, and wait for a share | `admission/budget.rs` |
| A run | Eight windows of values are kept between turns. Further runs start over | `admission/kept.rs` |
| A hub | An object that finds its link or the table full is [hollow](bugs/49-refused-read-is-gathered.md). Each member has a window of refills | `hub/object_table/hollow.rs`, `hub/turns/refills.rs` |
| A poll | Each part works on a quota of objects. [Wide requests](bugs/34-wide-transactions-end-views.md) have windows of objects too | `quota.rs`, `admission/asking.rs` |
| An epoch | Each hub has a share. A record larger than that goes only in its hub's *own* epoch, which the hubs have in rotation | `hub/{commit,postponed}.rs` |
| A link | A window of credit. A packet is full at 1 MiB, and a longer message goes in parts | `link/{flow,send_queue}.rs` |
| Small work | It [passes](#small-work-beside-large) what waits for any of these, and a path takes only what keeps it full | `link/depth.rs`, `admission/fair_line.rs` |
| Timeouts | A link that is moving, with more to come, is *busy*. That restarts pings, probes, requests to join, turn deadlines, fetches and a member's lease | `link/flow.rs` |
| Recovery | It renews members' leases only while some hub sees it get further, and only in 16 views in a row | `log/recovery/headway.rs` |

All figures are from a 32-core Xeon virtual machine, loaded by other work (a load of 13 to 61), in the optimized debug build.

## The problem
Five healthy nodes, each sent five legal 15 MB transactions at once, stopped for good. Records on cached objects passed by the limit on an epoch. The epoch's packet
was over the limit on a frame, which broke the link and ended the view. The epoch was on some disks, so every recovery sent it again; and word of each
recovery renewed the members' leases, so they hung. The simulator had no frames, and its values were small.

## Options
| Links | |
|---|---|
| Larger frames and queues | 8,192 open transactions can ask for more than any queue holds |
| A window for each kind of message | We had three. Requests, handoffs, scans, blocks for standbys and fragments had none, and the next kind would be forgotten too |
| Splitting in the driver | It ends oversized frames, but not overflows, and the simulator would not run it |
| **Credits and parts in the core** | Holds whatever is sent. What waits is not yet encoded, so it shares its values |

The windows on objects and grants stay. They no longer protect the link, but keep epochs from queueing behind gigabytes of reads.

| Epochs | |
|---|---|
| Each hub may overstep by one record | 24 hubs make 384 MiB, and with a bare majority every member stores all of it |
| Split a record over epochs | A recovery point could then fall inside a transaction |
| Ask the root for room | Another exchange, and more state to lose |
| **Own epochs, in rotation** | No message. A hub's share is 2 MiB at most, so an epoch has under 4 MiB from each hub and 24 from one. A checkpoint adds about as much again at most |

A large record so waits for up to as many epochs as there are hubs. Small ones pass it, except that a member's records on cached objects stay in order.

| A member whose budget is spent | |
|---|---|
| Refuse, as we did | Breaks the fifth promise |
| **Wait with the turn** | For a body that has [kept to its declared objects](bugs/72-declared-body-runs-again.md). Any other's deadline would run out again and again. Those with shares may be queued behind it, so it goes whenever none has a record out |
| Send anyway | The hub holds it all, and every small record queues behind it |
| **Give the objects back, and wait** | For the rest. One retry at most. The priority token's holder never waits, since those with shares may wait for it |

## Measured
Five bursts of five 15 MB transactions a node, on cached keys; and nine nodes with clients that write 15 MB at a time for 20 s. Each ran twice, but for the last. No frame was over the limit, and no link broke.

| | Committed | View changes under load |
|---|--:|--:|
| 5 nodes, 4 ms apart | 125 of 125 | 0 |
| 5 nodes, 80 ms apart | 125 of 125 | 0 |
| 4 nodes of 7, 80 ms apart | 100 of 100 | 0 |
| 9 nodes; 9, 36 and 72 clients | All: 166 and 131; 178 and 106; 201 | 0 |

Small values pay for a count and a comparison in each packet, and for measuring the log's messages. A simulated run of `hundred.toml` (2 s) took 60.9 billion instructions before, 62.4 with the first version, and 61.9 now:
1.8% more, in a program that makes no system calls. We have not timed the main job on real processes.

## At the published limits
300 clients each sent one request, all at once, to three real nodes: with one hub, and with a hub each. The build was a debug one at opt-level 1, on 32 cores at a load of 57 to 153 from other work.
Every request committed. The table has the most memory that any node took, in GB, on the same keys and on different ones. That includes up to 6 GB of data that earlier rows had left.

| Each request | One hub | Three hubs |
|---|--:|--:|
| `MSET` of 10,000 keys | 0.2, 1.1 | 0.2, 0.7 |
| `MGET` of 64 values of 1 MiB | 2.5, 2.3 | 3.6, 3.7 |
| A script that reads as many | 1.8, 1.8 | 1.8, 1.7 |
| `MSET` of 16 MiB | 3.1, 7.0 | 2.2, not run |
| A block of 31 MiB | 2.7, 7.3 | 1.7, 1.5 |

For lack of disk, the different reads overlapped: they were among 960 values with one hub, and 500 with three. 300 reads of all those values were refused, and no node grew by more than 0.3 GB.
On three hubs, 30 clients also each read eight sets of 48,000 members in one command.

No view ended in these runs. **But with three hubs, the first two tries of the `MGET`s failed:** each ended a view for a slow role holder, and further views gave the role back. The node was the leader both times.
Two excuses were missing from [the rule](slow-holders.md#the-rules). Values that a hub hands to its own bodies did not count as bulk work, and the leader's own bulk work excused nothing.
The second try had the first mended, and the third had both. There was only that one run with both. `a_hub_that_runs_large_transactions_keeps_its_role` and `a_leader_that_runs_large_transactions_keeps_its_roles`,
in `crates/sim/tests/slow_holders.rs`, each failed before its fix.
Both excuses were at first without limit, so a role holder with slow links kept its role for as long as it read 5 MB a few times a second. A second reader found that, and `large_transactions_excuse_only_what_they_could_explain` failed.
They are now 4 ms for each MiB, and the two tests read 25 MB in place of 5. The `MGET`s then ran once more on three hubs, on the same keys and on different ones, at a load of 90. No view ended. The other rows were not run again.

## Small work beside large
While 200 clients read values of 900 kB through a node, a small write there took 130 to 380 ms at the median, and up to a second. On another node it took 5. It stood in four queues:

| Where | For how long | The cure |
|---|---|---|
| The link from the hub, behind a window of answers | 24 ms for each trip | A path takes half as much again as it moves in its shortest round trip (`link/depth.rs`). The rest waits at the hub |
| The node's runs, which start oldest first | Until it was older than every reader, who had each waited 400 ms for room | Light runs pass heavy ones, one for each 4 KiB of those |
| The node's callbacks, which took turns with runs | Until each earlier reader had been answered, one for each large run | They pass heavy runs too |
| Beside large writes: the log, behind the member's window | 100 ms and more | The same depth, for the member's budget |

The rule is one: **large work waits where small work can pass it.** Work of a few kilobytes needs room too, and had queued behind all 200. So each such line now goes by fair queueing.

| Option | Verdict |
|---|---|
| A second lane, or overtaking within a link | A grant, a recall and a handoff rely on their order. Waiting for room was safe already |
| A smaller window | It would starve links of 80 ms |
| A hub's window by the time until a turn ends | One slow body would look like a queue, and shut all large work out |
| **By the link's own receipts** | They see only the link. For the budget, a record's acknowledgement does the same |

We first mended only the link, and the slowest waits stayed at a second. A trace of the small write had shown time in its body's stage too. With that mended, it took 70 ms and its trace only 15, which left the callbacks.

| The small write's median and p99, in ms | Before | After | On another node, after |
|---|--:|--:|--:|
| Beside 200 readers; a load of 120 from other work, and three runs after | 153, 845 | 22 to 25, 64 to 80 | 5 to 6, 29 to 63 |
| Beside 200 writers of 900 kB; one run each, other builds paused, before callbacks passed | 649, 1,262 | 14, 80 | 7, 52 |

The readers' rate was the same within the noise. **The writers' fell from 194 a second to 144** in that one pair of runs. In the simulator, a link of 10 MB a second stays full, and a trip takes 22 ms where a window takes 100.
What is left is a few values on the link for each trip.

## What we got wrong
- **We took the last view changes for the machine's load.** With every byte bounded, 3 of 9 runs on five nodes were still in a second view after their first burst. A hub copied a large epoch about a dozen times in one poll,
  into fresh memory, and missed its heartbeats. It now shares a replicated batch of fragments, and spreads the rest over several polls. Its longest stall in three pairs of runs went from 469, 278 and 359 ms to 179, 178 and 204. It is
  replaced at 400, so a much slower machine can still lose a view to the largest transactions.
- **We forgot the member's own lease.** A story with slow links got `Unknown` after 8 s of a transfer that was going well.
- **A finished run that waits holds its writes.** Refusing had bounded that memory. Now only four windows of them are kept, and the rest run again.
- One run of an earlier version lost a node in its last burst, while other work was using the same disk heavily. Its log was not kept, and it has not happened again.

## The simulator
A third of all seeds shrink the window, to as little as 2 KiB, and with it frames, queues, shares and budgets. `world/bytes.rs` fails a run at the first frame, queue or open epoch that is over its limit,
with or without a fault. `NeverSplit` and `OverfillEpoch` put the two faults back: seeds 2 and 251 caught them. The second went uncaught for a minute of seeds, until some runs were given a stream that writes mostly cached objects.

It also weighs each node, at every eighth poll. A hub may hold `table_bytes` of values that no turn or waiter uses, and one record more. A member's transactions may hold twelve windows: eight between turns,
one of grants, one of snapshots, and those two again from a session that has ended. Two seeds in 17 have a table of 1 KiB or none. `KeepEveryValue` and `KeepEveryRun` put bugs 49 and 45 back: random runs catch the first, but only a story has enough large runs for the second.
The weighing leaves out the log, what waiters have read, and up to 64 KiB of each turn, which a handoff may have added.

A quarter of the seeds with small workloads set a memory limit: more than the workload can hold, and less than one further object, which comes and goes among the faults. So the check knows whether the limit is
reached without asking Harbor. Of 250 seeds, a limit that came at a quarter of its size failed 9, and one that never lifted failed 28. One that never came failed over 50. It does not check the last kilobytes of the accounting.
Seed 301140316, one of 48,000, found that a new view's hubs told their members that there was room before any home had said so. A stall's backlog could then pass the limit. A hub now says so only once its view's first epoch is durable.

## What it costs, and does not cure
- While a member's link is busy, its turns are not revoked. A slow body there can hold its objects until its own time limit.
- Busy links put off the repeat of a recovery's lost fetch by up to 32 timeouts, and twice as long each further time. It was once without bound, and a random run hung: reports that were longer than a packet kept the links busy themselves. A rebuild [no longer waits](bugs/460-rebuild-waits-for-a-damaged-member.md) for a fetch that is known to be lost.
- A link is one queue, so small transactions wait behind the few large values that are already on it, or behind all of one large transaction. Links between hubs still take a whole window.
- An object that is handed off is not counted before it is written. If it grows to 1 MiB with thousands of readers behind it, each is sent a copy. That is slow, but within the credits.
- The control lane has no credits. Its largest message is the Raft log, which grows with the members and not with the data.
