# 2400. Spread data can swamp crowded machines, and calls then fail with no fault

**Status:** open

**Found by.** The random runs at 44a5dffb: `harbor sim --seeds 297..298 --collections`.

**How it shows.** Nearly 8 s after the last fault, transactions fail as `Unknown` or `Unavailable` at the end of a lease of 0.9 s. The cluster has 56 nodes on three modelled machines of four cores, and a timeout of 63 ms.
Those answers are true, and nothing was seen to be lost. It has not been seen on real processes, whose lease is 8 s by default.

**Cause.** The machines are overloaded. In that run:
1. The data is [spread](../spreading.md), so there are 22 hubs. Each tells every other of each epoch. A member's packets already wait 20 ms at its hub.
2. The leader takes a [connectivity probe](../partial-partitions.md), in which all call all, and repeat their calls every 20 ms. Packets then wait for over 300 ms.
3. The leader is replaced, and the next one probes too. The two leaders' asks arrive in turn, and each makes a node begin its calls afresh. There are 35,000 calls in 0.8 s.
4. Hubs shut out members that seem silent, and those members' leases run out before they have settled their records.

No handover, change of the log or repair was seen to hold up the failed transaction.

**Tried.** At cb1a429c the seed passes, by chance. So we ran it 25 times, with 0 to 24 µs added to `loop_time` and to `disk.sync`. The last two rows leave out 0. The machine was busy, and a run was stopped after 90 s.

| Build | Failed | Passed | Stopped |
|---|--:|--:|--:|
| cb1a429c | 3 | 22 | 0 |
| With [a patch](../../experiments/probes/fewer-calls.patch): no repeated calls while late replies keep coming, and none for a former leader | 3 | 20 | 2 |
| The patch, and the intervals that nodes would choose on such machines | 1 | 21 | 2 |
| The patch, and data that is never spread | 0 | 24 | 0 |

Our wrong guess was that the repeated calls were the cause. The patch gained nothing that these runs show, so it was left out. They point to spreading, but are too few to prove it.

**Proposed fix.** Spread data over fewer hubs where many nodes share a machine, and sample fewer nodes in a probe there.

**Test.** None. Which runs fail changes with any reordering of events.
