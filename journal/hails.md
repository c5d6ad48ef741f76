# A stalled link must not end a view

**Decision.** When a node has been silent for a quarter of its timeout, the leader *hails* it by way of other nodes. An answer by any way counts,
for up to 1.6 s. The code is in `crates/core/src/views/leader/detector.rs`, and the stories are in `crates/sim/tests/stalled_links.rs`.

## The problem
On [24 machines](many-machines.md), 1 to 17 of one machine's links stand still together, for up to 1.5 s. [Detours](detours.md) carry the data round, but
heartbeats took none. Four of our ten long runs there had a view change that no fault had asked for, and their p99 was over a second. A stall could end a view in two ways:
- A role holder's link to the leader is among them, and after 400 ms it is deposed.
- The leader's own machine stalls. Then it loses whole racks of plain members too, and five racks are enough to lower k. Followers miss the leader meanwhile, and campaign.

## Options
| | Verdict |
|---|---|
| A timeout of 2 s | A paused role holder must be replaced within 1 s |
| At the timeout, ask others whether they hear the suspect, as SWIM does | Every real failure would wait for that round as well. And it does nothing for the follower, who misses the leader |
| Let hubs vouch for each other, since they talk in every round | Not when the cluster is idle, and never for plain members |
| Send all control messages round, Raft's too | Then a node could stay up for good with no link to the leader, and dealing could not count on those links. Raft has nothing to say while a view lasts |
| **Hail early, and let both ends count it** | Nothing waits for it, so a dead node is found as soon as before |

## How
- A hail is three numbers, and touches nothing of Raft's. It can only put off a timeout, so safety needs no new argument.
- An officer is hailed by three ways at each heartbeat, and anybody else by one. Ways are officers that answer promptly, taken in the order of succession: the first
  three have links open to everybody already, and neighbours in that line are in different racks.
- A broken connection is no stall, so a killed process is not hailed. Nor is anybody where all nodes share one machine, whose links do not stall.
- After 1.6 s the link is taken for dead, the hails stop, and the usual timeout follows.
- **Once a view must end anyway, hails count for nothing.** Our first version lacked that. A hub stopped while its machine's links stood still, and the
  leader waited out a second timeout for the other holders on that machine, who could not have followed it into the next view.

Complaints needed no change: the probes between role holders ride the detours, and allow 2.4 s. Nor did fencing. It ends no view, a member is usually on its hub's
machine, and one that stands still keeps objects from others, so fencing it is right.

## Shown
In the simulator, on 24 machines of 5 nodes under load: 1, 6 or 17 links of a hub's, the root's or the leader's machine stand still for up to 1.5 s; and on 600 nodes, 8 or 17 of the
leader's. No view ends, nobody campaigns, and nobody is fenced. Without hails, both stories lose their view at the first stall.

## A surprise
An older story, of a minority on links of 300 ms, failed: its longest healthy wait rose from 2.7 to 4.2 s, against a limit of 4. The slow leader was hailing by ways too slow to be of use,
and no longer does. But the difference stayed even when no hail was counted. We think that the hails had opened connections, so that the slow members came back at another moment. If so, that story's wait
depends on when they do, which is [the line behind slow members](slow-nodes.md#still-weak), and is still weak.
