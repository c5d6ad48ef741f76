# The scheduler: one tour, and windows measured in distance

**Superseded** by [the ring](ring.md). This entry is of the sweep, which came before. Its comparison with the rivals has not been repeated.

**Decision.** Requests for an object that arrival order cannot serve are parked, claiming nothing, and admitted in tree
order on one common tour. Each hot object has a window that bounds the *distance* it has yet to travel. An object that is
slow by its own fault is exiled to a tour of its own. Everything else is admitted at once, and mostly not even counted.

In the simulator this meets the targets for `shift-change`, `shift-peak`, `one-berth` and `wide`. It does not keep up with
Zipf 0.99 ([why](#what-is-missed)). Real machines needed three more rules before they held `shift-peak` at full rate: those have
[their own entry](slow-tours.md), and the figures here are from before them.

## The problem

A move in arrival order usually crosses between sites, and costs about 2 ms. So an object can serve some 500 transactions a
second, and `shift-peak` offers one 1,600. Worse, each transaction in that line also holds its place in the lines of four
other objects, so the queue spreads to transactions that never wanted the hot one.

## How we measured

| Tool | What it knows | A run |
|---|---|---|
| The model: `experiments/scheduling` at commit a538419. [Modelled machines](machines.md) have replaced it | The real scheduler's source, inside a timing model. Waits only: no ledger, no processors | 2 s |
| `harbor sim` | All of Harbor; no processors. The ledger adds about 12 ms | 20 s and up |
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

**Fairness.** The optimistic rivals share the directory, batching, relay and ledger. They pay for one turn to read and one to
check, which is the 7 ms and the 20 messages. We raised `backoff`'s longest delay eightfold, and it changed nothing: a check waits
in line behind other checks, and one commit spoils them all. For `window` we tried these, as p99 in ms:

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

**The relay.** Without it the storm takes 271 ms, not 175, and `zipf-80`'s p99 is 447 ms, not 258. On `shift-peak` it gains
nothing (46.5 against 46.4): there the berth seldom has two stops in one cell.

## The designs, in order

| Design | shift-peak p99 | storm | What was wrong |
|---|--:|--:|---|
| 1. A tour for each hot spot, a few cells' batches ahead | 55 ms | 416 ms | On real machines a stall of 300 ms made all 50,000 lukewarm objects look hot. The depth shrank, and never grew back |
| 2. The same, with a window on the number in line | 75–140 ms | 180–200 ms | A count caps throughput, so a window that noise had shrunk made a backlog. Zipf 0.99 refused most |
| 3. Windows in distance; tours merge when objects share requests | 24–26 ms (model) | 133 ms (model) | Fine until hops are slow: then p99 was 748 ms, against 94 with one tour. With 80 ms between sites, 20 s against 1.1 s |
| 4. One tour, with exile for whoever holds it up most | 44 ms | 189 ms | It exiled the busiest berth whenever the network was slow, and toured far too much |
| 5. The present one | 46 ms | 175 ms | See below |

The model's figures leave out the ledger. What each step taught:

- **Distance, not count.** A relay costs one hop, a new cell four, a new site fourteen, and another turn at the same member
  almost nothing. Under a bound on distance, a longer backlog has closer stops and is served faster, with nothing to adapt.
- **We guessed that separate tours would be nearly free,** since two hot objects share only 1% of their requests. But each
  shared request makes both lines wait for the later one's end, and then for a move. One tour won every comparison.
- **So exile must be rare, and its line short.** With the same lead as the others, an overloaded object's exile still took
  their p99 to 53–77 ms in the model, and once to 8 s; with half the lead, to 28–33 ms.
- **Blame needs evidence that is nobody else's fault.** A small window meant "slow object" until we ran on a crowded machine,
  where every window is small. Now members report how long their bodies took.
- **A tour passes through one hub at a time.** No model showed this. On real processes, with 60% of all requests parked, the
  tour drained about 45,000 a second even after the load had stopped. And a long lap gives ever more objects a line, so parking feeds
  itself. Now only objects asked for over 80 times a second tour; the others, if they have a line, bypass the links' pacing. At
  full rate that took the parked share from 60% to 14%, and p50 from 3.4 s to 0.3 s, in runs of 5 s.
- **Order matters inside one member.** In arrival order its requests chain up through different hot objects. Sorting them into
  layers took Zipf 0.99 from 1,320 ms to 233 ms in the model.
- **Counting is not free.** Following a request to its end costs the root tables and a message. A 32 KB cache of tags now picks
  the 5–13% of the main job that is worth it. We also built counters that decay with time. They missed objects of middling heat,
  and the model then refused requests with 80 ms between sites.

## Stalls, neighbours and slow members

From the model ([data](../results/scheduling-model.csv), which is of the present rules and differs a little), as p99 of the wait. *Machines* has hops of about 0.4 ms with a long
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

Before lagging members were gathered and stuck lines avoided, that last case gave 1,800 ms and refusals. It stays well above
27 ms because the member's calm transactions still hold lukewarm objects for 100 ms.

An object refuses once its backlog would take 2 s to serve, if its bodies are long, and 10 s if they are not. Time in which it
stood still does not count: our first rule refused requests after a one-second stall, which a new test caught.

## On real processes

600 processes on 32 cores, one run of 6 to 15 s each. The ledger takes 50–70 ms of each figure.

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

## What is missed

- **A short lap on real machines.** It takes 30 ms or more, even with [leaps](leaps.md): see [slow tours](slow-tours.md#what-was-left). More tours are no cure. In the model, with
  slow hops, two dealt by hash made p99 1.7 times worse, and four 2.8 times.
- **Zipf 0.99.** Nothing is refused in a simulated run of 4 s, but p50 is 1.5 s and p99 3.9 s, which the report calls a growing
  backlog. Nine transactions in ten are on the tour. Zipf 0.8 (49 / 259 ms) and 80 ms between sites (456 / 880 ms) hold steady.
- **A storm five times sooner than under `fifo`.** It is about twice.
- **Two overloaded objects of equal weight** share the blame, so neither may be exiled. We have not measured that case.
