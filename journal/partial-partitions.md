# Partial partitions: ask before assigning roles

**Decision.** Before it assigns roles on complaints, or merely to improve a view, the leader takes a *probe*: a sample of the members call each other. If any link is dead, roles go only to
nodes that reach everybody. The code is `crates/core/src/views/leader/connectivity.rs`, and the stories are in `crates/sim/tests/partial_partitions.rs`.

## The problem
[One of our audits](audit-runs.md#the-third-reader) cut two halves from each other, but not from the leader. The leader sees only its own links, so it guessed: the
same roles again, then without the most blamed node, then in its own site, at last all on itself. Each wrong guess took up to 2.8 s to fail. And after a calm spell it spread the roles
again, across the same cut. Each of those views also told a cut-off node that it was in touch, so that it held its clients for longer than we promise.

## Options
| | Verdict |
|---|---|
| Guess faster | The 2.8 s is what lets a link queue behind a backlog. And an improving view would still be a guess |
| Route all data round dead links, for good | [Reroutes](stalled-links.md) keep a tenth of a second of packets, and only between role holders. Built only for the leader's own links, as [routes](#routes) |
| Everybody tests every link, all the time | 180,000 connections at 600 nodes |
| Rehearse the drafted view, and draft again without what failed | With two halves, it tries the far side's nodes one by one. Not built |
| Measure, and then solve for the largest set that can work together | Each member must then be matched to a hub that it reaches, and most members were never measured. Not built |
| **Measure a sample, and give roles only to nodes with no dead link** | Any layout of them works, so placement needs no change. Both ends of a dead link lose their roles, where one would do |

## The rules
- A probe takes the role holders and 32 to 63 others, evenly spread: everybody, in a cluster of under 64. If all reply, it is over in a few round trips.
- **A link is dead only if both ends say so.** A node that was merely busy is missed by others, but misses nobody. The wait for replies grows if any node has lately been slow.
- It begins only once every holder is known to be alive. A killed hub draws complaints too, and its replacement must not wait.
- One node that reaches only the leader would leave nobody else fit. So a few nodes that miss over two thirds of the sample are *given up*: they are cut off, and say so.
- While links are dead, the probe is repeated every 4 s. So a view improves when the network has, and not before.
- One that finds a member parted from its hub ends the view. While a recovery waits for absentees, a probe also [names the best leader](simulator-bugs.md#bug-21-leaders-that-kept-giving-way).
- The old guessing remains, shortened, for faults that calls do not show, such as a link that passes small packets only (`fallback.rs`). Between a member and its hub, such a link gets [a detour](#detours).
- Its last step puts every role on the leader. If that fails twice with k = 1, or the leader is itself sick, [the leader gives way](bugs/214-sick-leader-keeps-every-role.md) to a node drawn at random. A hub that its members miss [tests its own links](bugs/215-sick-hub-ends-no-view.md).

## Routes
All that rests on a leader that reaches everybody, and [there may be none](bugs/135-no-leader-reaches-everybody.md). But two nodes that each reach a majority have a neighbour in common. From format 28 on:
- A node that has been out of step with the leader for a second or two pings four members in each timeout. One that hears the leader tells it so.
- The leader first looks for a better one, since a link costs less than a route. If there is none, or it got the lead that way itself, or got it back, it opens a route through that follower.
- Every packet between the two then goes that way, probes included. So the rules above hold as they are, except that the relayed member gets no role.
- To the parts, a route is a link that may lose packets. They keep their numbers, and data is within the credits of each hop as well as its own.
- A route closes when it brings nothing for 1.6 s, when the node between is down, or is not admitted and the majority can do without it, or when a test shows that the link is back.
- A node on a route cannot relay. If it is pinged, the leader has all its followers [call the missing](bugs/170-route-found-late-in-a-large-cluster.md).
- The coordinator of a cold start opens routes in the same way. While it waits, it asks those whom it hears to tell it of others.

Routes between any two nodes would keep the roles spread. We did not build them: each pair would have to find its own way, and one loss between role holders ends a view.

## Detours
A link may pass calls, and lose [large packets](bugs/169-link-loses-large-packets.md) or [many of any size](bugs/190-link-loses-many-packets.md). Only a member that waits for its hub can see that. From format 28 on:
- Its link *stalls* when a probe has been out for 1.2 s, and no large values are moving. It then tests one of eight other nodes every 0.4 s, and pings the hub on the control lane.
- It takes a *detour* if a test has come back, the hub has answered a ping, and its session or its connection is lost anyway. So a slow link finishes its transfer, and a dead one is left to the leader.
- A line may [only be narrow](bugs/218-detours-on-a-narrow-line.md). It does not stall while [its bytes move](link-progress.md).
- Only the data lane goes that way. The hub answers by the way that the member's newest packet came.
- A detour ends if its first hop breaks, if a probe has been out for 3.6 s, if the member gets another hub, or once it has lasted a minute and the member is idle.
- After three stalls in a row that together last a lease, the member refuses what has waited that long. But for two leases, [a way not yet tried](bugs/220-several-bad-ways.md) gets its chance first. While the stalls go on, it then takes a way that has failed only once a minute.
- Such a streak is over once all that it held up has been answered, and nothing refused.

## Measured
The simulator: 3 to 150 nodes, nine shapes of cut, 4 to 12 seeds each, reroutes on in half. All nodes write in turn for 30 s. The table has the worst run on 9 to 60 nodes: the
views, and the longest wait for *any* answer. A wait of 8.1 s is the promised refusal, by a node that stays cut off.

| Cut | Views: before | after | Longest wait, s: before | after |
|---|--:|--:|--:|--:|
| Two halves, with the leader between | 9 | 1 | 15.7 | 3.3 |
| Two groups of any size, the same | 9 | 1 | 15.8 | 8.1 |
| Two groups, with another node between | 10 | 2 | 8.5 | 8.1 |
| Three groups, with the leader between | 10 | 1 | 15.7 | 3.3 |
| One link between role holders | 3 | 2 | 10.9 | 3.3 |
| A holder that reaches only the leader | 3 | 2 | 13.0 | 8.1 |
| No holder hears any plain member | 9 | 1 | 10.3 | 8.1 |
| As many random links as nodes | 9 | 2 | 13.0 | 8.1 |

With two halves, nobody committed for 18 s of the 30, and now for 3.3.

The audit now has three such episodes, made by `harbor cluster fault isolate A --from B`. We ran them on real processes, before and after: six clusters of 5 to 60 nodes
at once, on a 32-core Xeon virtual machine that was busy with other work. Before, three of the six broke the audit's 12 s, with waits of 12.3 to 14.4 s. After, all kept every
promise: no wait was over 8.1 s, and a node that reached everybody committed within 3.2 s.

**At full size,** on that machine: 600 processes ran the main job at half its rate on a million objects, and two of the three sites lost each other for 12 s. One view put all roles in
the third site, and one more spread them again. Nothing was refused, the longest wait was 4.2 s, and p99 was back at 90 ms while the cut still lasted. That is a single run.

## What our first version hid
It had those figures. Then we added a second fault, a restart of a role holder or of the leader within 6 s of the cut, and waits reached 24 s.
- **It gave up nodes that recovery needed.** A restarted node is up but has not caught up, and the leader cannot know that. Now half the margin over a majority is kept back.
- **A view made for a death takes no probe,** so it may never open. It still welcomes a cut-off node, which the next view then gave up: 8 s more. Now a view that never
  opened is followed by one that gives up nobody. The improving view after that may.
- **A new leader knew nothing of the cut.** Such views now bear the reason `DeadLinks`, and whoever inherits one takes a probe before assigning roles.

With a holder's restart, the longest wait is now 8.6 s. With the leader's it is 11.2 s, where the leader was the only node between the halves and the cluster had to start cold.

**A long probe was thrown away.** A second reader saw that the leader renewed an old survey in the very step in which its probe ended, which made that stale. With a role holder
that had paused twice, the one pause of two halves took up to 7.5 s in the simulator, close to where the majority would give up. It now takes 5.5 s.

## Still weak
- **The one pause is 3.3 s,** of which 2.8 go to noticing, unless reroutes carry the link until TCP breaks it. A probe at the first doubt could save about a second,
  but would open thousands of connections whenever data queues. Not built.
- If only the leader reaches everybody, it holds every role and all the data. That serves, but at one hub's speed, and a large cluster's data may not fit.
- A member that has lost only the leader [gets another](bugs/125-member-cut-from-the-leader.md) if some node reaches more than that leader does. If none does, it gets a [route](#routes).
- A plain member that cannot reach its hub asks for a probe only once a transaction of its own waits, or it cannot attach.
- If the only node between two halves restarts, there is no majority until a coordinator opens routes or starts cold, and the latter needs [the coordinator to reach everybody](views.md#limits), if only by routes.
