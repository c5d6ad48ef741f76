# Slow is not down

**Decision.** The leader judges every node, itself too, against the median of all round trips. A node that lags gets no new role and does not count towards k, and a leader that lags hands over.
Each distant site has a hub of its own. The code is `views/leader/{detector,lag}.rs`, and the stories are in `crates/sim/tests/slow_{links,minority}.rs`.

**Partly superseded.** Role holders now [hand over much sooner](slow-holders.md), and their lag need not be steady. A slow member is no longer refused, and the hubs' throttle, of which the later sections tell, is gone: its requests [rest at the root](slow-members.md).

## The problem
[The audit](audit-runs.md#the-repeat) adds up to 300 ms to the links of a minority. With the leader among them, the healthy majority
stalled for up to 23 s, and a healthy node once answered `UNKNOWN`. Two fixes had failed, and each was a rule about the *leader*.

So this time we began by mapping the failure in the simulator: 3 to 60 nodes, 60 to 300 ms, half or all of the largest minority, role holders
first, with and without the leader, new in office or not. That is 160 runs, in each of which all nodes in turn write to 17 objects, 40 times a
second. It showed a second failure, which the audit had not: **with a healthy leader and slow hubs, waits reached 21 s.** At 150 ms a
hub never looks silent, so nothing ever replaced it.

## The cause
The leader sees everybody through its own links, and judged them by fixed times.
- When its links turn slow, *everybody* is silent for one round trip. It marked them all down, and assigned the roles as soon as a majority had
  answered again. A healthy hub whose answer was a millisecond behind lost its role.
- It measured no round trip to itself, so it looked like the one quick node, and took roles.
- Slowness alone ended no view, for fear of a machine that is merely busy.

## Options
| | Verdict |
|---|---|
| Hand over when even the nearest node is far, but not in the first 8 s of office | The first fix. Too late, and blind to a site whose uplink is slow, where the leader has near neighbours |
| Put off the view that takes the former leader's roles away | The second. Worse, and taken back |
| A lagging leader may not assign roles until it has handed over | Not built. Where all links are slow every leader lags, so it needs a way out, and behind that lie the same wrong judgements |
| **Judge everybody, the leader too, against the median** | A slow leader is then harmless, and its handing over is only a gain in speed |

The *usual delay* is the median, over all voters that are not down, of the last round trip or the present silence. A minority cannot move it.
- A node is down once it has been silent for the timeout **plus** the usual delay.
- A node *lags* if its round trip is over 100 ms longer than that. The leader lags if the usual delay itself is over 100 ms.
- A node that lags by even half that gets no new role, so that one near the limit does not gain and lose it in turn. A holder that has lagged for 0.8 s ends the view, and a leader hands over (after 2 s, at 600 nodes), to a node that is as far away as *most*.
- **A link is late by the same every time, and a busy node is not:** it answers several heartbeats at once. So lag counts only while the
  longest answer is within 1.5 times the shortest. That is what lets slowness end a view on a machine that may be saturated.
- Where every link is slow, each leader thinks that it is the one. A node that has given way does not again for 16 s, and a leader that
  lags ends no view for slowness. The leadership then moves a few times a minute, and the view stays.

## What our first version hid
It had no wait over 3.5 s in the map, and passed the audit. Then we ran the map for 30 s in place of 12, and looked at the slow nodes' own waits: up to 50 s, and up to 10 view changes.
- **An improving view raised k on the strength of slow members.** Hubs then took those for silent and complained, and k went down again. Now a node that lags does not count towards k.
- That ended the view changes, and *healthy* waits rose to 9 s, or 17 in longer runs. The view changes had been keeping the slow members out. A slow member needed 6 s to be served
  at all: each attempt to attach voided the one in flight, and its hub fenced it until the doubling of its timeout sufficed. Then its whole backlog came at once, and every first turn was revoked.

| Tried, on 9 nodes at 300 ms for 30 s | Longest healthy wait |
|---|---|
| Add the round trip that a hub has seen in past turns to a turn's deadline | 16.7 s. It sees none until a turn has survived |
| Also wait 1.2 s for the answer to an attachment | 12.6 s |
| **Also have the member time that answer, and tell the hub.** It adds that to every deadline, and the scheduler knows the member for a slow one from its first request | **2.2 s**, with no turn revoked |
| Also pace the slow member's backlog over 24 s | 2.6 s. Not kept |

## Measured
The longest wait of a healthy node, in seconds, in the simulator: the worst of the 20 runs in each cell.

| Added to links | With the leader: before | after | Without it: before | after |
|---|---|---|---|---|
| 60 ms | 2.2 | 1.5 | 1.9 | 1.2 |
| 150 ms | 7.7 | 1.8 | 21.0 | 1.7 |
| 225 ms | 18.3 | 3.1 | 5.0 | 3.1 |
| 300 ms | 19.0 | 8.3 | 2.2 | 4.9 |

Each run now has one view change at most. What is left at 300 ms is no stall, but a queue: the slow nodes' turns keep 11 of the 17 objects busy.
The old code looks better in one cell only because its slow nodes got no turns yet (see below).

A leader that turns slow by itself now costs no view at all. At 3 nodes and 225 ms, the longest wait went from 17 s to 64 ms.

Real processes, by the audit, on a 32-core Xeon virtual machine that was busy with other work. One run each, three at a time, of the first version.

| `harbor-audit local` | The majority commits after: before | after | Verdict after |
|---|---|---|---|
| `--nodes 9 --seed 8217` | 14.2 s | 3.2 s | All kept |
| `--nodes 24 --seed 8221` | 15.5 s | 2.0 s | All kept |
| `--nodes 60 --seed 7123` | 17.3 s | 2.1 s; 1.8 s | We cut the first run off at 88 s, before its verdict. The second had only the first eight episodes, the slow one among them: all kept |

With the later changes above, the same three runs kept every promise again, and the majority committed after 2.0, 2.0 and 1.8 s.

**A saturated machine** did not set it off. In three runs of 600 processes at 150,000 transactions a second, single answers of role holders were up to 331 ms late,
but none was steadily late for even 140 ms. With the machine also full of other work, at a third of the rate, none was for 400 ms. Those runs were of half a minute each.

## Many clients on slow members
[An audit](audit-runs.md#after-the-fourth-audit) with 800 clients slowed four of nine members, none with a role, by 310 ms a round trip. Commits fell from 7,000 a second to 50, and everybody waited for over 20 s.
We first blamed `WATCH` turns, but without them it was as bad. The simulator showed two causes.

- Slow members asked for more turns on contended objects than fit. Queues then moved so slowly that no object looked hot, so their next requests were not gathered, but joined at once. The queues never emptied, and the tour starved.
- With k = 2, no epoch was durable without a slow member, and each `WATCH` turn holds its keys for an epoch.

The longest wait in seconds, of any node, with one hub and with three. The real runs are of 25 s, four side by side on a busy 32-core Xeon virtual machine, and their clients give up at about 22 s.

| | Simulated, no `WATCH` | Real |
|---|---|---|
| Before | 49; 49 | 22; 22 |
| Only lower k | 47; 53 | 22; 22 |
| Only refuse a slow member's turn that has waited 4 s | 34; 31 | 22; 22 |
| That, and a *throttle* after a long wait: the root holds their requests | 9.5; 9.6 | |
| The root refuses them instead | 9.5; 7.9 | 18; 12 |
| And lower k | | 13; 12 |
| And refuse after 1 s in a queue, with a longer throttle | 6.3; 5.0 | 9.0; 8.2 |
| The same at the hubs, each going by its slow members' waits | 5.8; 8.4 | 7.4, 8.1; 11, 14 |
| **At the hubs, going by anyone's waits** | 6.0; 6.9 | 6.9, 7.3; 9.3, 9.6 |

We moved it to the hubs because only they can tell a slow link from a stall, which must refuse nobody: every round trip must have been over 100 ms for 0.8 s. A cap on the slow turns in each queue did no better, and we dropped it.
The price is paid by the slow members. While any turn at their hub waits over 0.4 s, nearly all their requests are refused, those for idle objects too.

At first only a turn could show that a link had recovered, and the throttle refused the turns. Behind three bodies of 1.5 s, a simulated member was still refused 10 s after its link was quick again.
Now the hub times the link at each request of a slow member.

## A minority that turns very slow at once
[The fifth audit](audit-runs.md#the-fifth-audit) slowed the largest minority of plain members by 120 to 800 ms a round trip, again and again. With the throttle in place, clients still waited over 20 s.
`crates/sim/tests/slow_minority.rs` has that fault and a like load, and fails in the same way. We printed every turn that was out for over 100 ms. That audit suspected the turns that get in a queue before
a hub calls their member slow. That was the first of three causes.

1. **Slow members were found out one after another.** Only a turn timed a link, and the verdict needed a second one 0.8 s later. Each member so held the tour up for a second or more, when it came by, while the others waited unsuspected.
   One that was fenced for its silence began again, and had its whole backlog served before the verdict.
2. **The throttle stopped only new requests.** A tour admits a little ahead of its objects, so a parked request had seldom been *in a queue* for the second that would have had it refused. Each was served until it was 4 s old, and a fencing restarted that clock.
3. **Some were never refused, or only late.** A transaction that had been retried was exempt. The others were refused only when their turn came, however long they had been parked.

Now a hub times every member that has waited 200 ms with no round trip to show, and counts the silence before a slow attachment. In a jam, a slow member's turn is refused if anybody waits for its objects.
And a slow member's transaction that is 4 s old, and has waited 0.4 s, is refused wherever it is. The refused turn runs empty, as a fenced member's does, so the order of the queues never changes.

The longest wait of a run, in seconds, in the simulator: 15 nodes, 600 clients and three episodes. The first seven rows are of 12 seeds of a draft of the story, and the rest of 60.

| | Median | Worst | Commits, thousands |
|---|--:|--:|--:|
| Before | 11.5 | 15.6 | 11 |
| Only refuse first tries that others wait for | 10.8 | 15.5 | 19 |
| Only refuse any turn that others wait for | 9.7 | 12.1 | 23 |
| Only time the waiting members | 10.0 | 11.3 | 12 |
| That, and no handoffs to a slow member from another | 10.3 | 11.6 | 12 |
| Time them, and refuse old transactions in a jam, retried or not | 8.6 | 9.3 | 13 |
| Both refusals, timing, and no handoffs | 8.1 | 9.1 | 26 |
| Before | 11.6 | 18.8 | 13 |
| Timing and both refusals, the old ones wherever they wait | 7.7 | 9.5 | 32 |
| **And count the silence before a slow attachment** | 6.7 | 9.8 | 38 |

The last row has the waits of slow nodes too. On those that were not slow the median fell from 10.8 s to 5.0, and the worst from 18.2 to 8.2. Runs over 12 s went from 27 of 60 to none, and on 9 nodes with one hub from 6 to none.
Slow members commit a sixth less than before while they are slow: 286 in a run, against 340.

**A wrong guess:** we saw a chain of handoffs between slow members keep an object for 3.2 s, granted before any rule could apply. Forbidding those changed nothing that we could measure, and we dropped it.
We did not build sending a turn to the back of its queue. All queues agree with one order, so that would be a new admission, and a refusal is one already: the client's.

Real processes, with the audit's own scripts, seeds and limits. Four runs side by side on a busy 32-core Xeon virtual machine; one run each, and the first column is the audit's.

| Nodes, clients, chasers, seed | Before | Our first version, which refused only at the turn | Now |
|---|--:|--:|--:|
| 9, 300, 8, 531994; one hub | 16.4 s | 10.4 s | 5.2 s |
| 15, 600, 8, 665075 | Over 20 s | 9.8 s | 6.8 s |
| The same, with no chasers | Over 20 s | 7.4 s | 6.3 s |
| The same, all at 600 ms | 14.8 s | 10.2 s | 5.3 s |
| Fresh seeds: 9 nodes, 675753; 15 nodes, 937119 | | | 5.1 s; 6.3 s |
| `--nodes 15 --clients 600 --chasers 8 --seed 557094`, five `crawl` episodes | 12.9 s (ours) | | 8.8 s |

A member that gets turns is never sent a stopwatch, so the main job pays one counter a turn.

**Distance is no fault.** [The sixth audit](audit-runs.md#the-sixth-audit) found that three healthy nodes 150 ms apart refused up to a sixth of their work, and had done since the first throttle. We had only thought of a hub in its
members' own rack, but a small cluster has one hub for all sites. A member is now slow only 100 ms beyond `widest_rtt_ms`. We did not learn each link's usual round trip instead: a link that is slow from the start would then never count.

What had been refused then waited instead, up to 15 s with no fault, since every turn kept its objects for 150 ms. So from 100 ms on, and now from 5, each site has its own hub however small the cluster.

| Sites 150 ms apart, a node in each; 32 clients and 2 chasers | One hub, refusing | One hub | **A hub in each site** |
|---|---|---|---|
| Five nodes that are not at fault | A fifth refused | Waits of up to 15.0 s | Up to 5.9 s |
| Seven nodes, with a minority struck again and again | | Up to 11.3 s | Up to **13.4 s**, over the audit's 12 |

The price is in the last row, of one run each: every node then holds a role, so nearly every fault pauses everybody. We would rather pay during faults than always. `cell_size` brings the one hub back.

## Still weak
- Between sites 150 ms apart, two faults in a row can cost a transaction over 12 s. And 256 clients on a few dozen keys overload such a cluster: it has waits of 19 s, and seldom refuses.
- The onset still costs everybody who shares keys some 5 s, and more if it also ends a view: a new hub knows nothing of its members' links.
- A holder that is slow by less than 100 ms a round trip, or erratically, keeps its role, and slows everybody.
- A slow member's turn keeps its objects from everybody for a round trip. Only hot objects are shielded from that.
