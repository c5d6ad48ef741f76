# The stall at a view change

**Decision.** Most of a view change's stall is its backlog, and not its protocol. So a new view lets the backlog in oldest first, through [a window](overload.md) that opens from an eighth.
A hub closes no epoch once it knows that the view will end, and the leader runs at a role holder's priority. No timeout was shortened. These runs are of one machine; [real machines](failovers.md) are slower.

## The problem
When a role holder fails under the main job (`role-fails.toml`), no transaction of another node should wait over 1 s, and p99 should be
normal within 3 s. At full rate we had measured 1.8 s for a killed hub and 3.9 s for a paused root ([one machine](one-machine.md)).
The simulator, which charges nothing for processor time, needs 0.49 s for the root. So most of the stall was not the protocol's.

All runs here: 600 processes on a 32-core Xeon virtual machine with one disk, which other work used at a lower priority. The file is
shortened to 29 s, with its faults 11 s apart, and each figure is of a single run. Every run verified.

## Where the time went
We had every node print the time of each step. At full rate, in milliseconds:

| Step | Hub killed | Root paused |
|---|---|---|
| Noticing: a broken link and a quarter of the timeout, or all of it | 115 | 415 |
| Raft commits the view, and the median member enters it | 87 | 114 |
| Seal and reports, until the root has its plan | 42 | 35 |
| Homes load, and log the tail again (none; one epoch) | 10 | 52 |
| Raft commits the recovery point, and the median member is live | 68 | 52 |
| The median member attaches and settles | 52 | 8 (but the slowest tenth: 290) |
| **From there to its first acknowledgement** | **305** | **491** |
| ... and to the last that had waited, on the slowest members | 1,115 | 1,769 |

Dropping the old roles' tables does not show: another thread does it. We had expected to find the time in Raft, with its 600 syncs for
each entry, or in the recovery. Together they take a quarter of a second. **The rest was the backlog.** All members sent some 90,000 waiting
transactions at once. A transaction takes several hops, and at each it queued behind all the others, so the oldest ended little sooner than the youngest.
The burst also made ordinary objects look congested, and the scheduler parked their requests.

## Options
| | Verdict |
|---|---|
| A shorter timeout | No. With no fault, a holder's answer came 331 ms late in one run and 327 in the next, against a limit of 404 |
| Serve before the recovery point commits | It would save 50 ms, and complicate the argument for safety. Not built |
| Replay the backlog at a fixed multiple of its rate of arrival | Too fast for a full machine and needlessly slow for an idle one. Not built |
| A window alone | It could fill with transactions that wait for one hot object, and hold up all others. Not built |
| **A window, oldest first, and for each transaction a time at which it goes anyway** | Built. [A window at the hub](overload.md) has since replaced it |

The window is each member's share of 8,192: at 600 nodes 14, about twice what it usually has under way. A cluster that serves first come,
first served, and has anything to spare, makes nobody wait longer than the oldest. The times guarantee that much even if the window is blocked, and end all holding back within 3 s.

We also gave the leader the same `nice` as a role holder. It had had a plain member's share of a full machine, while it wrote to 600 links in turn.

## Measured
The longest wait of a transaction on another node, in seconds. None was refused, and no view changed without cause.

| 600 nodes, full rate | Hub killed | Root paused | Leader killed |
|---|---|---|---|
| Before | 1.48 | 2.53 | 0.84 |
| The leader's `nice` alone | 1.01 | 1.88 | 0.36 |
| **And the backlog in order** | **0.69** | **0.91** | 0.27 |
| Again, at 9b12878, with other changes to the network and the scheduler | 0.57 | 0.96 | 0.24 |

In the third run, p99 was back at its usual 110 to 140 ms within 3 s of each fault, and requests parked fell from 1,416 to 2. In the fourth it
was so after the hub, but after the root it stayed near 450 ms until 5 s had passed, which **misses** the target.

| With both | Hub killed | Root paused | Leader killed |
|---|---|---|---|
| 1,000 nodes, two thirds of the rate | 0.86 | 1.31 | 0.52 |
| 40 ms between sites, a third of the rate | 0.96 | 1.34 | 0.27 |

With 40 ms between sites, the full rate is too much even before any fault: a fifth of it was refused.

## A second look
With [the hubs' window](overload.md) in place of the members', a paused root cost 1.27 s at 90,000 a second, on a slow host. We timed each step again, at that rate, on a quicker one.
Milliseconds, as the range of three pauses of the root, and one kill of a hub:

| Step | Root paused | Hub killed | The root's, with both changes below (7 pauses) |
|---|--:|--:|--:|
| Noticing: up to 50 until the next heartbeat, then 404 of timeout, and 10 of the usual delay | 447 to 458 | 123 | the same |
| Raft commits the view; the median sync of its log takes 45 to 65 | 60 to 89 | 70 | 48 to 82 |
| Seal and reports | 28 to 58 | 38 | 14 to 28 |
| Homes load, and log the tail again | 50 to 57 | 10 | 10, or 44 to 53 |
| Raft commits the recovery point | 48 to 67 | 55 | 49 to 62 |
| **From there until the oldest transactions end:** the median, and the last | 130 to 193, and 241 to 330 | 220, and 314 | 76 to 127, and 132 to 199 (once 604) |

**The tail.** Without a root, sites still commit what is local, so the seal always caught an epoch on its way, which had to be rebuilt and logged again. Now a hub closes no epoch
once the next view is in its Raft log, which is some 70 ms before it is committed. That is only a hint, and ends when the entry is committed or replaced. It spared the tail in
21 of 30 view changes, against 1 of 9 without it.

**The first window.** A new view's hubs let in 10,000 requests at once, when every object was at its home and no cache was warm. That is a tenth of a second of arrivals, and the oldest
ended no sooner than the rest. Now the window opens from an eighth, over 16 trips (0.2 s). The slowest transaction then ended 144 to 181 ms after the view went live, not 263 to 367. The backlog is
gone a few hundredths of a second later. Half that pace was much the same.

| Not done | Why |
|---|---|
| A shorter timeout, or one that shrinks while answers are quick | It is over half of the wait. But a holder has answered 331 ms late with no fault, and a false view change stalls everybody. So no timeout changed |
| Sync Raft's log through AIO, as the log does | A sync of the log takes 25 to 30 ms, so it might save 40 in all. The file would need aligning and allocating ahead |

The longest wait on another node, in seconds ([data](../results/stalls.csv)). Builds and simulations ran beside these at idle priority, and nothing was refused:

| | Before | After |
|---|---|---|
| Six pauses of the root at 90,000 a second, on 2 million objects | 0.84 to 1.00 | 0.79 to 0.85 |
| The same at full rate | not run | 0.82 to 0.93, and once **2.2** |
| `role-fails` at 90,000: hub, root, leader | 0.84, 1.27, 0.36 | 0.43, 0.79, 0.17 |
| `role-fails` at full rate | | 0.55, 0.80, 0.26; p99 normal within 2 s |

Only the first row compares like with like: we gained about 0.1 s, and most of the third row's gain is the host's. At the 2.2 s no core was idle, and commits had fallen behind a second before the fault.
We suspect other work on the machine, and did not prove it. `overload` still changes no view; nor did [ten minutes at the limit](one-machine.md#the-last-runs-on-the-xeon), later.

**Our wrong guess.** At full rate the cluster then seemed never to catch up after a view change, with seven cores idle, and we spent three runs on the window's size. The cause was our own timing.
It logged each slow transaction to one file, so the slower they got, the longer 600 processes queued for that file. All figures of this last table are from programs without it. Those above logged some
thousands of lines at each fault, and may be a little high.

## The price of the members' windows
A node that was itself paused, and wakes to a new view, sends its own backlog through the same window, though it is alone in having one. The paused
root committed again 2.0 s after it woke, where it had taken 0.3 s.
