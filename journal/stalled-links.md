# Links that stand still

**Decision.** A link that stalls must neither stop commits nor end a view, so both data and heartbeats go round it.

- **Reroutes.** A role holder that misses a busy peer for the longest epoch interval and 10 ms asks it, by way of a third node, for copies of its packets (`link/reroutes.rs`).
  On 24 machines that took the main job's p99 from a median of 1.5 s to 0.3 s in a bad hour.
- **Indirect heartbeats.** When a node has been silent for a quarter of its timeout, the leader asks it by way of other nodes. An answer by any way counts, for up to 1.6 s (`views/leader/detector/mod.rs`).

A machine whose links all stall still stops everybody, and [is asked for no copies](twelve-machines.md#reroutes).

## The problem
On [24 machines](many-machines.md) a usual second has a p99 near 55 ms, and a whole run's is ten times that. A few seconds decide it. Timing each step of an epoch
showed what happens in them: two hubs of 24 get their closings late, and then everybody waits for those two. So it is one link, both ways, and not a node.

A trace of every gap over 70 ms said more. Between 1 and 17 of one machine's links stand still together, for 100 to 1,500 ms, while its other links flow
and no loop of ours is late. Nothing is lost: every retransmission that TCP made was later reported as needless. On an ordinary network a lost
segment does the same for 200 ms. Every epoch crossed 552 links twice, so a rare event for one link is a common one for Harbor.

Reroutes came first, and heartbeats took none. Four of our ten long runs then had a view change that no fault had asked for, and their p99 was over a second. A stall of up to 1.5 s could end a view in two ways:
- A role holder's link to the leader is among them, and after 400 ms it is deposed.
- The leader's own machine stalls. Then it loses whole racks of plain members too, and five racks are enough to lower k. Followers miss the leader meanwhile, and campaign.

## Data
| | For | Against |
|---|---|---|
| A shorter TCP timeout | One line | Nothing was lost, and the resent segment queues behind the first |
| Every packet by two ways | No delay at all | Doubles the packets, which are what limits us |
| Each hub logs its own records | One crossing an epoch, not two | Still waits for every link, and recovery must be written anew. [Built later](log-by-origin.md), for its speed |
| The sender notices missing acknowledgements | Saves one hop | The last packet of every burst looks lost |
| **The receiver asks** | Costs no packet until needed | A stall still costs some 40 ms |

We built only the last. Packets were already numbered, so a copy is opened only if it is the one that is owed next, and the original is
then dropped. No part above can tell, which is why the argument for safety is one sentence. Senders keep about a tenth of a second's packets, shared and not copied.
The simulator's random runs have reroutes on in half of their seeds.

### What it gained
The main job at full rate on 1 million objects, 30 s, on 24 machines of 4 EPYC cores, in turn ([data](../results/detours.csv)). Every run verified.

| | p50, ms | p99, ms | View changes | µs a commit |
|---|---|---|---|---|
| Without | 41, 42, 39 | 1,512; 2,838; 539 | 1, 2, 0 | 126, 126, 126 |
| **With** | 39, 42, 39 | 325; 871; 132 | 0, 1, 0 | 129, 129, 128 |

An earlier two pairs, with the first version, were mixed: 973 and 271 ms with, 1,764 and 87 without. Stalls come when they like, so three pairs are
thin evidence. The story in `sim/tests/reroutes.rs` is the firm kind: a link held for 300 ms delays nobody by 100.

## Heartbeats
| | Verdict |
|---|---|
| A timeout of 2 s | A paused role holder must be replaced within 1 s |
| At the timeout, ask others whether they hear the suspect, as SWIM does | Every real failure would wait for that exchange as well. And it does nothing for the follower, who misses the leader |
| Let hubs vouch for each other, since they talk in every epoch | Not when the cluster is idle, and never for plain members |
| Send all control messages round, Raft's too | Then a node could stay up for good with no link to the leader, and placement could not count on those links. Raft has nothing to say while a view lasts |
| **Ask indirectly and early, and let both ends count it** | Nothing waits for it, so a dead node is found as soon as before |

- An indirect heartbeat is three numbers, and touches nothing of Raft's. It can only put off a timeout, so safety needs no new argument.
- A closely watched node (a role holder, or a likely next leader) is asked by three ways at each heartbeat, and anybody else by one. Ways are watched nodes that answer promptly, taken in the order of succession: the first
  three have links open to everybody already, and neighbours in that line are in different racks.
- A broken connection is no stall, so a killed process is not asked. Nor is anybody where all nodes share one machine, whose links do not stall.
- After 1.6 s the link is taken for dead, the asking stops, and the usual timeout follows.

Complaints needed no change: the probes between role holders are rerouted too, and allow 2.4 s. Nor did fencing. It ends no view, a member is usually on its hub's
machine, and one that stands still keeps objects from others, so fencing it is right.

The stories are in `crates/sim/tests/stalled_links.rs`.
In the simulator, on 24 machines of 5 nodes under load: 1, 6 or 17 links of a hub's, the root's or the leader's machine stand still for up to 1.5 s; and on 600 nodes, 8 or 17 of the
leader's. No view ends, nobody campaigns, and nobody is fenced. Without indirect heartbeats, both stories lose their view at the first stall.

## Wrong guesses
- **That one link stalls at a time.** The first version gave up if more than three did. It now goes on up to three quarters of a node's links, tries another way after
  half its timeout, and takes the way by which the peer's own ask came. Those last changes came after the table above.
- **That indirect heartbeats should always count.** A hub stopped while its machine's links stood still, and the leader waited out a second timeout for the other holders on that machine,
  who could not have followed it into the next view. Once a view must end anyway, they count for nothing.
- **That they could slow nobody down.** An older story, of a minority on links of 300 ms, failed: its longest healthy wait rose from 2.7 to 4.2 s, against a limit of 4. The slow leader was asking by ways too slow to be of use,
  and no longer does. But the difference stayed even when no answer was counted. We think that the asking had opened connections, so that the slow members came back at another moment.
  If so, that story's wait depends on [the queue behind slow members](slow-members.md).
