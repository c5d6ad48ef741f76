# Views: agreeing when no disk can be trusted

**Decision.** Raft's voters are single lives of nodes, and not nodes. A restart is a change of Raft's configuration, so no voter ever comes back with a disk that may be old.
If too few voters are left, a [cold start](cold-start.md) founds a new Raft group.

The code is `crates/core/src/views`. [Raft at 1,000 voters](raft.md) has the costs, and
[noticing failures](failure-detection.md) the timeouts and the stalls that we measured.

## The problem
All nodes must agree on a sequence of views, and on each view's recovery point. Raft does that, if every server remembers its
votes and its log. Ours may not: the first promise lets any minority of disks be emptied or put back to an older
state, and a node cannot tell that its disk is old. One such node, voting again, is enough to elect a leader that
lacks a committed entry.

## Options
| | For | Against |
|---|---|---|
| Trust a disk that looks sound | Plain Raft; a majority restarts the cluster | Wrong. We keep it as a planted bug, and the simulator catches it |
| Raft's ids are nodes, and a restarted node stays mute until it has caught up | No change of configuration for a restart | An acknowledgement from before the crash can still complete a quorum. Published recovery protocols have been wrong in just this way, and the library could not help us |
| **Raft's ids are single lives of nodes, and a restart is a change of configuration** | Raft's own proof applies as it stands, since no server ever comes back | Two entries for each batch of restarts. A majority restarting ends the group |

We built only the third. Its cost is small: 192 nodes restarting at once are readmitted with 27,500 messages.
It has one gain that we had not looked for. A vote dies with its voter id, so **terms and votes are never written to disk**,
and an election needs no sync until the winner's first entry.

## Why it is safe
1. **Within one Raft group,** a voter id is drawn at random, taken once, and never taken again. So this
   is Raft with crash-stop servers and joint consensus. The leader proposes only when its whole log is applied.
   A follower may get a log second-hand, but only one whose last term is no older than its own: a late message from that term's leader.
2. **A view is entered only once committed,** and its id is the last one's plus one. A recovery point is applied only if it names the
   newest view, and that view has none. So a later view always knows every recovery point before it, and none can follow it.
3. **A restarted node gets no event until an entry names its new voter id.** That entry was made after the node started, and
   so follows every view that an earlier life of it can have entered or sealed. That life [need not be dead](generations.md).
4. **Every committed entry is on a majority of disks.** A follower answers only after its sync. A returning node takes a
   leader's log only if it ends no earlier than its own, so readmission never destroys a copy.
5. **A cold start** opens a new group when too few voters are left. It asks *all* members twice. At the first asking each
   gives up its voter id and draws one that only the coordinator learns; at the second, each confirms that it still has that
   one. So between the two there was a moment when no group existed and every log was as reported. By 4, and since only a
   minority of disks is lost, the log that ends furthest holds every committed entry. Only then do the new ids vote.
6. **Blank disks are counted.** Every founder writes to its disk before the first group can begin, so a blank disk is
   always a lost one. If half or more are blank, the coordinator refuses, unless every one [was asked to found](founding.md) a cluster.
7. **A change of membership** is a view with other members. Its recovery point commits under the old voters; then the voters change;
   and only then is the view live. So nothing is ever acknowledged under a membership whose minority could stop Raft.

[Since then](cold-start.md), "all" has become all but one in an even cluster, less those that the operator writes off.

One asking would not do in 5. Node X answers and restarts; L and M readmit it; L and X commit an entry; L is wiped; L and
M answer. One disk was lost, all three have answered, and no answer has the entry.

Nothing skips the waiting or the counting. Whatever may lose an acknowledged write makes a new cluster, by a salvage. Formats 26 to 28 could force a start, and [their logs](old-raft-files.md) are kept apart.

## Wrong guesses
- **"The change is done once the joint configuration is left."** The leader knows that a message before anybody else does.
  We grew 3 to 5 and wiped two of the first three at that instant: the other three had the entry, but not the news that it was
  committed, and waited for ever for a majority of the old voters. Now one more entry follows, and the view opens with that.
  Since a leader proposes only when all before is committed, any entry vouches for its predecessors, on a disk too.
- **"A log knows its own members."** A cluster grows from 1 to 3, and the first node's disk is put back. Its log says that it is
  alone, so it started alone, and answered from old data. That is a minority of disks, and within the promise. No protocol can tell
  such a node from a true one-node cluster. Its configuration file can: a cold start now also waits for every node there that
  the log has never heard of, and `harbor cluster add` rewrites the file.
- **A voter must be able to answer a candidate that it has never heard of.** Requests for votes now carry an address.
- **A new leader greeted only members.** Nodes that had just been removed still had votes, heard nothing, and deposed it, again
  and again. This showed in 4 of the first 6,000 random runs of the control plane.
- **A removed node that is elected could not readmit its successor,** since the new configuration had no place for itself. The old voters now stay until it has
  handed over.
- **Commands had no order.** An operator repeats a `Remove` through several nodes. One copy could wait in a paused node or a blocked link, and
  undo a later `Add`. A deadline would not do, since a paused node's clock proves nothing. Now orders are numbered in the log; a command carries the
  last number that its node knew, and is dropped if any of its nodes has had a later one. The random runs used to allow for such
  surprises, and now fail on any change of membership that was not asked for.

## How it is tested
`views/tests` runs the control plane alone, with torn writes, lost messages, partitions, wipes and changes of membership, and checks
2 and 3 at every event. Being cheap, it runs 400 seeds in every test run. A second test changes bytes in messages, since the library
panics on nonsense. `crates/sim/tests/views.rs` has the traps, with real transactions.

## Limits
- If all of an earlier, smaller membership have disks *and* configuration files from that time, they start by themselves.
  [No rule can prevent that](founding.md#what-cannot-be-told).
- The coordinator must reach all other members; from format 28 on, it may do so by [routes](partial-partitions.md#routes). It is the one with the lowest id, or the second if that is missing. After that the members try in turn, for 8 s each.
- Adding a node while a minority of the *old* membership is being lost is safe only until the recovery point: from there on, "minority"
  is counted among the new members.

## Serving by what commits
Nodes said that they served while nothing committed ([258](bugs/258-serving-while-nothing-commits.md)), and denied it while they did commit ([222](bugs/222-not-serving-while-it-commits.md)). Both judged by signs other than commits.
- A node whose transactions have waited for a whole lease, with nothing made durable, does not say that it serves. A new view does not set that time back.
- It tells the leader so with its answers to heartbeats. If the majority needs such nodes, the leader warns everybody, as it does of hung disks.
- A node that hears a leader, and has committed within 1.2 s, serves in spite of that warning.

A rule for each node alone cannot end 258. In the trace, the idle node is the hub for over ten seconds at a time, and the large write never reaches it.
A padded test write was rejected unbuilt: on such a link it would itself stall the small commits that still pass.
A balancer sends nothing to a node that is not ready, so readiness must return with no new work. It does, since a member whose lease has run out keeps testing the cluster.

## Electing at once
A follower whose link to the leader broke waited 100 ms for the answer to a ping. It now stops at the second break of the control link, which is the leader's own rule for a refused dial (`views/breaks.rs`).
In the views' harness a killed leader has a successor after 5, 10 and 10 ms of simulated time, with 3, 9 and 600 nodes. That says nothing of a client's wait. A refused minority deposes nobody, since the others withhold their votes.
