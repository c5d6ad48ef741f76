# Local conflicts

**Decision.** A body that discovers its objects and loses a run gets reservations **at its hub**. After a second loss it gets them at every vertex that its request passes,
and goes to its site's vertex for them. Only from the fifth retry does it go to a distant root just to reserve. Among holders, more retries rank higher. The token, and so
[the bound on retries](discovery.md#at-most-8-retries), is as it was.

## The problem
In `far-yards.toml` each node follows chains through its own objects, with 36 ms between sites. Every object starts at its home, so at first every step is a wide trip, and runs are lost to neighbours.
Only the root had reservations. So a loser went there for each further step, and so did every neighbour who wanted one of its objects. Those trips lost more runs, and the overflow queued for the token,
which serves three a second at that distance. The work never became local. A view change, or a move of the work, is the same cold start again.

## Where it stands
The chains' worst p99 of any second from the third on, in ms. Nothing was given up. *Simulated* is the whole file on ideal machines, with 200,000 objects, for 5 or 6 s.
*Real* is the whole file too: 90 processes on a quiet 32-core EPYC virtual machine, three verified runs of 6 s ([data](../results/readers-and-local-work.csv)).

| | Declared, at hand | By node | By rack | By site | *Far* | *Far*, declared | *Taken* | *Taken*, declared |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Simulated | 57 | 57 | 60 | 65 | 151 to 155 | 114 | 244 to 258 | 116 |
| Real | 68, 73, 67 | 67, 67, 69 | 73, 73, 72 | 86, 83, 84 | 150, 154, 151 | | | |

We aimed at 1.5 times the first column. Before, the plain file gave up 6,846 chains in 6 simulated seconds. The next table's real figures are of 18 processes on a busy machine.

| p99 in each second, from that of the event | Simulated | Real |
|---|---|---|
| The root is killed, by node | 833, 67, 57 | |
| The same, by site | 1,007, 231, 66 | 842, 90, 69 |
| A site's work moves to another | 490, 55, 60 | 516, 76, 75 |

Bodies that meet head-on are quicker than at 07b6fc3. p99 in ms, of the chasers and then of those who declare the same objects:

| | 07b6fc3 | Now |
|---|---|---|
| `chase.toml`, simulated, four seeds | 102 to 107; 19 to 20 | 93 to 99; 18 to 19 |
| Real, in turn | 133, 124, 126; 31, 27, 26 | 101, 100, 103; 22, 22, 23 |
| `hot.toml`, simulated with 100,000 objects, eight seeds | 118 to 130; 62 to 76 | 87 to 107; 52 to 61 |
| Real, in turn | 3,065, 5,448, 696; 2,090, 2,820, 304 | 626, 593, **1,034**; 340, 302, **438** |

A real p99 of `hot.toml` is that of its worst storm, and the old code won one pair of three. We had once found these chasers 4% slower than just before this change. That was from three seeds, and seeds differ by a fifth.

The 1,000 buyers of [the first free seat](discovery.md#reading-ahead) take 0.24 to 0.95 s on one node and 0.45 to 3.4 s on three, against 0.14 to 0.28 s if they declare (three runs, on that busy machine).

### What is missed
- **With 5% of picks far away, the p99 is 2.2 times that at hand on real processes, and 2.7 simulated. No design can reach 1.5.** A commit takes 48 ms on average, and an object in another site 36 more to fetch.
  One chain in six wants such an object, so even if it declared it the simulated p99 would be about 1.6 times. One in 75 finds two, one after the other, which makes 2.1 times the floor. The rest is lost runs.
- **Chains that have no far pick, among those that do, are at the limit.** Their usual second's p99 is 92 ms on real processes, which is 1.4 times, and their worst 106, 95 and 98. Simulated it is 78 to 95, or up to 1.7 times.
  Discovery is not the cause: declared transactions on the same objects have 81 to 91, and simulated they have 77 to 86 even if everybody declares. A request joins all its wait queues at once, and so holds its near objects while a far one travels.
  Fetching the far object first would spare the neighbours, but leaves the body's reads open for the whole trip, and it loses too many runs already. We did not build that.
- **Bodies that discover objects which are half busy** still drain a backlog slowly, or not at all. Of 40 fresh draws of `--stability`, 2 fail, where 3 did. Of nine that were known to be hard, 27 and 79 are cured,
  159 and 185 are somewhat better, and 4, 101, 140, 160 and 172 are worse: 160 has 2.2 s after its stall, not 0.8, and 140 now fails.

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

## Exploring on a snapshot
We hoped that it would let reservations go. In [the patch](../experiments/discovery/explore-on-snapshots.patch), a first run takes each object that is not cached from a [snapshot](snapshots.md), claims nothing, and asks for one turn at its end.

| p50 / p99; for `far-yards`, the p99 of the last second | By node | By site | *Far* | `chase.toml` | `hot.toml`'s chasers |
|---|--:|--:|--:|--:|--:|
| On snapshots | 261 | 394 | 420 | 57 / 139 | 38 / 109 |
| **In turns** | 57 | 65 | 149 | 31 / 110 | 24 / 96 |

A snapshot waits for an epoch, so each step takes longer than a turn on an object nearby, and more runs are lost. These bodies' next keys depend on the values, so a lost run explores again. Reservations were needed
more, not less. Homes keep no old versions, so we did not try one snapshot for a whole run.

## Why waits form no cycle
At one vertex a request waits only for a higher rank. Between vertices, a writer below may wait for a holder whose request is held above. The reverse cannot be: a vertex's reservations end with the turn of the last request
that *came by it*, so a request that is held below keeps nothing above. A holder's rank never falls, or a request left over from its last session could wait for its own reservations.
