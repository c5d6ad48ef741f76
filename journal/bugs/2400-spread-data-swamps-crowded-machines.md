# 2400. Spread data can swamp crowded machines, and calls then fail with no fault

**Status:** fixed

**Found by.** The random runs at 44a5dffb: `harbor sim --seeds 297..298 --collections`.

**How it shows.** Nearly 8 s after the last fault, transactions fail as `Unknown` or `Unavailable` at the end of a lease of 0.9 s. The cluster has 56 nodes on three modelled machines of four cores, and a timeout of 63 ms.
Those answers are true, and nothing was seen to be lost. It has not been seen on real processes, whose lease is 8 s by default.

**First reading.** The machines are overloaded. In that run:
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

**Root cause.** A count of one failing run's packets showed the queues begin with epochs, a second before any probe. An epoch is a packet from each hub to every other.
The intervals, and the limit of 16 epochs under way, allow for about as many such packets as members. With 25 hubs on 56 nodes, 16 epochs are 10,000 packets, and a queue that is longer than the timeout.

It needed no short timeout either. From 9 to 25 members, every holder of a role [is made a hub](../small-clusters.md), standbys too. With spread data that was every member, which the design had rejected.
So under defaults, and with a light load, a commit on three machines took 11 to 41 times as long once the data had spread.

**Fix.** The standbys of spread data are no hubs. And its hubs have only so many epochs or roll calls under way as make 16 packets for each member, and two at least (`View::epochs_in_flight`).
A slow cluster then has fewer and larger epochs, at once. Neither rule touches data that is not spread, such as the main job's.

Simulated commits in ms, as the median and the longest of 2,000 in one second. The machines are `QUIET`, with four cores.

| Nodes | Not spread | Before | The limit alone | Both |
|---|--:|--:|--:|--:|
| 9 on three machines | 6.9; 18 | 78; 91 | 7.4; 17 | 6.3; 20 |
| 12 on three | 8.7; 20 | 138; 157 | | 8.1; 16 |
| 24 on three | 8.0; 19 | 332; 447 | | 10; 22 |
| 24 on 24 | 10; 21 | 15; 56 | 9.3; 15 | 9.6; 22 |
| 56 on three | 9.9; 22 | 33; 61 | 30; 48 | 30; 56 |
| 56 on three, with no batching and the timeout of 63 ms | 12; 22 | 682; 1,361 | 43; 287* | 36; 64 |
| 24 in three sites that are 30 ms apart, on ideal machines | 70; 105 | 72; 102 | 74; 115 | 74; 127 |

\* The last move of tables, and its probe, fell in that second.

| Also tried, in the row with no batching | ms | Verdict |
|---|--:|---|
| Let the interval follow the epochs' latency, up to 1 ms for each hub | 700; 1,664 | It learns only when an epoch is durable, and by then 16 are queued |
| Four epochs at least | 127; 358 | Still longer than the timeout |
| One at least | 28; 217* | No epoch would be coded while the last is on the disks |
| Fewer holders where nodes share a machine | | Not built. The room would no longer grow with the nodes |

**Cost.** Between far sites the slowest commits wait for a place, as the last row shows. And 25 hubs on twelve cores are still three times as slow as three.

**Test.** `bug_2400_*` and `a_standby_of_spread_data_is_no_hub_and_its_loss_ends_no_view` in `crates/sim/tests/log/spreading.rs`.
The 25 variations of the seed all pass. Just before the fix, two of the first eight failed.
