# Overload makes callers wait

**Decision.** Overload refuses nobody. A member opens 8,192 transactions at once, and the rest wait for a place. A blocking call blocks, a future stays pending, and a
socket is not read. On the majority's side only a *deadline* that the caller set turns a transaction away. That one rule replaced the six that raised `Overloaded`.

The code is `crates/core/src/admission/` and `crates/harbor/src/runtime/capacity.rs`. The stories are in `crates/sim/tests/overload.rs`.

## The problem
The fifth promise is about every transaction that is *submitted*. We had written "accepted", and refused work even after accepting it: at a full member, at a member whose
queue kept growing, at a member with too many bytes in flight, at an overloaded object, and by three rules for members on slow links. Our checks excused each of those,
always. A hub planted to refuse half of all requests passed 1,000 seeds of 1,000, and unchanged Harbor refused 11% of the work in the random runs' calm phase.

## Who waits, and where
| Queue | Bounded by | Keeps a backlog apart by |
|---|---|---|
| The caller | Its own threads or futures. `submit`, which leaves only a callback, blocks from 65,536 on | Each caller waits by itself |
| The member's admission | The callers | A queue for each backlogged object |
| The hub's admission queue | The members' places | Members take turns; a queue for each backlogged object |
| The directory | Eight windows for each hub | Parked requests leave the window |

**How many places may one object have?** A fixed share of an eighth lets eight backlogs fill the node. One budget for all contended work makes unrelated hot spots wait for each other.
We took the rule by which switches share a buffer: a quarter of what is *free*. One backlog then gets a fifth of the places, n of them get 1 / (4 + n) each, and some are always left.
At a hub it is now [a sixteenth, with no floor](convoys.md).
We did not build the first two. What a body discovers is [counted too](stability.md).
A transaction waits for one object's share at most, and is not charged to the shares of its other objects. When it was, two backlogs that read the same object shut out all its other readers.

## Deadlines
A transaction that still waits for objects at its deadline is given up. The time that its body runs is added, or a long body would miss it for losing its first turn.

- *Only until the body has begun* was our first rule. But a body that discovers objects begins at once, and may then wait for as long as its link is slow.
- *Only in the member's own queue* needs no care for requests that are out. But a deadline must also hold behind somebody's long body.
- A request whose transaction has been given up keeps its place until the hub has replied. Otherwise dead requests would pile up at the root without bound.

**First come, first served commits nothing under lasting overload.** The head of the queue is always about to miss its deadline, and misses it on the way. So a transaction with under a quarter of its
time left goes only when nobody else waits, the youngest first. Last in, first out throughout would starve those with no deadline. A threshold of a half would cost a 6 s stall its oldest transactions,
which could all have met a deadline of 10 s.

An object that can do 1,000 a second, offered 3,000 for 30 s from 6 of 60 simulated nodes, beside 3,000 a second on other objects. Three seeds:

| | Commits on that object | The others: refused | Their p99, ms |
|---|--:|--:|--:|
| Refusing (07b6fc3) | 29,941 to 29,969 | 0, 14 and 0 | 19.2 |
| Waiting, with a deadline of 10 s | 37,864 to 37,928, in 40 s | None | 19.2 |

The object is 95% busy or more either way. What is new is that its callers learn of the overload after 10 s, and not at once.

## Overload collapsed, the first time
Our first version bounded only each member. On 600 real processes (a noisy 32-core EPYC), `overload.toml` then collapsed in two runs of three: of what was due in the last ten seconds, under
2,000 a second committed. We infer that parked requests, which leave their hub's window, piled up at the root until all had missed their deadlines; the largest node had up to 554 MB. The refusals had been bounding that.
A hundred simulated nodes on slow machines did not show it, since their root was idle.

So a hub has at most four windows (now eight) of requests in the directory, parked or not, and one object has its share of those by the same rule as at a member. On 24 machines of 4 EPYC cores, the surge of 400,000 a second
then commits a steady 215,000 to 245,000 once deadlines bite. We did not run the first version on those machines.

**Waiting has a price after the surge.** Ten seconds' backlog must be worked off, so p99 was still 2.9 s ten seconds later. The code that refused was back to normal in one. A caller who prefers that sets a short deadline.

## Members on slow links
**[One rule at the root](slow-members.md) has since replaced what follows.**

A turn on such a member keeps its objects for a round trip, so in a jam its hub [used to refuse it](slow-nodes.md). Now the request goes back to the admission queue, and the member never hears of it.
The question was how to keep it from starving. The longest wait on a *quick* node, in seconds, median and worst of 24 seeds of `slow_minority.rs`:

| In a jam | 9 nodes | 15 nodes |
|---|--:|--:|
| Refusing (60 seeds, from that entry) | | 5.0; 8.2 |
| Each slow member has one turn every 2 s that does not give way | 10.9; 22.3 | 23.6; 39.2 |
| One such turn for the whole cell | 4.8; 8.4 | 11.2; 20.6 |
| Every turn gives way, so some may starve | 3.8; 5.0 | 5.5; 9.1 |
| Every turn gives way, unless its transaction is 20 s old | 3.8; 6.6 | 5.7; 8.2 |

In the last row every client had a deadline of 9 s, so none grew that old; in the three before, those of slow nodes had one of 4 s that ended when the body began.
That hid a fault. With no deadlines and a link that stays slow they *all* grow old, and jam the others together: quick nodes waited 21.9 s (`slow_links.rs`, cells of three).
**So only one old transaction keeps its turn every 2 s, and only if it is as old as any that gave way since the last.** The longest wait there is now 2.0 s, and every slow member is still served.
The price is paid by a slow member's clients that set no deadline: they wait for as long as the link is slow and the lines are long.

## When does a failure stop?
A node that had been cut off for 8 s used to refuse at once, until it heard from the cluster again. So it refused what was submitted just *after* the partition healed, which the promise forbids: 13 of 2,000 seeds
showed it. Now each transaction is held for its own 8 s. A client of a cut-off node so waits 8 s for each refusal, unless it sets a deadline. `/ready` still says at once that the node does not serve.

## How we know
Random runs send a wave of traffic at the very moment when the last fault ends, and all of it must commit within the bound on retries. A missed deadline is accepted only if the caller set one and it has passed.
Nodes that were drawn with a very short time to give up get the default from that moment on, since no recovery could outlast it. The planted refusal of half the requests is now caught (`planted.rs`).
