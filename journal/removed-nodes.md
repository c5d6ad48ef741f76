# Removed nodes may do anything

**Decision.** Only the members that stay keep an earlier membership from starting. Enough of them must have stored each removal, and they must remain more than a minority.
Past that bound the operator gives the word that [growth](founding.md) already asked for: that old copies of disks are destroyed.

## The problem
The first promise asked that a removed node stay stopped, and counted it against f otherwise. But eviction needs no operator, and a machine boots by itself
(bugs [806](bugs/806-removed-node-on-an-empty-disk.md) and [807](bugs/807-evicted-node-that-boots.md)). We had argued that no rule could help. That argument tried only rules on growth.

## The rules
1. **A removal needs witnesses.** It takes effect once f + 2 of those who stay, or all of them, have stored the newest order. Here f is the new one: a start may spare one, and f may have forgotten.
2. **A cold start spares nobody while its log has leavers, and waits for every joiner.** The change may have happened.
3. **Of each earlier membership, those who stay are more than f,** after the one that its start could spare. This holds for every change, and takes the place of the bound on growth.
   Ids are used once, so these remnants are nested, and the log keeps only the oldest and the oldest with a spare (`types/veterans.rs`).

The leader drops an order to remove that would pass the bound, and evicts nobody past it: by rule 2 such an order would hold up every cold start.

With the word, no disk is put back to before the change. A majority of the old members has stored it, and a start can do without at most half of them. So removed nodes on their own disks, or on empty ones, are harmless then too.

## Options
| Option | Verdict |
|---|---|
| Spare nobody while a disk is empty | It breaks the promise that an even cluster starts without one, and misses a removed node on an old disk |
| Rules 1 and 2, and a bound that lets removed nodes be only empty or written off | It asks for the word less often. But it misses bug 807, whose node boots on its own disk |
| Also record which leavers have heard of their removal | Not built. It would spare the word where healthy nodes are replaced, but a removed host that is restored from a snapshot would stay a condition of the promise |
| **Assume the worst of every removed node** | One rule for growth and removal, and no condition but the word |

No rule can do without the word. If all of an earlier membership are removed and put back to that time, they read what they would read after a power cut, and must serve.

## How we know
In `crates/core/tests/model/growth.rs` a removal is now an order and a change, and may be taken back. A removed node counts for nothing: it may be written off, empty, on its own disk or on any copy.
The model uses the real `Veterans` and `witnesses`.

| Nodes | Steps | States |
|--:|--:|--:|
| 6 | 4 | 2,472,489 |
| 5 | 5 | 6,742,959 |
| 7 | 3 | 432,755 |
| 4 | 7, by hand | 8,400,380 |

None has a second cluster. Each of these has one: a witness fewer; sparing a member beside leavers; not waiting for joiners beside leavers; no bound on removals.
The wait for joiners was not in the design that we began with.

## What it costs
- The word is asked more often: for the second node that a cluster of three replaces, to grow past four after the first, to remove a founder after three have become six, or to shrink to one after being four.
- Shrinking to an odd size needs one more member up. The removal of a dead node never waits for that, since a majority of the old members is enough.
- An even cluster that loses power while a removal is stored needs all its members, or a write-off.
- The `views` files have version 6. Older logs lack their earlier memberships, so `reckon_veterans` assumes the worst, and such a cluster may be asked for the word sooner.

The simulator's operator follows these rules: it gives the word where the bound asks for it, also in place of an eviction, and removes the dead too if a removal would lack witnesses. It now erases the removed nodes that it stops.
