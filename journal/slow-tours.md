# Why the peaked job collapsed on real machines

**Superseded:** these rules were the sweep's, which [the ring](ring.md) has replaced.

**Outcome.** `shift-peak` used to refuse 2 to 15% at full rate. It now holds that rate on one 32-core Xeon, and on 24 machines unless a view changes. On a slower
32-core EPYC it [still refuses a fifth](baseline.md). Three small rules in
[the scheduler](scheduler.md) did part of it, and [spare processor time](pacing.md) the rest.

All runs here are of 6 to 10 measured seconds on 1 million objects, and verified. *Cluster* is 24 machines of 4 EPYC cores, whose speed
changed from minute to minute; *one machine* is a 32-core Xeon. The model and the simulator showed none of this.

## What we believed
That one tour is in one cell at a time, that a hub cannot do all its work, and so that tours must split with the load. The first clue against
that was a run with *longer* paces, which was steady at a p99 of 330 ms. The system had two states, and the question was what kept it in the bad one.

## What a trace of the root showed
| Seconds into the load | 0.4 | 2 | 4 | 8 |
|---|--:|--:|--:|--:|
| The root's estimate of an undisturbed request, ms | 61 | 166 | 284 | 451 |
| What toured requests took | 87 | 229 | 665 | 610 |
| What calm ones took | 82 | 188 | 581 | 532 |

Calm requests took as long as toured ones. A toured request holds its lukewarm objects while it waits for the hot one. Calm requests line up behind
it and hold *their* objects, and past a lead of some 20 ms that spreads to nearly everyone. The root counts only some requests, so those behind
uncounted ones looked undisturbed. Its estimate rose, the windows rose with it, and so did the wait.

## What we changed
1. **The estimate may not exceed what the network can explain,** plus the body's own time (`turnaround.rs`).
2. **More objects tour where moves are slow:** those asked for more often than once in 0.6 turnarounds (`lines.rs`).
3. **A cell gets a helping of 600 requests a lap** (`tour.rs`). After a stall the lap is long, and a whole window would lie within one cell. With helpings it
   spans several, and the tour has served 55,000 a second.

| Cluster, two runs each, in turn | Refused | p99 |
|---|--:|--:|
| Before | 7%, 16% | never |
| Rules 1 and 2 | 13%, 13% | never |
| All three | 0, 0 | 1.4 s, 1.6 s |
| All three, with longer paces, in a quieter hour; helpings of 300 | 0, 0 | 158, 491 ms |
| The same; **600** | 0, 0 | 440, 470 ms |
| The same; 1,200 | 0, 0.04% | 345 ms, 3.0 s (a view change) |

The rows were not all run in the same minutes. Helpings are needed, and their size is lost in the noise. Small ones cost the hottest object more steps between cells: in the model, 200 made p99
1.5 to 3 times worse than no limit. With 80 ms between sites even 600 made it three times worse, so a helping now grows with that distance.
Where the model has no hub to spare, helpings still cost something: Zipf 0.99 went from 274 to 409 ms ([data](../results/scheduling-model.csv)).

## Wrong guesses
**A longer lead would keep the hot object busier.** It does the opposite. On one machine:

| Least window, hops | 48 | 200 | 400 |
|---|--:|--:|--:|
| Hops that the hottest object made in a millisecond | 2.5 | 1.2 | 0.8 |
| p99, ms | 886 | 2,029 | 6,468 |

**Calm requests should wait aside, claiming nothing, until the toured one has gone by.** We built that ([the patch](../experiments/siding)).
It was far worse: in four runs of eight, two thirds or more were refused. We think that those who waited for one object are let go
together, and form just the long line that the next toured request then meets.

**The hottest object's own steps are the critical path.** We logged every turn for two seconds, and walked back along the latest cause of each.

| Share of the critical path, one machine | Good state | Bad state |
|---|--:|--:|
| The 20 hottest objects: relays at 0.4 ms, and 1.7 ms from cell to cell | 70% | 25% |
| Objects outside the hottest 600 | 3% | 45%, in 35 steps of 22 ms |

Those 22 ms were members that had their grant and waited for a core. That happens to one turn in a thousand or fewer. But once most transactions hang together, the
longest chain picks out just those. So spare processor time mattered more than any rule.

## What was left
[Haste](haste.md) and [leaps](leaps.md) have since shortened the lap, and [a window at each hub](overload.md#what-it-does-not-cure) holds the backlog back. The bad state remains.

A lap takes 100 ms or more, since the hottest object makes 24 steps between cells and some 130 relays in it. That, and the ledger, is the p99 of
150 to 240 ms. The 50 ms that we aimed for would need a lap of 10 ms. After a stall the tour has little speed to spare, and takes seconds to catch up. After a view change on 24 machines it fell back into the bad
state in two runs of three, for 20 s or more, and refused work. A new root knows of no hot object, and meets the whole backlog at once; that is where we would look next.
