# A slow role holder hands over

**Decision.** A hub, site or root whose heartbeats are answered some 25 ms later than its peers', for 0.8 s, hands its roles over, unless its own work explains that.
So does one that is as late [on average](#a-node-that-keeps-standing-still) for some 12 s, and one whose disk is 100 ms slower for 4 s.
The code is `crates/core/src/views/leader/{lag,slow_holders,detector/speed}.rs`, and the stories are in `crates/sim/tests/slow_holders.rs`.

## The problem
Every epoch waits for every hub. In `limp.toml` one hub's links turn 30 ms slower, and p99 goes from 31 ms to 1 or 2 s for as long as that lasts. [The leader's rule](slow-nodes.md) wanted 100 ms, and wanted it
*steady*, so as to ignore a busy node. But a node with a slow processor is late in just the way that a busy one is.

## The rules
- A node's *lag* is its round trip less twice the usual one, averaged over periods of 200 ms. Four periods in a row make a verdict. A stall spoils one, however long it is.
- A role holder may lag by 20 ms and `widest_rtt_ms`, plus four times what most role holders do. So noise or load that they share raises the limit, up to the old 100 ms.
- Each answer says how late [the node's own work](#busy-is-not-slow) may have made it: 20 µs for each message in its longest poll of the last 0.4 s, and 4 ms for each MiB that this poll handed to bodies of over 4 MiB. That much is not lag, and the leader excuses itself as much.
  While any other node moves large values or tables, and for 0.4 s after, a late answer counts as none, and the period stands still. But [eight that are equally late, with none quicker between, do count](bugs/133-large-writes-excuse-a-slow-holder.md).
- No node is judged during a recovery, or for 0.8 s after.
- A role may itself be the cause. So after the second handover in a row the next waits 4 s, and then 12, 28 and 60.
- Each answer to a heartbeat says how long the node's disk takes. No commit waits for any one disk, but a view change waits for a role holder's, so that verdict can take its time.
  Bulk work excuses a disk only by as much as it delays the node's answers. [While most disks take over a second](bugs/156-slow-disks-end-views.md), none is judged.

| Not built | Why |
|---|---|
| Judge by how late each hub closes its epochs | It is what hurts, but a hub is also late when it waits for another, and the root closes none |
| Have each node measure its stolen time | It needs the driver, and misses a processor that is merely slow. The round trip shows both |
| Compare with the node's own site | For sites that are further apart than `widest_rtt_ms` says. Now the far site's nodes may lose their roles; the setting is the cure |

## Busy is not slow
With `shift-peak` past what a slow set of 24 machines could do, three runs of six changed their view for a slow holder. We logged every heartbeat of such runs. The late node was the root, and only the root.
It took 5,000 to 17,000 messages in one poll, and answers no heartbeat until a poll ends. Its peers were hubs, which were not as busy, so comparing with them excused nothing. The verdict was true and useless: the next root would be as late.

| Option | Verdict |
|---|---|
| Judge by the quickest answer, not the mean | It finds a slow link, but not a node that seldom runs. And a full root's quickest answer in 0.8 s was still 13 ms late |
| Judge nobody while the cluster has a backlog | A slow hub makes one too |
| Excuse the processor time that the node used | A slow processor uses all of it. Not built |
| Excuse any node with a long poll | A starved node has those too, since its inputs pile up. Not built |
| **Excuse what a sound machine would need for the poll's messages** | A node is then slow only if it is slow *for each message* |

In one such run the root's worst lag over four periods was 65 ms, against a limit of 24. Excusing 10 µs a message left 24. The root really takes about 7, and a hub 10 to 20, so we chose 20.
**Our first version remembered a poll for only 0.1 s,** and a root's poll can take longer than that. One of two overloaded runs of the peak still lost its root, twice. We did not trace that run, so this cause is a guess.
With 0.4 s, three roots in one overloaded run lagged by 32 to 51 ms, and by under 1 once excused, even at half the price. That run also had a rule that spared a busy root altogether; the figures show no need for it, so it went.
In [`limp.toml` on real machines](failovers.md#against-the-targets) all 16 slow holders still handed over, with the first version. The second does as well as the first in the simulator.

The price: a role holder under full load whose processor is only two or three times slower than its peers' keeps its role.

## A node that keeps standing still
A hub that stood still for 330 ms of each second kept its roles for good, and everybody's p99 was 320 ms. It was 54 ms late on average, as with a slow link, but never in four short periods in a row.

So the same lag is also averaged over periods of 4 s. The node is slow if its mean over the last four, without the worst, is over the limit. That limit rises with its peers' own such means, so hosts that all stall end no view.
A stall that comes more seldom than that must be so long, to cost as much, that the timeout ends it. One judge now gives each node its verdict: quick, doubtful or slow.

| Option | Verdict |
|---|---|
| Drop the worst period of the four short ones, and take the mean | Two stalls of 200 ms in a row would end a view |
| The least of four long periods | It misses a stall of a second in every five, which the timeout comes to allow as it adapts |
| A debt that grows with lateness and leaks at the limit | It needs the peers' long means too, and is a second kind of state |
| Weigh long stalls more, by the root of the mean square | It follows p99 better. But a host that stalls for 250 ms in every 5 s would lose its roles, and those that we rent do that |

**Our first version ended a view** in which a machine's link to the leader stalled twice for 1.5 s. Commits go round such a link, so they had not waited. An answer now counts for nothing here if the node had meanwhile answered by another way.
A node's record starts afresh when it gets a role, since it then runs at another priority. A standby is not judged so: it delays nobody.

## Measured
`limp.toml` on 200,000 objects: the main stream's p99 in ms, by second from the fault. One run each. The real processes ran at 0.4 of the rate, on a 32-core virtual machine at a load average of 70.

| | Usual | The second before, and the first | The next two | The rest of the fault |
|---|--:|--:|--:|--:|
| A hub, simulated on quiet machines: before | 31 | 85, 1,376 | 805, 1,907 | 640 to 2,066 |
| ... after | 31 | 78, 513 | 94, 54 | 58 to 76 |
| ... after, real processes | 60 | 84, 464 | 272, 72 | 60 to 72 |
| The root, simulated: before | 31 | 32, 188 | 198, 199 | 174 to 200 |
| ... after | 31 | 32, 187 | 79, 82 | 60 to 80 |
| ... after, real processes | 45 | 49, 107 | 181, 42 | 44 to 71 |

Nothing failed, and there were two view changes in each run. The slow node stays a member: its own transactions are 0.7% of all, and keep their objects for a slow round trip. We take that to be why the simulated p99 stays at twice the usual.

Before work was excused, on modelled machines, one that turns 4 to 24 times slower hands over within 2 s, and from 32 times it is taken for dead.

**False alarms.** No view changed in `shift-peak` on noisy machines, in that job at twice its rate on slow ones (p99 8 s), or in `limp` at eight times its rate on noisy ones (7 s). Those runs were of 3 to 6 simulated seconds.
Nor did one in `shift-peak` on uneven machines, in `overload` on noisy ones, or in ten minutes of 48 nodes on those at 3,000 a second. The main job costs what it did: p99 45 and 49 ms before, 48 and 47 after.
Where each of 60 nodes is stalled a quarter of the time, for up to 180 ms, 1 of 200 runs of 15 s changed its view.

**One that was not this rule's.** Nine real processes that were offered 300,000 a second lost a role holder to the *timeout* in 3 of 9 runs. All nodes stopped at the same moment, for up to 740 ms:
the driver's table of open transactions was doubling, with every waiting submission inside it. With its entries boxed, stops of over 100 ms in taking inputs fell from 34 in four runs to none. Polls of up to 150 ms remain.

## What we got wrong
- **A stall spoiled two periods:** the first late answer ended one, and those queued behind it began the next. Most members are asked once a period, so two stalled links in a row lowered k. Answers in the same burst now count for nothing.
- **We compared with the peers' best period.** Where all nodes stall often that is 0, and an unlucky one lost its role. It is now their mean.

## Still weak
- The 20 µs is a constant, and fits today's processors. A run on 102 machines once had a view change that we did not trace.
- A leader on the slow machine sees everybody else as late, and gives way only at 100 ms.
- A node that never pauses in its bulk work is found slow only if it is steadily late.
- A hub that is slow only on its data links, or only to some peers, is not noticed.
- In a cluster with one or two hubs, a hub that its own load makes 25 ms late hands over, in vain, up to once a minute.
