# Overload: a window at each hub

**Decision.** A hub fetches objects for only 600 requests at once, and the rest wait in its admission queue. It was [400 at first](convoys.md#the-window), as in all runs here. Nobody is refused any more:
[push-back](push-back.md) supersedes the last two sections here, and the figures are of the code that still refused. Offered twice what it can do, Harbor now keeps 91 to 95% of its best rate, where it kept 74.

All runs: 600 processes on a 32-core Xeon virtual machine with one disk, verified, on fresh seeds. Other work came and went, and the host slowed
by up to a half within the hour, so compare only within a table.

## The problem
Refusing needs patience: a stall of a few seconds must refuse nothing, so it takes three to be sure ([below](#when-to-refuse)). Meanwhile every
request went straight into the directory. Each held some objects while it queued for the rest, and the root fell seconds behind. Commits sank to a third of
the peak, and the root grew to 650 MB, once to 1,000.

That also ended views. With every complaint printed, a hub had sent the root six probes with no echo, and reported the link as silent. The link was sound: the
echoes must have been behind 2.4 s of requests. So we bounded the root's queue, and left the timeout alone.

## Where to put a window
| | |
|---|---|
| At each member, as we had after a view change | Its share is 14 requests, which would hold a lone busy node to some 700 a second. So it had to end after 3 s |
| At the root | Too late: it has paid for the request by then |
| One that adapts to the delay | A hot object's delay looks like load. Not built |
| **At each hub** | A hub is one thread, so what it can do hardly depends on the cluster. One member may use it all, and several take turns |

It replaces the members' [pacing of their backlog](stalls.md). A place in the window is given up in three ways:
- **The request has its objects.** Long bodies and slow members so take no room.
- **A scheduler parks it,** and tells its hub. A tour needs a long backlog to be quick, and nobody should queue behind one.
- **200 ms pass.** It is then in line behind something stuck.

The window grows with the distance between sites, and with the paces. It now [follows the latency](rounds.md#the-window) too. Its size matters little. A 10 s surge to 400,000 a second, on 1 million objects:

| Window | Commits in each second, thousands | Largest node, MB |
|---|---|--:|
| None (a quarter of an hour later) | 110 101 90 75 131 80 126 88 64 47, and a view change | 998 |
| 340, until the record | 162 192 201 212 218 229 235 246 246 240 | 154 |
| 680, until the record | 153 194 211 223 243 244 235 251 242 236 | 155 |
| 340, until the grant | 147 190 207 208 215 220 218 238 216 221 | 155 |

## Measured
`overload.toml` offers 400,000 a second for 20 s ([data](../results/overload.csv)). The first two runs had 11 cores of other work beside them at a lower priority.

| Commits a second in the surge | Its best 5 s | Share | Largest node, MB | View changes | p99 is normal |
|--:|--:|--:|--:|--:|---|
| 168,500 | 181,100 | 93% | 283 | 0 | 1 s after the surge |
| 167,500 | 183,500 | 91% | 278 | 0 | the same |
| 186,700 | 197,100 | 95% | 269 | 0 | the same |

We take the peak from the run itself, since the host's speed drifted. Against the 210,000 of [an earlier, quicker day](one-machine.md), these are 80 to 89%.
What is accepted in the first three seconds still waits 4 to 6 s. From then on a transaction is refused at once, or commits in about half a second.

| Not slowed | Before | With the window |
|---|---|---|
| `one-berth`: storms; the other stream's p99, ms | 750, 585, 528; 113 | 593, 612, 609; 111 |
| `far` (80 ms) at 90,000 a second: p50, p99 | 308, 408 | 307, 410 |
| 8,000 at once on one node of nine, 4 ms between sites | 152, 169, 177 | 164, 133, 150 |

With 80 ms between those nine, the same burst took 720 ms, not 400. So the hubs of a small cluster now get up to four times the window. One run since, on a much slower host, took 550 to 780 ms,
so that cure is not proved.

## What it does not cure
**The peaked job after a view change.** The tour is the limit there, and parked requests are outside the window. We paused the root under `shift-peak`:

| The host | Before | With the window |
|---|---|---|
| Quick | p99 2.2 s, normal after 7 s | 340, until the record: 1.8 s, normal after 6 s |
| Busier | not run | 680, until the record: 4% refused. 400: p99 3.8 s, 0.1% refused, and not normal after 12 s |
| Too slow for this job even without a fault | 18 and 40% refused | 6, 10 and 27% refused |

In the last row an untroubled stream of 3,000 a second waited 0.7 to 1.0 s in the lobbies for as long as the cluster was behind. Without a window it waited 1.4 to 2.4 s for three seconds, and then 0.15 s
while the others were refused. An admission queue cannot tell who will wait behind a toured request, so under overload all wait alike.

**A machine with nothing to spare.** `role-fails`, shortened, at full rate. The longest wait on another node, in seconds, for a killed hub and a paused root:

| | Before | With the window |
|---|---|---|
| A nearly quiet machine, in turn | 0.50, 0.94 | 0.61, 0.93 |
| Beside builds, or on a slow host | 0.75, 1.37 | 0.63, 1.03; 1.10, 1.18; and **3.4, 3.6** |

The last of those was behind from its first second, beside ten cores of other work, and committed 135,000 a second. It used only 19 cores, so the window itself may have been its limit.
A window of 640 is what we would try next. The paused root commits again 0.2 s after it wakes, where it took 1.0.

## When to refuse
This took three tries:
1. *Even the quickest commit of the last half second took a second.* Any stall looks like that, and refusals followed stalls.
2. *The quickest commits keep getting slower.* That fired three times in a run whose waits reached 49 s. While the scheduler
   parks most transactions, the few that want nothing hot are as quick as ever.
3. **A member's queue is long, and has grown in six half seconds in a row, while it commits.** It then keeps open only what it
   commits in 0.4 s. With three half seconds, the start of a run on a busy machine set it off.

## Sparing cold transactions
**Built, and not kept.** A member that narrows its intake refuses everybody, even if its whole queue waits for three hot keys ([the audit](audit-runs.md#the-fifth-audit) found that).
So we had it note the objects that an eighth of its queue wants, and leave their crowd out of the count for a newcomer that declares none of them ([the patch](../experiments/crowds/)).

The share that was refused, in pairs of runs, one straight after the other. The machine had other work at a lower priority.

| | As it is | With crowds |
|---|---|---|
| Three hot keys on 120 nodes: the cold stream | 0.8% | None |
| The same, at 0.8 times the rates | 7.8% | None |
| Its hot stream | 7.9% | 10.8% |
| `shift-peak`, shortened, at its own rate | None | None |
| The same at 255,000 a second, three pairs | 6, 0.1 and 16% | 10, 5 and 32% |

It does what it was built for. But where the machine itself is full, it refused more in all three pairs, whichever ran first. We suppose that refusing cold work frees the processors that the tour needs to catch up, and
a member cannot tell the two cases apart. The pairs differ more from each other than within themselves, so this is a caution and no proof.
