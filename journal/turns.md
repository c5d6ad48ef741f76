# Turns: what a record names, and how a handoff can fail

**Decision.** A record names only its grant, and objects carry no version that a member must check. A handoff is a hint, which the hub makes good if it is lost. A run that loses its turn is checked again by value.
Each hub logs which records it accepted, so after a crash every member learns its own fate. The code is `hub/turns/`, `hub/sessions.rs` and `member/`.

## The problem
A member runs bodies on objects that it was granted, that it has cached, or that its neighbour has just handed it. It may die or
stall at any moment, holding 20,000 of them. The hub must carry on within half a second, with no vote, and no transaction may
ever run twice.

## What a record names
| | For | Against |
|---|---|---|
| The versions that it read (the first design) | The hub can check any record by itself | A count is not enough: a refused write and an accepted one can both make "version 4", so versions need a writer's name. A revoked record may still be current (trap 17), so it must name its turn as well |
| **Its grant alone** | One comparison, and nothing for each object on the wire | Cached objects and handoffs each need a rule of their own |

We built the second. The two rules turned out to be simpler than the versions:

- **A member caches an object only after its record is accepted,** by a separate message, and gives back what it has cached before it
  asks for a turn on it. So grants and cached objects never meet, and a record on cached objects can be refused only by fencing.
  The hub notes the session beside each cached object, so fencing frees any number by adding one to a counter.
- **A grant falls with the grants that may have fed it,** and is made again under a new id. So no body sees one object from
  before a refused write and another from after it.

## What a member caches
At first: an object on which it had two turns in a row. In `holder-fails.toml` one node works on 24,000 objects and the rest of the
cluster takes a tenth of them away, so it cached 0.9² of them: we measured 19,400. Now it also caches the rest of a turn's objects if it had
the last turn on most of them. The main job, where nobody reuses anything, caches nothing under either rule.

## A handoff is a hint
The first design sent a *trip* round the cell: one message with all stops, all objects, and the records so far. In a storm a cell
has 125 turns, so that message would be about 90 KB at every hop of the one path that must be quick.

Instead each member gets its own grant, early, with the hot object left out, and its predecessor is told to pass that one object
on. Records go straight to the hub, which accepts them in the wait queue's order. If a handoff is lost, or the order to pass came too late, the hub
supplies the object itself. So links between members need not be reliable, or even exist.

**Wrong guess:** that this was all. The first storm in the simulator took 377 ms and the second 210. Each handoff was the first packet
between its two members, and paid for a handshake. A member now opens the link when it is told to pass, while the object is still
some way off: 201 and 179 ms, measured together with a change to the tour.

## A run outlives its turn
When a turn is revoked, a session is fenced or a view ends, the body's result is kept, with the values that it read. At the next
turn those are compared, by value, with what is there. If nothing changed it commits without running again. The same comparison lets a
body that discovers objects go on after each fetch. Values, unlike version numbers, mean the same in every view and after an
object has been home, so nothing needs numbering.

## Who learns what after a crash
A hub that dies may have accepted a record without saying so. So it logs, in the same epoch, one small object for each member: "through
number 812, except 809". After a view change a member with unsettled records reads that object, by an ordinary turn, before it makes
another. The same value is what the hub sends as the acknowledgement, and on attaching again. At 600 members and an epoch every
15 ms this adds at most 40,000 writes a second to the main job's 750,000, of about 25 bytes each.

## Silence and slowness
There are no heartbeats between a hub and its members. A member is watched only while it owes a turn, a recalled object or the priority
token. After 50 ms of silence it is pinged, and after 150 more it is fenced. If it answers but a turn is late, only that turn is revoked.
A body that keeps to its declared objects [is not late](bugs/72-declared-body-runs-again.md) within its time limit.
Asking before accusing means that a hub which was itself stalled fences nobody.

**Wrong guess:** that a revocation concerns the transaction's latest record. A body can overrun its turn, hand it back on
discovering an object, and commit on objects that its member has cached. The late revocation then voided a record that the hub
had accepted, and the transaction was applied twice. Using cached objects now ends every earlier request. We found it by reading;
50,000 random seeds had not.

## Large objects
Every queue on a link was bounded, but by breaking the link. On three real nodes, 300 reads of 1 MB at once ended the view, and
bursts of 600 such writes left 40 of 1,800 committed after a minute and 18 views: each new view ran the same burst again.

| Option | Why not, or why |
|---|---|
| Larger queues | 8,192 open transactions can ask for far more than any queue holds |
| Refuse at `submit` | Nobody knows yet how large the objects are |
| Wait at the hub, refuse at the member | A value that waits is shared and costs nothing. But a write that waits would hold its turn |

So a hub keeps at most about 16 MiB of objects on their way to each hub and each member, and ends turns only while its epoch has
room. We first had a member refuse further writes while 64 MiB were not yet durable. That was not enough, and broke the fifth promise:
[now they wait too](large-values.md).
