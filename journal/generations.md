# Generations: two processes under one id

**Decision.** The Raft log counts the processes that have been admitted under each node's id. A process keeps the *generation*
in which it was first admitted. Its packets carry that, and a peer that has heard a later one ignores them. Once it sees a later one
itself, it answers `Unknown` to what is in doubt, and stops with exit code 3.

The code is `views/consensus/generations.rs`, `views/joining.rs` and `Outbox::is_replaced`. The stories are `crates/sim/tests/twins.rs`.

## The problem
We took a restart for the death of one process and the birth of the next. But a machine can freeze, be replaced, and wake up.
Raft was safe, since [a voter id is taken only once](views.md). What the old process *remembered* was not, and it was readmitted with all of it:

- The log has one outcome for each id. The stand-in overwrote it, the old process read that as "none of mine committed", and ran its
  transactions again: 10 and 11 of 32 counters, in two runs on real processes.
- It still took itself for caught up, though it lacked what the stand-in had acknowledged. One lost disk of three then lost 200 writes.

Reading further showed a third way. Replacing a plain member ends no view, and a hub listened to whoever spoke under the id. So the old process could
acknowledge epochs and overwrite the outcome *without* being readmitted, and the stand-in was then the one that was wrong.

## Options
| | Against |
|---|---|
| Stop on seeing another incarnation in the outcome | It is usually a predecessor's, and incarnations have no order. Mends neither the disk nor the hub |
| A counter on disk, or the time of the start | Disks may be old, and clocks wrong |
| Stop whenever a vote is given up | A cold start takes every vote away, so nodes that never failed would lose their tables and their clients |
| Generations, and the old process rejoins as a new one | As safe. But two that both run would replace each other for ever, and nobody would be told |
| **Generations, and the old process stops** | An operator must start it again if the stand-in is gone |

It costs an entry for each node in the Raft state, and a byte in each packet. The hub's memory of a member's previous incarnation has gone.

## Why it is safe
Let A be replaced by B, whose voter id is in entry e.

1. **A enters no view after e.** A view comes only from a log that has been applied, and A first checks that the log names it, in the same generation.
   That is part of the state, so a snapshot, a cold start, a spell outside the cluster, or any number of other processes cannot hide it.
2. **B does nothing before e,** and enters only the view that is newest then, or later ones. Until it is admitted, a process has no view, and so no hub.
3. **So they share at most one view.** There they have the same hub, which hears nothing of A after B's first packet. B's acknowledgement bound is
   what that hub had sent by then, so it covers all that A has acknowledged. A's outcome never follows B's.
4. **In older views A is like any member that has not sealed.** B has not caught up until a recovery point has ended them, so the id counts among the f.
5. **A reads an outcome only on entering a view,** and in a session that B's attaching ends. So it never sees B's.
6. **If A holds a role** in the shared view, B sits that view out, as after any restart.
7. **A's voter id** votes only in configurations that still have it. That is Raft's own case of a server that has been removed.

A process that froze before it was ever admitted remembers nothing. It wakes as a restart on an old disk, and replaces the stand-in.

## Not stopping the wrong one
- A dead process's request for a vote may arrive after its successor is admitted. That used to cost a readmission, and would now stop a healthy node.
  So the request names the newest generation that its sender knew, and is void once there is a newer. Whoever replaces a process was alive after that one was admitted.
- Heartbeats and roll calls name the receiver's newest generation. So A stops before it asks for a vote, and B is undisturbed. They count only if *greater*:
  a roll call's log may have an entry that is never committed, and its number may then go to another process.

## How we know
A random run may now freeze a machine and start a stand-in, on an empty, copied or old disk. The two swap the name up to 20 times, and one is killed.
`--stand-ins` makes that common. A process that stops without having had a twin fails the run.

The history shows a write that is on too few disks only if the one that matters fails before the log is trimmed. So whenever all members say
that they have caught up, the simulator now counts the disks that each needed epoch is on.

| Put back | Seeds | Applied twice, or though refused | On too few disks |
|---|---|--:|--:|
| The old behaviour | 2,500 ordinary | 34 | 0 |
| | 700 with `--stand-ins` | 125 | 6 |
| Only that peers hear a replaced process | 700 with `--stand-ins` | 4 | 0 |
| Nothing | 2,500 ordinary, 12,000 with `--stand-ins` | 0 | 0 |

In 9,363 of those 12,000 runs a process found that it was replaced. With the old behaviour, one story loses an acknowledged write *in silence*:
when no surviving disk has the epoch, nobody knows that there was one.

## Limits
- The simulator has only one of the two on the network at a time. `crates/cli/tests/operate/twins.rs` runs both at once, on real processes.
- Two processes that *share* a data directory are kept apart by its lock alone.
- If more than f ids each run twice, on copied disks, the copies can form a cluster of their own. That is like putting back more than f disks together.
