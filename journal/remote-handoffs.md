# Remote handoffs: built and removed

**Decision.** A handoff stays within its cell. Between cells an object goes from hub to hub, and its next turn waits for it.
*Leaps*, later called *remote handoffs*, sent the hottest objects' values straight from a member of one cell to a member of the next, and the hubs checked afterwards.
They paid on one machine and in the simulator. On 24 real machines `shift-peak`'s p99 was **1.5 to 3 times as long with them**, so they are [an experiment](../experiments/remote-handoffs) now.
Strain, helpings and the lead, which are also below, went with [the ring](ring.md#what-pays).

## Why they went
`shift-peak` on 24 virtual machines of 4 EPYC cores, in 3 sites, with 1 million objects. Runs of 4 s, in turn. Each cell is p50 / p99, in ms.

| | With | Without |
|---|--:|--:|
| At 0.85 of the rate, verified | 128 / 2,636 | 118 / 1,236 |
| The same again | 145 / 3,782 | 111 / 1,236 |
| A third pair | 126 / 2,474 | 112 / 829 |
| At the full rate, on a draft of the scheduler | 103 / 2,744 | 73 / 1,679 |
| At the full rate, on a draft again | 1,037 / 6,073 | 504 / 3,972 |

`one-berth`'s storm took 1.01 s with them, and 1.00 without, in one pair.

[Three earlier pairs](ring-on-real-machines.md) had shown nothing, and we had kept leaps on the simulator's word. That was the wrong guess.
The simulator still favours them, but for uneven machines. Its p99 with and without: 70 and 74 ms on quiet machines, 133 and 156 on slow ones, 1,449 and 1,294 on uneven ones.
We think that it underprices packets between machines, and members' links to other machines. We have not shown that. Real machines decide.

With them went two messages between hubs, the rule that a hub tells all others of a fallen turn before anything else, and a second table of heat at each scheduler.
We have not timed 600 processes on one machine again, where they had gained the most.

The rest of this entry is the record of how they were built. On one Xeon, with strain, they took `shift-peak`'s p99 from 167 and 189 ms to 135 and 127.
A slower EPYC refused less, and still refused. On 24 machines we could show no gain.

## The problem
We thought that the root was what kept `shift-peak` behind on slow machines. We made it [a quarter cheaper](cache-misses.md), and the tour was as slow as before.
So we logged every turn for 1.5 s, at the root, the hub and the member, and walked back along the latest cause of each. On 22 cores of a Xeon virtual machine, with the tour catching up:

| On the critical path | Share | Each, ms |
|---|--:|--:|
| Hub to member, with the grant | 19% | 1.16 |
| Member to hub, with the report | 15% | 0.92 |
| Hub to hub within a site | 10% | 0.83 |
| In the hub, and in the member | 9% | 0.28 and 0.19 |
| Relays from member to member | 22% | 0.35 |
| By way of a calm request, which shares a lukewarm object | about 20% | |

A step between cells cost 3.4 ms, ten times a relay. Its medians were half its means: a hub is busy with the tour's other work, and stops for about 5 ms in each round to code and spread it.

## The options
First in [the model](sweep.md#how-we-measured), given those stops. Each cell is the p99 of the wait for objects, in ms.

| | Quick hops | Slow | Slower |
|---|--:|--:|--:|
| As it was | 99 | 165 | 295 |
| No stops at all, as if other nodes did the ledger's work | 82 | 145 | 250 |
| Relays three times as quick | 74 | 134 | 244 |
| [Shadows](../experiments/shadows), against the calm requests | 97 | 159 | 271 |
| Leaps to the next cell only | 61 | 90 | 139 |
| Leaps up to three cells ahead | 54 | 77 | 127 |
| Leaps to any cell | 50 | 73 | 123 |
| Three cells ahead, for the hottest 4 objects only | 61 | 120 | 250 |
| **The same for the hottest 50** | 53 | 86 | 135 |

Three cells bound a member's new links at 150. Objects asked for over 160 times a second leap, or fewer where hops are slow. The rest of a tour has time to spare.

## How it stays right
The giver's hub *heralds* the object to the taker's, which grants that turn without it, and may herald it onward in its turn. The object still goes from hub to hub, and no record is accepted
before it has come. So [stamps](epochs.md) are as they were, and a leap that is lost costs only time.

The hard case is a giver whose turn falls. Its taker must not commit, and must not even *see* its value beside a later one that came by way of a third cell. We weighed three ways:

| | |
|---|---|
| The taker's hub compares values when the object comes | Commits are right, but a body can see two moments at once |
| The giver's hub holds the fallen turn's objects until all who depend on it have answered | Right, but each hub must track which answers wait for which, through cycles of hubs |
| **Every hub voids every grant that waits for a leap,** and tells all hubs before it sends anything else | A counter and one message. Links keep their order, so nothing later can overtake the news |

The last throws away a few hundred grants for one fault. Those that then see the same values need not run again, and a second grant takes no relays, so [the bound on retries](discovery.md) stands.
Two role holders never leap to each other, since a broken link between them would end the view.

A reader who had not written it found no bug, but of 12 faults that they planted, our stories caught 3 and 2,000 random runs one. Each then got a story, which the experiment keeps.
8,000 simulated storms with 13,953 recanted leaps showed no lost write, mixed state or view change.

## On real processes
The machines' speed drifts by the minute, so we switched settings every 2 or 3 s *within* a run. Runs are on 1 million objects, and verified.

| 32 Xeon cores | Parked, mean | Parked, 94th percentile | From admission to the end | The job's p99 |
|---|--:|--:|--:|--:|
| Without leaps | 36 ms | 75 ms | 23 ms | 148 to 180 ms |
| With | 13 | 29 | 23 | 116 to 129 |
| In another run: with a lead of 1.5 turnarounds | 15 | 34 | 22 | |
| With 1.1. We took 1.2 | 15 | 32 | 18 | |

Hubs no longer nap less [in haste](sweep.md#the-priority-boost). That now gained 2 ms on 32 cores, and lost more on 22.

## Strain
On a slower EPYC, leaps alone still refused 8 to 11%. A quarter of the critical path was then members that had their grant and waited for a core, although some cores were idle. With the paces
stretched by hand it kept up. But stretching sooner for every job costs the flat one 20 ms, as [we had found](sweep.md#what-did-not-help).

So a member counts its turns that waited long *and* took a relay, which a stall or a storm does not cause. As they reach 4%, [the pacer](pacing.md) leaves up to 30% more of the machine spare, and rounds come less often.
In single runs the backlog then fell from 90,000 to 10,000 in 12 s, where it had stayed.

## Whole runs
`shift-peak` at full size for 60 s, in turn with the code before ([data](../results/leaps.csv), and [of the 24](../results/reference-cluster.csv)).

| | Before | After |
|---|---|---|
| A 32-core Xeon: p99 | 167, 189 ms | 135, 127 ms |
| A 32-core EPYC: refused | 30%, 19%, 28% | **33%**, 8%, 0.06% |
| Seconds that its host took from it in those runs | 137, 24, 113 | 485, 143, 3 |
| 24 quick machines: p99, one run each | 105 ms | **162 ms**; about 100 in its last 35 s |
| 24 slow machines, 12 s, before smaller helpings: refused | 17% | 17%, 24% |

On the 24, switching leaps on and off within a run showed nothing above the hosts' noise. Their network is a tunnel that costs processor time for each packet, and a leap adds packets on links that are
seldom used and must first be opened. We think that this takes back the gain, and have not shown it. Leaps stayed on at the time, for one machine's sake and the model's.

## What did not help
| | |
|---|---|
| Shadows | 2 to 8% in the model. On 24 machines 2 to 4% more commits, which is within their noise |
| At most 600 to 1,000 toured requests under way | Calm requests wait less, and the tour is no quicker |
| A lead of 0.8 | Twice as long parked |
| Leaps for all toured objects, or half as many; two cells ahead | No difference that we could repeat |
| Pinning each hub to a core | 5% less processor time at hubs. Not worth its risks |

## What it costs elsewhere
A [helping](sweep.md#the-collapse-on-real-machines) is now 300 requests, not 600. On slow machines 150 let the tour serve a fifth more, since one machine of four cores cannot carry it alone. But the model then had Zipf 0.99 at 1.2 s, so we went half way.
[All told](../results/scheduling-model.csv), the model's `shift-peak` went from 96 to 48 ms. These got worse: Zipf 0.8 on slow hops, from 376 to 526 ms; Zipf 0.99, from 409 to 500; and 80 ms between sites, from 1.1 to 1.3 s.

The first seconds of a peak are spent opening links. A heralded object's size is not known, so one that grows on its way is not counted against its member's link.
