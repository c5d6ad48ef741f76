# One table of link health, and one lease

**Decision.** A node keeps one table of its data links (`crates/core/src/link/health.rs`), fed by every packet, and puts one question to them: a probe, which is echoed.
A member gives up by one lease (`member/lease.rs`): 8 s after its last sign of a working cluster, whoever is at fault.

## The table
Nine exchanges asked whether a peer was there, or how slow it was. A hub watched one member over one connection in three ways, each with its own timer, and its own
excuse for a link that is busy with large values. Now a part that waits for a peer calls `Context::watch`, and is told how long that peer has been silent. What to do about it stays with the part.

| Exchange | Now |
|---|---|
| A hub's `Ping` and `Pong`, before it fences | The probe. Any packet answers it, so a member that stores fragments is not asked |
| A hub's `RttProbe`, for members that wait | The probe. Every echo times its link |
| The log's `Ping`, for a member that does not store | The probe |
| `Probe` and `Echo`, between role holders | The probe |
| Heartbeats; [indirect ones](stalled-links.md#heartbeats); a follower's request for one | Stay. They have a lane of their own, so that no backlog delays them, and outlive views |
| The calls of a [connectivity probe](partial-partitions.md) | Stay. They test links that nobody uses |
| A [reroute's](stalled-links.md) request for copies | Stays. It fetches data, by way of a third node |

That leaves six. The code did not shrink: the table and its interface take about 90 lines more than what they replaced. Three meanings of "slow" are left beside the table's:
what a link adds to a turn's deadline, the scheduler's, and [the leader's](slow-holders.md). The first two read the table's round trip.

**It outlasts views,** which we had not planned. Our first version began each view with an empty table, as the hubs had. `slow_minority.rs` then failed with a wait of 10.8 s: the slow members
jammed the queues, cost a view to lower k, and jammed them again before the same hubs found them out a second time. The longest wait of a quick node, over 40 seeds of that story on 15 nodes:

| | Median | Over 9 s |
|---|--:|--:|
| Before | 5.7 s | 1 |
| A table for each view | 6.4 s | 2 |
| **A table that lasts** | 5.7 s | 2 |

So it is no cure for that story's tail, which is the first jam.

## One lease
A member gave up 8 s after its last sign of progress, unless it had been in touch during the first half of that time, or was lost and found again, or had been told by the leader that its hub did not count.
Each clause had answered one random run. The promise took four bullets and three figures (8, 11.5 and 23 s), and the simulator's check had to know them all.

| Option | Verdict |
|---|---|
| Renew it whenever hub and leader are heard | A cluster that is stuck with all in touch would hold its callers for ever, so it needs a second limit. And a hub that reaches only the leader would refuse after 11 s, not 8 |
| Count from the last sign, and lengthen it to 12 s | Every cut-off node's callers would wait half as long again |
| **Count from the last sign, for 8 s** | A node that is cut off 3 s into a pause gives up 5 s after its cut, not 8. It was cut off, so it may |

The timer went from nine fields and six fractions to three and two. The leader no longer tells a node that it has been given up, nor says in each heartbeat whether it has a majority. The core is 155 lines shorter.

The old clauses had also hidden a trap: an operator who raised `suspect_after_ms` got a lease that could end before a failover began. Unless it is set, the lease is now at least 20 timeouts.
We found that when a test with a timeout of 10 s once got `Unknown`, on a machine whose disk was very busy. We could not repeat it in 12 runs, so that cause is a guess.

**We expected the old check to fail,** since it allowed no refusal until a node had lacked its hub or leader for 7 s on end. It passed 1,500 fresh seeds of long partitions: the clauses bought next to nothing.
It still asks for what is no longer promised, so `sim/src/random/stranded.rs` now states the lease. A node that no fault struck may refuse a transaction only if that waited a whole lease, the node committed nothing
for seven eighths of one, and partitions parted it from its hub or leader for over half of one. The first two conditions are new.
