# Catching up before voting or answering

**Decision.** A node that has come back votes in no election, stands in none, and answers no client, until it has [caught up](../docs/glossary.md).
It cannot tell whether its disk is old, so this holds after every start. The rule is the node's own, and needs no new message.

## The problem
The brief's rule is that a node with an old or empty disk "catches up before it votes or answers". We had read that as: it has Raft's whole log before it votes, and never answers from its own disk.
That is [safe](views.md#why-it-is-safe), but it is not the rule. A node voted and answered while `harbor status` called it `catching-up`.

## Answers
The node has no places for transactions until it has caught up, and sends no scan. Its callers wait as they do on a full node, and a deadline ends the wait.
It attaches to its hub all the same, and tests the cluster with empty records. So its lease is renewed for as long as the cluster commits, which is what catches it up.
If it is cut off, or its own disk hangs, it gives up after the usual 8 seconds.

A node reads its log back before it counts as caught up. That used to be paced, and now goes as fast as one read at a time allows.
Damage that is found later takes away neither the vote nor the answers: that node has not come back, and what it remembers is true.

## Votes
| | |
|---|---|
| Make it a learner, and promote it later | Promotion is an entry, and needs a majority. Of three, let one be a learner and another die: the learner catches up, and two sound nodes wait for ever. It also needs a new format |
| **It keeps its voter id, and abstains** | It votes again the moment that it has caught up, with nobody's leave |

To a cold start it shows the vacant voter id. So if every member runs and too few may vote, they start cold at once.

## Where the letter ends
A node that lacks an epoch catches up when it has [repaired](repair.md) that, or a checkpoint has made it needless. Either takes a live view, and a view takes a leader. So three things cannot wait.

- **The first election of a cold start.** Nobody has caught up, since nobody can tell a sound disk from an old one before a recovery. If none voted, a power cut would be for ever.
  By then each has been given the most advanced Raft log of [all members](cold-start.md). An old disk and a sound one may hold the very same bytes, so no rule can treat them differently.
  But an empty disk *can* be told, and so can one that was found lacking before the cut: it bears a mark until its node has caught up. Of those, only as many vote as a majority needs (`quorum::early_votes`).
  If the others were a majority and yet have elected nobody, as dead links may cause, the next cold start spares no vote.
  The leave ends when the view is live.
- **A leader that has been removed** hands over to a member that stays, and no view opens until it has. It asks who has caught up, and waits for such a node while one is up. If all are behind, or the sound ones have each been asked twice in vain, one that is behind stands. The others still abstain.
- **What it stores counts,** both Raft's entries and new fragments. It does hold them, and storing a checkpoint is how it catches up. If they did not count, nobody could catch up after a cold start, or beside a bare majority.

The first process under a node's id has forgotten nothing, and votes from its admission on. So does one that was let in as a joiner.

## What it costs
- After a start, a node's clients wait until it has read its log back. If it lacks an epoch that it may have acknowledged, as it often does after a crash under load, they wait for its repair too. `/ready` always did. Before there was repair they waited for a checkpoint of all the data, and these times are from then.
  We timed a killed node's first answer, on three local nodes with 200 MB, twice in each case. It had taken 0.03 to 0.06 s. It now takes 0.5 to 1.3 s if the cluster was idle, 2.0 to 2.3 s under writes, and 1.7 to 2.4 s on an empty disk.
  The node is `up` no later than it was. The machine was busy, and the new build was not a release build.
- A node of a cluster of one waits for that reading as well, so `Harbor::open` takes longer with a long log.
- If more than f members are down or behind, no leader is elected until enough have caught up. In an odd cluster no recovery could have ended then anyway.
  In an even one of six or more it could, if they were exactly half, and two or more were down. That cluster now waits for them, or for a write-off.

## The next step of a rolling restart
A node that has caught up may still be too early to go on from. When a home stops, its standby takes over, and a new standby copies the table. If the new home is stopped before that has ended, all commits wait for a rebuild: 6 to 7 s at four million keys.

Each answer to a heartbeat now says in which view the node has all its standby's tables, and the leader tells everybody whether all have. The leader also moves a shard to even the load only then, where it went by the clock.

| For `/ready` | |
|---|---|
| Only the standby is not ready | The operator asks the node that was restarted, and the standby is usually another |
| No node is ready while any standby copies | Load balancers route by it, so each failover would take out all nodes |
| **A process is ready once all standbys have been warm, at any time since its start** | Not after a cold start, when no other node could take the clients. A standby that is down is not waited for |

With 400 MB in small values on three nodes, a rolling restart by the runbook then held no write for more than 0.05 s. Each home's step took 7 to 8 s. That is one run, on a busy machine.
`harbor status` says "degraded" for as long as any standby copies. A change of view between the signal and the next stop can still make a cold standby.

## How we know
`crates/core/tests/model/elections.rs` has every state of one to six members that stop, restart, lose disks, elect and catch up. No early vote is counted. A cluster mends if all run, or if a majority is sound.
It finds the wait of six members, and no other. With no leave for a cold start, with one early vote fewer, or if copies do not count, it finds a cluster that never serves again.
`crates/sim/tests/catching_up.rs` has the stories.
