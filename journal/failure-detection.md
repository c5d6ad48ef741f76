# Noticing failures, and assigning the next view

**Decision.** The Raft leader sends heartbeats to the role holders and its own likely successors every 50 ms, and to the rest every 500 ms. A role holder that is silent for 400 ms loses its role.
At the first doubt the leader asks everybody, so that one view change covers all who are gone. The code is `views/leader/detector/mod.rs` and `views/placement/`.

## The problem
A role holder that stops must be replaced within about half a second. But 600 idle processes must use under one core, at 40 µs a
wake-up; no node but a leader may talk to all the others; and a machine at its limit, where any process may wait 100 ms for a core, must
see no view change. None of this affects safety ([views](views.md)). Nodes that are [slow but never silent](slow-nodes.md) have a page of their own.

## Options
| | Verdict |
|---|---|
| Raft's own heartbeats: everybody, every 50 ms | 24,000 messages a second at 600 nodes: about a core, by arithmetic. Not built |
| Gossip (SWIM) | Every node ends up with a link to every other, and the leader still has to decide. Not built |
| Hubs watch their cells, and report | Cheap, but blind exactly when a hub fails. Not built |
| **The leader asks some 58 watched nodes every 50 ms, and the rest every 500 ms** | 4,500 messages a second. An idle cluster of 600 real processes uses **0.3 cores** |

The watched nodes are the role holders, and six successors to the leader. Three things make up for knowing little about the rest:
- **A survey.** At the first doubt about a holder (a broken link, or half the timeout) the leader asks everybody. When the doubt is certain,
  it already knows who is left, so losing a site costs one view change, with the right k.
- **Silence counts from an unanswered question, on a clock that stops while its own node does.** A leader that was paused accuses nobody.
- **The timeout adapts.** It is a quarter after a broken link, [next to none](standbys.md) if a second dial is refused, double during a recovery, half as much again after each failure, and up to four
  times for a node whose answers have lately been slow.

**Elections are ranked.** The leader numbers its followers, with neighbours in line far apart in the cluster, and each waits its turn. A
voter that still trusts the leader asks it first, so one deaf node deposes nobody. A new leader needs no new view.

## Partitions that the leader cannot see
Role holders probe the links that they use (`probes.rs`), and complain. At first the leader then guessed who was at fault, a view at a time. We had rejected
measuring links, since that takes a connection for every pair. That was a mistake: [a sample is enough](partial-partitions.md). Links that only stand still for a
moment are met by [indirect heartbeats](stalled-links.md#heartbeats).

## Assigning roles
A standby that takes over must become a hub, in a rack that has one. We **split that rack's cell**, since the other ways cost more: replacing its hub
would move a second shard, and making hubs each other's standbys would double one hub's load at every failure. When surplus hubs pile up, as
after a site's absence, a planned view change moves the shards back, warm. A site or root vertex above a single cell stays on that cell's hub.

A rack is not split until it has about 38 nodes. That favours latency in small clusters: on nine nodes in one rack a lone transaction took 1.1 and
1.8 ms (median; two runs, busy machine) with one hub, and 9.4 and 2.3 ms with three. One hub does limit throughput, so we later gave [small clusters](small-clusters.md) more.

## Measured
`experiments/views/stalls.py`: real processes, 3 sites 4 ms apart, one client that commits without pause. The machine (32-core Xeon, virtual,
one disk) was **very busy with other work**, at a load average of 120 to 390. Times are in ms from the fault; at 600, the range of three runs.
No transaction was refused, and no view changed without cause.

| Fault | 600: view entered | 600: stall | 1,000: view entered | 1,000: stall |
|---|---|---|---|---|
| A hub killed | 222-365 | 381-528 | 681 | 1,173 |
| The root paused | 516-530 | 622-741 | 969 | 1,404 |
| The leader killed, or paused | no new view | 107-214 | no new view | 293-347 |
| A site cut off, with the leader | 1,132-1,371 | 1,257-1,458 | 1,421 | 1,552 |
| ... and back (k is raised) | 4,401-5,215 | 306-416 | 4,990 | 511 |
| The largest minority wiped | 256-312 | 334-465 | 837 | 1,023 |
| All killed and started | 2,777-4,411 | 3,264-5,120 | 3,660 | 4,612 |

Growing from 1 node to 3 stalled that client for 51 ms, from 3 to 50 for 81 ms, and shrinking to 3 for 20 ms. These clusters held next to no
data, so the figures are the control plane's share; the log's grows with the data and the load.

## Wrong guesses
- **We assumed that somebody would complain.** A silent partition between two hubs breaks no connection, and the leader reaches both. Nothing
  noticed, and the cluster stood still. The random runs had missed it because their partitions heal. Hence the probes.
- **A first election opens 600 connections.** With TLS on the overloaded machine that took a candidate so long that a score of others joined in, and a
  site's loss went ten seconds without a view. Now the first three in line open their links beforehand, at leisure; the same fault then took 1.3 s.
- **Raft can be stuck while one node reaches a majority.** If the old leader's last entry reached a few of that node's neighbours and not the node, they
  refuse it their votes, and cannot win themselves. Random lasting partitions found this within the first forty tries. A voter that refuses now sends its log.
  All 9,000 such partitions that we then drew, on 3 to 15 nodes, ended in a working view.
- **A cut-off minority told the operator to force a start,** since it cannot tell a partition from a power cut by who is missing. It can by who has restarted.

## Still weak
- With TLS, 50,000 transactions a second, and only about eight cores to be had, *healing* a site's partition cost the leader its office, and the
  cluster about ten seconds. We suspect the handshakes of the candidates on the far side (40 nodes campaigned in that run), but have not shown it. A candidate should sound out a few nodes before it dials them all.
- A member that reaches a majority, but not the leader or not its hub, does not serve.
- In a large cluster where only a few ill-ranked nodes reach a majority, their turn to campaign may take minutes.
