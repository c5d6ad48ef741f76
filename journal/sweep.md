# The sweep: the scheduler before the ring

**Superseded** by [the ring](ring.md), which keeps the sweep's parking and its one tour, and drops its learnt windows, separate tours and priority boost. The sweep is [a patch](../experiments/sweep).
This entry stays for [the comparison with four rivals](#five-schedulers), which has not been repeated, and for its wrong guesses.

**What it was.** Requests for an object that arrival order cannot serve were parked, claiming nothing, and admitted in tree order on one common tour.
Each hot object had a window that bounded the *distance* it had yet to travel. An object that was slow by its own fault was *exiled* to a tour of its own. Everything else was admitted at once, and mostly not even counted.

**Why it went.** In the simulator it met the targets for `shift-change`, `shift-peak`, `one-berth` and `wide`, though not Zipf 0.99. On real machines the peak [collapsed](#the-collapse-on-real-machines), and 2 to 15% was refused at full rate.
Three more rules, [spare processor time](pacing.md) and [a priority boost](#the-priority-boost) held that rate on one 32-core Xeon, and on 24 machines unless a view changed. A slower 32-core EPYC [still refused a fifth](baseline.md).

Below, the present tense is the sweep's.

## The problem

A move in arrival order usually crosses between sites, and costs about 2 ms. So an object can serve some 500 transactions a
second, and `shift-peak` offers one 1,600. Worse, each transaction in that queue also holds its place in the queues of four
other objects, so the queue spreads to transactions that never wanted the hot one.

## How we measured

| Tool | What it knows | A run |
|---|---|---|
| The model: `experiments/scheduling` at commit a538419. [Modelled machines](machines.md) have replaced it | The real scheduler's source, inside a timing model. Waits only: no log, no processors | 2 s |
| `harbor sim` | All of Harbor; no processors. The log adds about 12 ms | 20 s and up |
| `harbor bench` | 600 processes on a 32-core Xeon virtual machine, which other work shared at times | 20 s |

Most runs below use 1,000,000 objects, not 5,000,000, to save time. The hot range is the same.

## Five schedulers

![Five schedulers on five workloads](../results/plots/schedulers.svg)

Simulated at full rate ([data](../results/schedulers.csv)). The runs last 0.8 s, which flatters whoever falls behind: times
in seconds would go on growing. Each cell is p50 / p99 in ms, then retries and messages a commit.

| | `sweep` | `fifo` | `window` | `backoff` | `naive` |
|---|---|---|---|---|---|
| shift-change | 18 / 22; 0; 24 | 18 / 22; 0; 24 | 25 / 31; 0.09; 44 | 25 / 39; 0.09; 44 | 25 / 31; 0.09; 44 |
| shift-peak | 19 / **46**; 0; 24 | 644 / 1,472; 0; 21 | 3,402 / 4,380; 1.2; 34 | never drained | never drained |
| wide | 136 / 171; 0; 24 | 136 / 172; 0; 23 | 572 / 1,237; 0.95; 46 | 669 / 3,074; 1.1; 46 | 732 / 2,834; 1.8; 44 |
| zipf-80 | 51 / **258**; 0; 23 | 8,400 / 13,448; 0; 19 | 23,717 / 28,665; 1.6; 25 | never drained | never drained |
| one-berth, the other stream | 18 / **22**; 0; 24 | 19 / 241; 0; 23 | 28 / 1,202; 0.4; 41 | 29 / 3,770; 0.37; 43 | 29 / 7,686; 0.58; 39 |
| one-berth, the storm | **175 ms** | 325 ms | 1,320 ms | 34 of 3,000 done | 33 of 3,000 done |

Moves a commit are 5.0 throughout, and 4.8 for the sweep on `zipf-80`: nearly all moves are of cold objects. The sweep wins
by making the hot object's moves short, not by making them few.

**Where a rival wins.** With no hot object `fifo` is as quick, and cheaper: on 24 machines it held 150,000 a second where an
earlier sweep saturated the root. That taught us to leave calm requests uncounted. `fifo` also does a storm far better than
our first model said (3.5 s), probably because a burst reaches the root already sorted by site and by packet.

**Fairness.** The optimistic rivals share the directory, batching, handoffs and log. They pay for one turn to read and one to
check, which is the 7 ms and the 20 messages. We raised `backoff`'s longest delay eightfold, and it changed nothing: a check waits
behind other checks, and one commit spoils them all. For `window` we tried these, as p99 in ms:

| Random delays before it prevails | 0 | 1 | 1 | 2 | 2 |
|---|--:|--:|--:|--:|--:|
| Frames in the first window | | **1** | 4 | 1 | 4 |
| shift-change | 30 | **31** | 70 | 31 | 74 |
| shift-peak | 1,932 | **4,380** | 4,931 | 7,335 | 8,115 |

Less is always better. With none it is no longer their algorithm, so we ship one loss and one frame, although a draw from one frame
is no delay at all. Random delays thin out
a conflict that will pass, but here the cost is the object's travel, and a delay does not shorten that.

**The storm, at full size** (simulated, seed 1). A temporary trace showed 3,013 bodies on the berth in 675 stays at a member: 4.5 commits
a move, where we wanted 4. The other stream's p99 is 23.6 ms in the storm's second, and 23.5 ms after it.

**Handoffs.** Without them the storm takes 271 ms, not 175, and `zipf-80`'s p99 is 447 ms, not 258. On `shift-peak` they gain
nothing (46.5 against 46.4): there the berth seldom has two stops in one cell.

## The designs, in order

| Design | shift-peak p99 | storm | What was wrong |
|---|--:|--:|---|
| 1. A tour for each hot spot, a few cells' batches ahead | 55 ms | 416 ms | On real machines a stall of 300 ms made all 50,000 lukewarm objects look hot. The depth shrank, and never grew back |
| 2. The same, with a window on the number queued | 75–140 ms | 180–200 ms | A count caps throughput, so a window that noise had shrunk made a backlog. Zipf 0.99 refused most |
| 3. Windows in distance; tours merge when objects share requests | 24–26 ms (model) | 133 ms (model) | Fine until hops are slow: then p99 was 748 ms, against 94 with one tour. With 80 ms between sites, 20 s against 1.1 s |
| 4. One tour, with exile for whoever holds it up most | 44 ms | 189 ms | It exiled the busiest berth whenever the network was slow, and toured far too much |
| 5. The last | 46 ms | 175 ms | See below |

The model's figures leave out the log. What each step taught:

- **Distance, not count.** A handoff costs one hop, a new cell four, a new site fourteen, and another turn at the same member
  almost nothing. Under a bound on distance, a longer backlog has closer stops and is served faster, with nothing to adapt.
- **We guessed that separate tours would be nearly free,** since two hot objects share only 1% of their requests. But each
  shared request makes both queues wait for the later one's end, and then for a move. One tour won every comparison.
- **So exile must be rare, and its queue short.** With the same lead as the others, an overloaded object's exile still took
  their p99 to 53–77 ms in the model, and once to 8 s; with half the lead, to 28–33 ms.
- **Blame needs evidence that is nobody else's fault.** A small window meant "slow object" until we ran on a crowded machine,
  where every window is small. Now members report how long their bodies took.
- **A tour passes through one hub at a time.** No model showed this. On real processes, with 60% of all requests parked, the
  tour drained about 45,000 a second even after the load had stopped. And a long lap gives ever more objects a queue, so parking feeds
  itself. Now only objects asked for over 80 times a second tour; the others, if they have a queue, bypass the links' pacing. At
  full rate that took the parked share from 60% to 14%, and p50 from 3.4 s to 0.3 s, in runs of 5 s.
- **Order matters inside one member.** In arrival order its requests chain up through different hot objects. Sorting them into
  layers took Zipf 0.99 from 1,320 ms to 233 ms in the model.
- **Counting is not free.** Following a request to its end costs the root tables and a message. A 32 KB cache of tags now picks
  the 5–13% of the main job that is worth it. We also built counters that decay with time. They missed objects of middling heat,
  and the model then refused requests with 80 ms between sites.

## Stalls, neighbours and slow members

From the model ([data](../results/scheduling-model.csv), which is of the last rules and differs a little), as p99 of the wait. *Machines* has hops of about 0.4 ms with a long
tail, and links paced at 3–6 ms.

| | quiet network | machines |
|---|--:|--:|
| shift-peak | 27 ms | 97 ms |
| The hot objects change every 300 ms | 26 ms | |
| Beside a storm on another object | 35 ms | 226 ms |
| Beside an object offered four times what it can do | 30 ms | 565 ms at first, then 103 ms |
| 30,000 reads and 300 writes a second of one object, its own wait | 45 ms | |
| Back to normal after a stall of 0.3 s / of 1 s / a view change of 1 s | | 0.5 s / 1.2 s / 0.8 s, no refusal |
| One member's links gain 50 ms each way | 133 ms | |

Before lagging members were gathered and stuck queues avoided, that last case gave 1,800 ms and refusals. It stays well above
27 ms because the member's calm transactions still hold lukewarm objects for 100 ms.

An object refuses once its backlog would take 2 s to serve, if its bodies are long, and 10 s if they are not. Time in which it
stood still does not count: our first rule refused requests after a one-second stall, which a new test caught.

## On real processes

600 processes on 32 cores, one run of 6 to 15 s each. The log takes 50–70 ms of each figure.

| | p50 / p99, ms | |
|---|--:|---|
| shift-peak, 51,000 a second | 72 / 100 | |
| shift-peak, 90,000 a second | 104 / 578 | p99 settles at 330 |
| shift-peak, 150,000 a second | 3,443 / never | 11% refused |
| one-berth at a third of its rate, `sweep` | 69 / 91 | storms take 297–333 ms |
| The same, `fifo` | 71 / 409 | storms take 623–749 ms |

## On workloads that we did not choose
Every rule above was fitted to a few files. So we drew 100 others at random, and simulated each: 24 to 150 nodes, one to five sites, and up to three streams with skew, drift, affinity,
readers, long bodies and discovery ([data](../results/unseen.csv)). We changed nothing afterwards.

| By the worst stream's p99 | Workloads |
|---|--:|
| The sweep and `fifo` are within a tenth of each other, or both refuse | 73 |
| The sweep is better | 26 |
| `fifo` is better, at 9 ms against 10 | 1 |
| `fifo` refuses some; the sweep does | 14; 2 |

The sweep refused or waited for seconds in four. Three have bodies that [discover hot keys](discovery.md#hot-keys), and in one of those they waited 25 s. The fourth writes 8 to 16 objects at a time, mostly of 200, across 30 ms.

## The collapse on real machines
All runs here are of 6 to 10 measured seconds on 1 million objects, and verified. *Cluster* is 24 machines of 4 EPYC cores, whose speed
changed from minute to minute; *one machine* is a 32-core Xeon. The model and the simulator showed none of this.

We believed that one tour is in one cell at a time, that a hub cannot do all its work, and so that tours must split with the load. The first clue against
that was a run with *longer* intervals, which was steady at a p99 of 330 ms. The system had two states, and the question was what kept it in the bad one. A trace of the root showed this:

| Seconds into the load | 0.4 | 2 | 4 | 8 |
|---|--:|--:|--:|--:|
| The root's estimate of an undisturbed request, ms | 61 | 166 | 284 | 451 |
| What toured requests took | 87 | 229 | 665 | 610 |
| What calm ones took | 82 | 188 | 581 | 532 |

Calm requests took as long as toured ones. A toured request holds its lukewarm objects while it waits for the hot one. Calm requests queue behind
it and hold *their* objects, and past a lead of some 20 ms that spreads to nearly everyone. The root counts only some requests, so those behind
uncounted ones looked undisturbed. Its estimate rose, the windows rose with it, and so did the wait.

### Three more rules
1. **The estimate may not exceed what the network can explain,** plus the body's own time.
2. **More objects tour where moves are slow:** those asked for more often than once in 0.6 turnarounds.
3. **A cell gets a *quantum* of 600 requests a lap.** After a stall the lap is long, and a whole window would lie within one cell. With a quantum it
   spans several, and the tour has served 55,000 a second.

| Cluster, two runs each, in turn | Refused | p99 |
|---|--:|--:|
| Before | 7%, 16% | never |
| Rules 1 and 2 | 13%, 13% | never |
| All three | 0, 0 | 1.4 s, 1.6 s |
| All three, with longer intervals, in a quieter hour; a quantum of 300 | 0, 0 | 158, 491 ms |
| The same; **600** | 0, 0 | 440, 470 ms |
| The same; 1,200 | 0, 0.04% | 345 ms, 3.0 s (a view change) |

The rows were not all run in the same minutes. A quantum is needed, and its size is lost in the noise. A small one costs the hottest object more steps between cells: in the model, 200 made p99
1.5 to 3 times worse than no limit. With 80 ms between sites even 600 made it three times worse, so it grows with that distance.
Where the model has no hub to spare, it still costs something: Zipf 0.99 went from 274 to 409 ms ([data](../results/scheduling-model.csv)).

### Wrong guesses
**A longer lead would keep the hot object busier.** It does the opposite. On one machine:

| Least window, hops | 48 | 200 | 400 |
|---|--:|--:|--:|
| Hops that the hottest object made in a millisecond | 2.5 | 1.2 | 0.8 |
| p99, ms | 886 | 2,029 | 6,468 |

**Calm requests should wait aside, claiming nothing, until the toured one has gone by.** We built that ([the patch](../experiments/siding)).
It was far worse: in four runs of eight, two thirds or more were refused. We think that those who waited for one object are let go
together, and form just the long queue that the next toured request then meets.

**The hottest object's own steps are the critical path.** We logged every turn for two seconds, and walked back along the latest cause of each.

| Share of the critical path, one machine | Good state | Bad state |
|---|--:|--:|
| The 20 hottest objects: handoffs at 0.4 ms, and 1.7 ms from cell to cell | 70% | 25% |
| Objects outside the hottest 600 | 3% | 45%, in 35 steps of 22 ms |

Those 22 ms were members that had their grant and waited for a core. That happens to one turn in a thousand or fewer. But once most transactions hang together, the
longest chain picks out just those. So spare processor time mattered more than any rule.

## The priority boost
Where a hot object was about to pass, the hub polled more often and the waiting members went ahead of other processes. On one machine that took `shift-peak`'s p99 from over 200 ms to about 140, in short runs on a quiet host.
It did **not** save the job on slower machines, and under the ring it [did not pay](ring.md#what-pays). Of the three changes below, the last two remain.

Runs are of 6 measured seconds on 1 million objects, all verified, on a 32-core Xeon virtual machine. Builds ran beside many of them, and moved p99 by 30 ms either way. So we steered
by the hottest object's steps, of which a run has thousands.

A parked request waits up to a lap. The hottest object makes 24 steps between cells in a lap, and a handoff for nearly each of its 1,600 transactions a second. So a lap is
`24 × step / (1 − 1,600 × handoff)`, and both terms count twice. We logged every hot turn at both ends:

| Mean (median), µs | Injected delay | Before | With the boost, and a truer delay |
|---|--:|--:|--:|
| A handoff | 100 | 337 (190) | 305 (184) |
| A step: report to the hub | 100 | 454 (378) | 342 (244) |
| hub to hub | 250 | 825 (782) | 460 (378) |
| grant to the member | 100 | 536 (505) | 350 (207) |
| The whole step | 450 | 2,111 (1,805) | 1,267 (1,043) |
| Laps a second | | 8.8 | 17.1 |
| p99, ms | | 202 | 137 |

The right column is our best run; four more like it had steps of 1.3 to 1.7 ms and a p99 of 157 to 175. A step was mostly [poll delays](pacing.md), four of them. A handoff's mean is far above
its median because a woken member sometimes waits for a core, although a fifth of the machine is idle.

1. **A node knows when a hot object is near:** a hub when a queue of four forms, and a member when its grant lacks an object. It is then boosted for 20 ms.
   A hub's poll delay is then 0.1 ms, not 0.36. `harbor node` lowers a member's `nice` by 8, which leaves hubs ahead of it.
2. **Hubs hurry what they see waiting.** The root used to mark an object as urgent if it counted two in its queue, but it counts only one request in ten. A hub sees every queue.
   One run went from 183 to 165 ms, and the root has less to do.
3. **The injected delay was too long.** A hub held a packet for a whole poll delay, to serve a delay of 0.1 ms. A real network would not. Now [the receiver serves it](injected-delay.md#which-end-waits).
   That is about half of the gain in a step, and it corrects the measurement: it does nothing for a real cluster.

### What did not help
| | |
|---|---|
| No poll delay at all | 216 ms against 175: a hub with the tour is busy enough without more wake-ups |
| A short time slice in place of `nice`, which needs no privilege | Handoffs of 367 µs, against 345 with nothing |
| Real-time priority for boosted hubs and members | A tenth was refused |
| A lead of 1.1 to 1.25 turnarounds, not 1.5 | Some 7 ms less in the queue, and no change in p99 that we could repeat |
| Stretching the intervals sooner and further | A slower EPYC held the job in one run of three, against none. But that was its quietest run, and the Xeon lost 20 ms in one pair of two |
| Touring more objects, or fewer; a smaller quantum | The EPYC's results followed its host's other tenants, and none of our settings |
| Turning address randomization off, so that 600 processes share the branch predictor | Members used 6 to 12% less processor time. We left the defence on |
| Huge pages for the program's code | 2% or less |

On 24 machines the boost made no difference that we could see: 114 ms against 117 in one pair, and in another, stalled links decided.

## What was left
| | |
|---|---|
| **A long lap on real machines** | At first 100 ms or more, since the hottest object makes 24 steps between cells and some 130 handoffs in it. That, and the log, was the p99 of 150 to 240 ms. The 50 ms that we aimed for would need a lap of 10 ms. [Remote handoffs](remote-handoffs.md) brought it to 30 ms or more, for up to a hundred more connections at each member, and turns that a hub must take back for another hub's failure. More tours are no cure: in the model, with slow hops, two split by hash made p99 1.7 times worse, and four 2.8 times |
| **No speed to spare** | After a stall the tour took seconds to catch up. After a view change on 24 machines it fell back into the bad state in two runs of three, for 20 s or more. A new root knows of no hot object, and meets the whole backlog at once |
| **Slower processors** | With the boost, an EPYC of 32 cores refused 15 to 24% (24 to 36% before, in turn; [data](../results/haste.csv)). So did [a slow set of 24 machines](many-machines.md), and the Xeon once its host slowed. In that state the root takes 0.7 of a core, and a request's way through the tree 20 to 50 ms, not 9. Giving the root precedence halved that delay, and did not end the collapse |
| **Zipf 0.99** | Nothing is refused in a simulated run of 4 s, but p50 is 1.5 s and p99 3.9 s: a growing backlog. Nine transactions in ten are on the tour. Zipf 0.8 (49 / 259 ms) and 80 ms between sites (456 / 880 ms) hold steady |
| **A storm five times sooner than under `fifo`** | It is about twice |
| **Two overloaded objects of equal weight** | They share the blame, so neither may be exiled. Not measured |
