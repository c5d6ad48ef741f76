# The tick on many machines

**Decision.** Where machines have under eight nodes a core, the tick and lending stay off. Together they save a third of the processor time, but we could not show that they shorten a wait,
and on modelled quiet machines the tick costs 22 ms. **Every target for 24 machines is missed,** on hosts that took much of their time.

## The questions
One machine cannot answer these: it has one clock, one disk, and no network.

1. Does the tick hold with no common clock, on uneven hosts, and with a network that charges for each packet? Should it and lending be on there? This needs 24 machines of 4 cores, in three sites.
2. What is full first at twice the machines? **Not run:** these hosts did not hold twice the rate on 24.

## Real machines
[42 runs](../results/tick-on-many-machines.csv) of 6 s, on 600 nodes with 5 million objects, all verified. One had a view change that no fault asked for, with a wider window and a short tick.
The median machine lost 6 to 34% of its time to its host, and the worst 29 to 61%. Half way we swapped 12 noisy ones for machines that were quiet in a probe. Under load the new set was no better.

Each figure is one run's p99 of `shift-change`, in ms. Runs of one row differ as much as the rows do.

| | p99 | µs a commit |
|---|---|--:|
| 7147bca1 | 7,534; none, with 3.7% given up | 226 to 228 |
| **The defaults** | 6,147; 6,019; 3,633; 259; 181; 2,719 | 214 to 246 |
| Lending alone | 7,597; 5,068 | 199 to 204 |
| A tick of 7.5 ms alone, with epochs of 15 | 188; 893; 139; 2,755 | 169 to 175 |
| Both | 4,052; 352; 210; 779 | 146 to 149 |
| Both, with a tick of 3.5 or 5 ms | 3,463; 3,258; 3,454 | 163 to 182 |
| Twelve hubs, with various ticks or none | 902; 2,615; 2,654; 3,180; 3,745; 2,686 | 142 to 204 |
| Nine hubs | 6,375 | 155 |
| 2.5 times the window, with various ticks or none | 3,120; 1,855; 6,168; 4,534; 5,037 | 158 to 210 |

- **The tick works with no common clock.** It saves about 50 µs a commit, and lending about 22.
- **The peak was not held:** 98,000 a second by default, and 69,000 and 132,000 with the tick. At twice the flat rate, with the tick, 86,000 a second were acknowledged.
- **The hubs' window seems to be full before the machines are.** Each hub has 300 requests under way, so 150,000 a second need their objects within 48 ms. The runs that kept up took 36 to 60, their wait for the window included. The median machine was at most 76% busy.
- **A wider window is no cure.** Objects then travel for 120 to 870 ms, not 11 to 46: requests hold some objects while they wait for others.

## Modelled machines
`harbor sim FILE --machines KIND --objects 200000 --warmup 0.5 --duration 0.7`, one seed, p50 / p99 in ms.

| | No tick | 7.5 ms | 5 ms |
|---|--:|--:|--:|
| Flat, `quiet` | 30 / 42 | 49 / 64 | 2,255 / 3,897 |
| ... at 0.3 of the rate | 27 / 41 | 46 / 60 | 611 / 880 |
| Flat, `uneven` | 58 / 85 | 67 / 91 | 2,539 / 4,105 |
| Peak, `quiet` | 31 / 74 | 48 / 94 | 2,927 / 4,758 |

One real pair at 0.3 of the rate, with a million objects, agrees on the order: 127 / 263 without the tick, and 205 / 433 with it.

**A short tick collapses,** with one machine twice as busy as the mean. We think that it is the root's: in step, the root may send each hub eight packets a tick, which between machines is more than its tunnel carries.
We did not confirm that. If it is so, it burdened every run with a tick above, and is the first thing to change before another trial.

## Wrong guesses
- That fewer hubs would meet fewer bad hosts. One run said so, and five did not.
- That a probe could pick quiet machines.
