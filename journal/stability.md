# Stability and isolation

**Decision.** Stability is a property that the simulator checks on drawn workloads: [`harbor sim --stability`](../docs/workloads.md#stability). It and the stories of
`crates/sim/tests/isolation.rs` found the six holes below. **The property does not hold yet:** 23 of 300 fresh draws break it, and 7 of those collapse. [Their causes](#why-draws-fail) are known, and [one is mended](#with-extensions). None had a wrong answer.
On 53dc0c7, of seeds 30000 to 30299, 20 of the 287 that finished in our time broke it, and 4 gave transactions up.

Figures are from the simulator, on ideal machines, unless they say otherwise. The code is `crates/sim/src/stability/`.

## The check
A draw is feasible by its own arithmetic, in `busy.rs`: a write keeps its object for its body and one round trip in a rack. That is the best order's cost, so it is hard on Harbor on purpose.
It looks at one object at a time, and so lets through some draws that perhaps no order could serve: long bodies that each take several of a few dozen objects.

| Choice | Why |
|---|---|
| The undisturbed p99 is that of the run's own first 2 s | A twin run would double the cost, and would excuse a workload that falls behind by itself. The price is noise: a stream of 3 a second has no p99 to speak of |
| Those 2 s end a second before the disturbance | At first they ended at it. Whoever it caught then raised the figure, in one draw to 726 ms, where it had 172 afterwards. So nearly any recovery passed |
| Only the disturbance's own stall is excused | The view that takes a paused node back, 4 s later, stalls bystanders too. We count it |
| Most draws have under 3,000 transactions a second, and epochs of 4 ms | 300 draws take 22 minutes of one core. So they test contention, and hardly a lack of processors |

## What it found
| Hole | Before | The rule now | After |
|---|---|---|---|
| Up to eight nodes had one hub, even with sites 80 ms apart. Each turn kept its objects for that round trip | Draws 45, 107 and 121, under a tenth busy, gave up 9,000 to 42,000 transactions | A hub in each site from 5 ms on, not 100 | None given up; p99 about 420 ms |
| Only declared objects counted in a share, so undeclared bodies on one key filled a member | Its bystanders: 5.7 s | A body that discovers a backlog *steps back*. It gives up its run and its place, and waits for the share. That costs one retry | 21 ms |
| The ring waited at a cell for as long as turns ended there, and then 60 ms. A lower vertex cannot know of a backlog that the root has admitted | Another hot object: 72 ms, for 31 alone | It waits 20 ms in all, and [more when much is under way](ring.md) | 36 to 49 ms, at a flat 20 |
| A slow member's resting requests used up their object's share at the hub | Its neighbours: 3.2 s | Slow members have shares apart | 0.34 s |
| Turns that were let in before a link was known for slow were all granted, and the hot object was then cached there | `limp`, scaled down: 491 to 669 ms | Those turns give way, and a slow member caches no hot object | 339 to 495 ms |
| The throttle let jams through: see below | | | |

A step back drops the run, since a suspended body has a stack, and only places bound those. The price of a hub in each site is that nearly every node of a small cluster holds a role, so nearly every fault pauses all.

## The crawl
The throttle has since given way to [rests and visits](slow-members.md).
[The audit's crawl](audit-runs.md#after-the-ring) failed its 12 s in 3 runs of 13. That entry names two holes in the throttle. We printed every slow member's turn, and found a third.
In a jam a turn gave way only if somebody was queued behind it. But the ring parks whoever wants a slow member's object, where the hub cannot see them. So 197 of the 354 slow turns in one run ended in a jam and were not hot, and some lasted 3 s.
Now each gives way, but for the period's one exception.

The longest wait of each run, in seconds, on real processes in the development profile. The machine was a 32-core EPYC at a load of 44 to 76. Between the last two columns, the ring and the audit changed too.

| Parked time is a sign of a jam | Slow after 0.2 s | Every turn gives way | On 5551e47 | On 62d8c07 or later |
|---|---|---|---|---|
| | | | 8.5 | |
| Yes | Yes | | 10.8, 10.4, 7.4 | |
| | **Yes** | **Yes** | 7.3, 8.9 | 7.9, 11.8, 9.8 |
| Yes | Yes | Yes | 4.8, 7.3, 7.2, 7.8 | 10.7, 8.9, 11.0, 7.8, 8.6 |

We kept the bold row. With the first rule too, any backlog in a cell throttles its slow members, and `slow_minority.rs` fails: they commit 29 times, where it asks for over 50.
In a simulated crowd with eight chasers, the third rule alone took the worst of 12 seeds from 9.0 s to 6.7, and cost the slow members nothing.
**That does not show the crawl to be mended.** No run failed, but five are too few, and one had 0.2 s to spare.

## Why draws fail
We looked at the failures of seeds 0 to 299 and 10000 to 10299, stream by stream. They have four causes.

| Cause | Seeds | What happens |
|---|---|---|
| Undeclared bodies on a half-busy object | 4, 101, 160, 185, 200, 212 | Reservations pass from one body to the next only by way of their vertex. That costs as much as one more fetch, which the draw's arithmetic leaves out. For a body that fetches one object it doubles the turn, so half busy is full |
| Wide transactions with long bodies, on a few dozen objects | 146, 172, 225, 10224 | Nearly any two conflict. Some of these perhaps no order could serve |
| One hub for sites under 5 ms apart | 10113, 10140, 10257 | Each turn keeps its objects for a round trip between sites. After a view change the hub may be in another site than the work |
| The view that takes a node back | 0, 3, 8, 11, 102, 166 | In a small cluster the node is needed, as a hub or a standby. Any view change stalls all for about eight round trips, and bystanders may take only three more than usual |

Two rules came of that. They cure some draws, but do not lower the count on fresh ones: see [below](#the-worst-ten-of-300).

### Long bodies in layers
A batch was sorted by member, which is a random order to the objects, so its turns formed one long chain. Now long bodies are put in layers, in each of which no two conflict (`scheduler/layers.rs`).
After their cold starts, draw 10131 has a p99 of 549 ms, for 1,446, and 157 has 524, for 1,244. Bodies known to take under 1 ms keep their order, which spares the root the work. On `shift-peak` layers for all made no difference in three seeds.

### A body with reservations does not park
A body that had lost one run held reservations at its hub, and then waited for a lap at the root. Its neighbours waited for it, and lost runs too. Draw 88 stayed at 2,013 ms after its stall, and now has 390. `chase.toml`'s chasers have 93 to 97 ms, for 110.

It still parks for an object that is written often. Without that exception draw 212 had 935 ms, not 2,341, but pipelined pushes onto one list lost a third of their rate on real processes.
`hot.toml` is a tenth worse than before these changes: its declared stream has 54 to 60 ms, for 50 to 52, and its chasers 103 to 109, for 87 to 98. We have not found which change costs that.

## The worst ten of 300
Seeds 20000 to 20299, which we had not seen ([all](../results/stability.csv)). The code from before those two rules fails 20 of them, and 5 collapse. Between the two, [the ring changed](ring-on-real-machines.md) in other ways too. On average the p99 afterwards is the same: 11 draws are better by a fifth, and 16 worse.
Only the new code fails 20134, 20137, 20147, 20249 and 20277, and only the old 20227 and 20247. 20137 and 20249 showed that [the limit for a long queue](ring.md#lukewarm-objects-between-distant-sites) had risen too far at 10 ms.
They pass since it was put back there; we ran only six of the 300 again. p99 in ms.

| Seed | Nodes | Sites apart, ms | Disturbance | Busy | Before | After | What it has |
|--:|--:|--:|---|--:|--:|--:|---|
| 20141 | 7 | 4 | View change | 0.40 | 2,646 | 14,763 given up | One hub; 32 objects, of which each transaction reads about six |
| 20004 | 51 | 30 | View change | 0.49 | 2,538 | 273 given up | Undeclared and declared writers on the same 100 objects |
| 20057 | 4 | 10 | Overload | 0.30 | 453 | 4,970 | Bodies of 5 and 20 ms, on several of 26 objects each |
| 20228 | 16 | 4 | Overload | 0.50 | 913 | 4,376 | Undeclared bodies under Zipf 1.2 |
| 20112 | 6 | 30 | View change | 0.50 | 672 | 3,703 | Undeclared and declared writers on the same 20 objects |
| 20277 | 7 | 30 | Overload | 0.15 | 2,359 | 2,445; one stream 3,472 | Bursts of undeclared bodies, on heat that moves between racks |
| 20147 | 49 | 80 | Stall | 0.43 | 1,045 | 1,076; one stream 4,271 | Bursts of undeclared bodies, on what wide transactions read |
| 20163 | 56 | 2 | Stall | 0.50 | 125 | 1,681 | Undeclared bodies that all begin at one object |
| 20193 | 41 | 4 | Overload | 0.50 | 190 | 935 | Undeclared bodies under Zipf 0.9 |
| 20124 | 3 | | Stall | 0.40 | 56 | 255 | Bursts of undeclared bodies that all begin at one object |

Of the other thirteen, six recover too slowly, and in seven the bystanders meet a later view change.

## With extensions
[Extensions](extensions.md) end the first cause, for bodies whose other objects nobody wants. We ran the worst of the rest with no disturbance too, and some for 40 s.

| Draw | With no disturbance | So it is |
|---|---|---|
| 20163, 20193, 20228, 20297 | | A backlog of undeclared bodies that kept itself up. With extensions their p99 afterwards is 60 to 213 ms, for 1,000 to 4,600 |
| 20057 | It holds its load for 40 s, with a p99 that wanders from 0.1 to 1 s | **A backlog that keeps itself up.** The deeper the queues, the longer a turn holds some objects while it waits for the rest. After the surge the busiest stream commits 183 a second of 331, and in order of arrival 92. At nine tenths of the load it drains in 8 s |
| 20004, 20112 | Seconds behind from the start | Overload. Undeclared bodies that meet head-on go one after another, and the draw's arithmetic leaves that out |
| 20141 | The same. With a hub in each site it has 41 ms | Overload of one hub for three sites |
| 20124 | 45 ms if the node that submits is the hub, and 140 if not | No backlog. The stall moved the hub, and nothing moves it back |
| 20232 | | Slow: it drains in some 15 s |

**The count of failures hardly moves.** Of seeds 20000 to 20299, 24 failed on `055d650`, and 23 with extensions; other fixes came between the two. Many are near a limit, and come and go with any change.
20163, 20228, 20297, 20134 and 20017 pass now. 20193 still fails, but with 213 ms for 1,089. 20220 and 20227 newly miss their limit by a little.
20202 collapsed at first: its undeclared bodies walk over 81 objects, and had 3.3 s, for 2.5 with no extensions. Since [hubs keep a score](extensions.md#options) they have 2.6, and it passes.
20204 collapsed too, until readers were left out. We did not run the 300 again after either change.
Of 50 fresh draws with undeclared writers on up to 30 nodes, from seed 40000 on, 3 fail with extensions and 3 without.

## With bundles
[Bundles](bundles.md) end the backlog of long bodies that kept itself up. The fresh seeds, written down before the work, were 163000 to 163299. No limit was changed, and no rule was tuned on them.
On 590cc3e9, 30 of them fail, and 13 of those collapse. **With bundles 28 fail, and 12 collapse:** the same, but for 163064 and 163143.
163110, 163195 and 163022 are better, and still fail: 3,622 ms for 8,323, 851 for 2,115, and 1,095 for 1,405. 163133 is worse, with 548 for 236. So most failures have other causes, which we did not trace in these draws.

The main job is as it was. With 600 nodes and 500,000 objects, for 2 s on one seed, `shift-change.toml` and `shift-peak.toml` each gave the same report before and after, to the last digit.

## What one object can take
Empty bodies from all nodes, in three sites 4 ms apart, on quiet [modelled machines](machines.md). p99 in ms, of one run of 2 s, which flatters whoever falls behind.

| Writes a second | 2,000 | 4,000 | 8,000 | 16,000 | 32,000 |
|---|--:|--:|--:|--:|--:|
| 150 nodes | | 58 | 82 | 122 | 83 |
| 600 nodes | 100 | 133 | 274 | 180 | 477 |

So on 600 nodes it is **2,000 a second within 100 ms, and 16,000 within 300.** More is possible at all because a longer lap serves more writes at each member.

## Tried, and dropped
| | |
|---|---|
| A hub in each site from 2 ms on | It cures 10113 and 10140. But every node then holds a role, so each fault would pause all, and bring a later view. Clusters that never set `widest_rtt_ms` would get it too |
| Admitting a request only when none of its queues is full | With estimates of bodies that spread from object to object, it cures 146 and 225. Where long and short bodies mix it is worse: 10224 collapses even with a hub in each site |
| Room for 16 bodies in a queue, however long | 225 has 439 ms, for 1,651. But they hold their other objects 16 times as long |
| The ring waits four times as long, for backlogs too | It cures 146. Unrelated hot spots would wait as long |
| Precedence only for declared writers | A fifth better on six hard draws, and 2% on 83. It cured one, and one more collapsed |
| Reserving at the root from the first loss; asking only for the first object after a loss; never parking a body with reservations | Each helps some draws, and hurts as many |
| A flat 20 ms for the ring's wait | As good on modelled slow and noisy machines, in three seeds each. But real ones make whole laps late even at 60 |
| A slow member rests before its first visit, too | One visit fewer at the onset. But after a mere stall, a client with no further request would wait for up to 3 s |
| One long round trip makes a turn give way | The same longest wait |
| One slow member of a cell in each visit; a longer period for the throttle | No better in the simulated crowd |
| Two queued writers make an object hot while few turns are under way | The worst of 24 seeds of `slow_minority.rs` was 8.0 s, against 8.1 |

## Still missed
- **Undeclared bodies that meet head-on.** See [above](#with-extensions).
- **The view that takes a node back.** Putting it off would only move the stall out of the check's sight.
- **One hub for sites under 5 ms apart,** in clusters of up to eight nodes.
- **A burst on many objects** fills its own member, whose other callers wait in line. So do 32 long bodies at once, and 65,536 callbacks.

## An earlier 300
Seeds 10000 to 10299, which we had not seen. 22 of them failed. They ran before conflicts among neighbours were settled at their hub. p99 in ms.

| Seed | Nodes | Sites apart, ms | Disturbance | Busy | Before | After | What it has |
|--:|--:|--:|---|--:|--:|--:|---|
| 10224 | 3 | 4 | Overload | 0.15 | 2,614 | 30,150 given up | One hub for three sites, and 20 objects for all |
| 10113 | 8 | 4 | Stall | 0.50 | 2,476 | 8,255; 1,419 given up | One hub for two sites, and 36 objects for wide transactions |
| 10211 | 130 | 80 | Cold start | 0.25 | 1,853 | 8,579 | Bursts of undeclared bodies from one node |
| 10095 | 10 | 10 | Cold start | 0.36 | 2,301 | 8,314 | The same |
| 10161 | 15 | 10 | View change | 0.25 | 2,436 | 4,132 | The same, from four nodes |
| 10132 | 3 | 30 | Stall | 0.50 | 208 | 1,506 | Undeclared bodies; bursts of 20 ms bodies |
| 10257 | 3 | 4 | Stall | 0.50 | 81 | 258 | One hub; undeclared bodies |
| 10107 | 141 | 4 | Stall | 0.50 | 29 | 93 | Undeclared bodies under Zipf 0.9 |
| 10180 | 3 | 80 | Stall | 0.40 | 710 | 934 | Bystanders had 1,030, for 270 alone, beside a later view |
| 10131 | 5 | 80 | Cold start | 0.11 | 646 | 1,665 | Bursts of 5 ms bodies, on several of 47 objects each |

Since then, 10211, 10095, 10161 and 10107 have become stable; we ran only nine of these again. The last column is read from the files, and not traced. All five that collapse were behind before their disturbance. Nine more recover too slowly. In eight the bystanders wait, and each of those has a later view change: no other draw fails them.

These were missed then too, before [slow members rested at the root](slow-members.md):
- **`limp`'s 0.5 s.** At full size, in four seeds, the berth's other users waited 188 to 340 ms at most, but the cold stream 378, 418, 500 and **623**. We think that it meets several of the slow member's turns in a row.
- **A very slow minority.** Before the throttle was mended, 1 of 48 seeds had a wait of 9.5 s, and other drafts up to 10.2, where the story allows 9. We have not run as many since.

## What a draw is, and how it is judged
- **The workload** has 3 to 600 nodes, in up to five sites that are 2 to 80 ms apart. Up to three streams use up to three hot spots, which may drift or
  belong to a node, a rack or a site. A stream may only read, discover its objects, come in bursts, come from one node, or have bodies of up to 20 ms.
- **It is feasible:** no object is over half busy. A write counts for its body and one round trip in a rack, and for the fetches that follow it if the body discovers its objects.
- **The bystanders** are a further stream, from all nodes, that shares no object with it.
- **The disturbance** is a cold start, a pause of one node for 1 s, the death of a role's holder, or 3 s of more than the busiest object can do.

| A draw is | If |
|---|---|
| wrong | The history does not verify, or a node dies by itself |
| collapsed | Anything is given up, or a stream's p99 is over 3 s, before the disturbance or 5 s after it |
| not recovered | From 5 to 7 s after the disturbance, the workload's p99 is over 1.5 times that of the first 2 s, which end a second before it |
| not isolated | In any 2 s, the bystanders' p99 is over twice their p99 alone. Only those that waited during a stall are left out: from the fault until all nodes serve again |

Epochs are at least 4 ms apart in these runs, as on the reference cluster. To look closer at a draw, run its seed alone, and give the file that it prints to `harbor sim FILE --epoch-interval-us 4000`.
