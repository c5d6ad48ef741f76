# Convoys: why the peak held up cold work

**Decision.** Past its limit `shift-peak` now costs mainly the hottest objects. Five rules changed.

1. An object that three hot turns hold is hot itself.
2. A *follower*, which wants no hot object but meets a hot turn, waits in a plain list, and the root does not count it.
3. Objects fill a batch by how long they have gone unserved, not by the age of their requests.
4. At a hub an object's share has no floor, and those that wait for a share take turns with the rest.
5. A hub's window is 600 requests. It was 400.

At the full rate, cold work had a p99 of 4 to 7 s, and now has about 0.5 s. **The peak itself is still not held** on these machines: 137,000 of 150,000 a second commit.
Where hosts steal a seventh of all time, everything is overloaded, and cold work still waits for seconds. And the first version's cold work had 0.2 s, on quick hosts and on one machine.
[Many machines](many-machines.md#the-latest-pairs) and [one](one-machine.md#the-latest-pairs) have the pairs against it.

All runs are on 24 virtual machines of 4 EPYC cores in 3 sites, with 1 million objects, and last 3 to 5 s. Two sets of machines took part, and their hosts stole 0 to 18%, by the minute.
Each row is one run, so trust only large differences. Runs that looked for causes skipped the check of the history; those of the chosen rules were verified.
*Cold* is a further stream of 2,000 a second, which wants none of the hottest 1,000 objects. Waits are p50 / p99 in ms.

## The problem
[The ring](ring-on-real-machines.md) no longer piled lap on lap, but under the full peak everybody waited for seconds at the hubs, and we had not found why. So we had each hub and the root print their queues once a second. There were four causes, one behind the other.

| Cause | How we knew |
|---|---|
| **The window was too small for the flat job.** 400 places pass 6,250 a second only if each is free again in 64 ms | In noisy minutes the flat job had 1,038 / 2,605 and 556 / 1,562. With 1,600 places it had 95 / 191 and 87 / 160 |
| **The root was full.** It showed 0.65 of a core, which we had read as spare time. That was all that it could get, beside a hub, 23 members and the tunnel | From a hub to the root and back took 130 ms or more, where 10 to 18 is usual. A request cost it 6.6 µs, and 2.5 in the flat job. Six tenths were the scheduler's tables |
| **A convoy.** A follower keeps its objects for a lap, unsorted requests queue behind it, and hot turns behind those. That lengthens the lap, which makes more followers | Turns under way went from 8,000 to 105,000 in six seconds. A batch had 146 hot requests and 281 others, and then 388 and 3,196. A lap took over a second |
| **Hundreds of backlogs took every place.** Each object could have 32 places at a hub, however few were free, and there were 1,600 | By arithmetic: 320 objects are hot |

## The convoy
With a cheaper root, and no bound on a hub's places:

| At 0.8 of the rate | Cold | Committed, thousands a second, of 120 | Cold turns under way |
|---|--:|--:|--:|
| As it was | 242 / 779 | 110 | 15,000 to 18,000 |
| Hot from 100 writes a second, not 50 | 374 / 1,108 | 101 to 120 | 22,000 to 29,000 |
| Hot from 20 | 102 / 379 | 107 | under 500 |
| A lap of 1,200 visits, not 4,800 | 86 / 235 | 107 | under 600 |

So the convoy runs through the objects that are *nearly* hot. But a lower rate makes the model's slow machines worse (1,173 ms for 132), since their root fills. A long queue finds the same objects only when they are in the way.

| At the full rate | Cold | Committed, of 150 |
|---|--:|--:|
| A queue of 24 writers is long, as it was | 202 / 713 | 126 |
| Of 6, with a lap of 2,400 | 119 / 969 | 124 |
| Of 3, with a lap of 2,400 | 86 / 354 | 133 |
| Of 3, with a lap of 4,800 | 104 / **2,061** | 121 |
| The same, with objects served in turn (rule 3), in a noisier minute | 127 / 670 | 119 |
| **Of 3 hot turns,** with all five rules, for 20 s on the second set | 162 / 522 | 137 |

In the fourth row some 500 objects shared 200 visits in a batch, and those with the oldest requests took them all. Only hot turns count, in the end, because the flat job has none.
With any three writers, its p99 under overload was 4.1 s, against 1.7.

## The lap
A lap takes about 125 ms however small it is, for its 24 steps between cells. A larger one does more, but makes more objects hot, and more followers.

| Visits in a lap | 2,400 | 4,800 | 9,600 | 24,000 |
|---|--:|--:|--:|--:|
| A lap at the full rate, ms | 200 | 235 | 270 | 400 |
| Hot requests a second, thousands | 19 | 28 | 42 | 65 |
| Committed, of 150 | 133 | 121 | 130 | 131 to 140 |

| At 0.8 of the rate, two runs each | **4,800** | 9,600 | 19,200 |
|---|--:|--:|--:|
| All | 124 / 1,292; 133 / 1,867 | 264 / 2,313; 252 / 1,909 | 488 / 3,407; 471 / 2,922 |
| Cold | 79 / 333; 83 / 345 | 127 / 513; 120 / 502 | 337 / 908; 337 / 837 |

Smaller laps help cold work, and not the rest: in a quieter minute 2,400, 3,300 and 4,800 gave all 970, 1,128 and 757 ms, and cold 181, 240 and 312. On the model's slow machines 2,400 is too few (151 ms for 128).

A queue may now hold a quarter of what is under way, besides its 20 ms of bodies. In a long lap the hottest object was otherwise taken for full, and passed over. One pair, at 0.8 of the rate: a p99 of 757 ms with that rule, and 1,433 without.

## The window
The flat job has a convoy of its own, once too many turns hold their objects. So a wide window, which rides out a noisy minute, loses under overload.

| The flat job at 240,000 a second: committed, in thousands; objects' travel, in ms | 400 | **600** | 800 |
|---|--:|--:|--:|
| The first set | 230; 22 | | 194; 70 |
| The second | 210; 25 | 200; 43 | |

## What did not help, and wrong guesses
| | |
|---|---|
| The root had time to spare | See above. A process's share of a core says nothing on a full machine: its wait in the run queue was as long again |
| A slow role holder under the peak was a false alarm | It was true, and [handing over was useless](slow-holders.md) |
| Pinning hubs and members to cores, in four ways; shorter time slices; nicer members; idle processes that keep the cores awake | Members waited 0.45 ms for a core at each wake-up, on a machine a third idle. None of these changed that, or the waits, beyond the noise |
| Fewer hot visits when there are many followers | The convoy fed itself with no hot request at all: 57,000 turns, beside 2,300 hot ones a second |
| No followers (the ring's rule 2 off) | 1,163 / 1,996, with the same convoy |
| Followers last in a batch; two writers make a queue long | No clear difference |
| [Remote handoffs](remote-handoffs.md) shorten the lap | In all five real pairs they lengthened the tail. They are gone |

## What is left
- **The hottest objects take all the loss.** When a lap is full, each object gets about one visit in each cell. So at 0.8 of the rate the median is 130 ms, and p99 over a second.
- **Cold work misses its target,** of 1.5 times the flat job's p99. Half of it meets a hot turn, and then waits for a lap or two.
- Turns that queue behind long bodies without being parked can still take half of a hub's window, for 200 ms each.
