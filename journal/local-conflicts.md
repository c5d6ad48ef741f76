# Local conflicts

**Decision.** A body that discovers its objects and loses a run gets reservations **at its hub**. After a second loss it gets them at every vertex that its request passes,
and goes to its site's vertex for them. Only from the fifth retry does it go to a distant root just to reserve. Among holders, more retries rank higher. The token, and so
[the bound on retries](discovery.md#at-most-8-retries), is as it was.

## The problem
In `far-yards.toml` each node follows chains through its own objects, with 36 ms between sites. Every object starts at its home, so at first every step is a wide trip, and runs are lost to neighbours.
Only the root had reservations. So a loser went there for each further step, and so did every neighbour who wanted one of its objects. Those trips lost more runs, and the overflow queued for the token,
which serves three a second at that distance. The work never became local. A view change, or a move of the work, is the same cold start again.

## Options
Simulated, on ideal machines, with 200,000 objects, for 5 or 6 s; seed 1. [`variants.py`](../experiments/discovery/variants.py) writes the files. *Far* has 5% of picks among distant objects that nobody else wants,
and *taken* has them in other nodes' yards. *Kill* ends the view at 1.5 or 2 s. Each cell is the chains' p99 in the last second, in ms; then uses of the token; then how many were given up.

| Who reserves | Far | Taken | Kill, by node | Kill, by site |
|---|---|---|---|---|
| Nobody | never; 1,833; 1,746 | | 56; 2,296; 2,243 | |
| The lowest vertex that covers the request | 523; 105; 70 | | 57; 135; 91 | |
| The hub, and as high as the cell that took an object | 149; 0; 0 | 5,367; 0; 0 | | 338; 0; 0 |
| Each vertex that it passes anyway | 146; 0; 0 | 279; 0; 0 | | 586; 55; 6 |
| **And its site, from the second loss** | **149; 0; 0** | **248; 0; 0** | | **65; 0; 0** |

- **The lowest vertex that covers the request** cures the plain file, and was our plan. But one distant object makes a body the root's holder, though its rivals are its neighbours. Where the *request* is covered says nothing of where the *conflict* is.
- **Following the taker** does know where the conflict is, and was the worst with *taken*. One distant writer sent a body to the root for all its later steps, each of which then held up its neighbours for 36 ms.
  A reservation must never make a step longer than its objects do, until nothing else has helped.

## What else it took
| Change | Without it |
|---|---|
| Each retry after the second adds a second to a holder's head start over other holders | By age alone, the youngest of a backlog lose to each of the others in turn. After the kill by site, 214 took the token, and 176 were given up. With a fifth of a second, 24 took it |
| Below the root, distance does not lower the limits for *hot* | Each step asks again for all objects so far, so every object looked hot to its hub. Its ring parked everybody behind one turn that waited for a distant object. *Far* had a p50 of 101 ms, not 54 |
| A slow member's request gets no precedence | It kept bodies from reserving while it rested, in one trace for 5.3 s. In 30 seeds of `slow_minority.rs`, a quick node's longest wait was 10.7 s, against 6.9 with this (9.0 with the old rules) |
| The hub reserves from the first loss, not the second | *Far* had a p99 of 326 ms, not 146 |

## Tried and dropped
| | Why |
|---|---|
| The hub reserves from the first step | Fewer retries, but longer waits: *taken* had 423 ms in its fifth second, not 279 |
| The root too reserves from the first loss | `hot.toml`'s chasers gain a tenth. But under a very slow minority the longest wait of a quick node had a median of 6.8 s in 30 seeds, against 5.8 (5.5 with the old rules), and `chase.toml`'s declared stream lost 2 ms |
| Plain requests also wait at the vertices that they only pass | Their waits add up. A writer of two contested objects waited 899 ms, where its test allows 500 |
| A holder that must wait above gives up its reservations below | It loses again, and the token came back: 10 uses in *taken* |
| Going to the root from the fourth retry | After the kill by site, the backlog lasted a second longer |

## Why waits form no cycle
At one vertex a request waits only for a higher rank. Between vertices, a writer below may wait for a holder whose request is held above. The reverse cannot be: a vertex's reservations end with the turn of the last request
that *came by it*, so a request that is held below keeps nothing above. A holder's rank never falls, or a request left over from its last session could wait for its own reservations.
