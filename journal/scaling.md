# What stops Harbor at 48 machines

**Outcome.** We aim at 500,000 a second on 48 machines, and **miss** it: 300,000 is held, and about 380,000 is committed of 500,000. We blamed first the packets between hubs, and then the root.
[Splitting the root](slices.md) gave only 1.03 to 1.18 times the rate, and is gone. The first limit is now the hubs' window, and behind it are hosts that steal time.
The window has since gone from 400 to [600](convoys.md#the-window). We have not run 48 machines with that.

## The latest runs
At db5dd96, with 5 s measured and a deadline of 3 s, on 2 million objects with the hot range grown with the rate. The hosts stole up to 15%. One run each, all verified.

| Offered a second | Window | Committed | p50 / p99, ms | Root, cores | Hubs, at most |
|--:|--:|--:|--:|--:|--:|
| 300,000 | 400 | 300,000 | 99 / 443, rising | 0.48 | 0.51 |
| 400,000, in a noisier minute | 400 | 279,000 | behind | 0.43 | 0.50 |
| 500,000 | 400 | 378,000 | behind | 0.46 | 0.55 |
| 500,000 | 800 | 415,000 | behind | 0.63 | 0.53 |

No node is full. A request keeps its place in the window for about 50 ms on these hosts, so 400 places pass 8,000 a second at each hub, which is 384,000. With 800 places objects took 37 ms to travel, not 23, and the log 100, not 63.
We [kept 400](ring-on-real-machines.md#what-is-left) then. [A slower set](many-machines.md#earlier-pairs) held 75,000 on 6 machines, and neither 150,000 on 12 nor 300,000 on 24.

## Few nodes on each of 102 machines
The reference cluster hides the hop from member to hub. Here the flat job's 600 nodes were six to a machine, on 48 machines of 4 cores and 54 of 2, with 1 million objects. One run of 5 or 6 s each, all verified.

| | p50 / p99, ms | Given up |
|---|--:|--:|
| 07b6fc3 | 707 / never | 5% |
| With a window of 800 | 1,601 / 2,767 | 0 |
| **Roles on the machines of 4 cores** (`prefer_roles`) | **121 / 233** | 0 |
| The same, with a window of 800 and the reference cluster's intervals | 104 / 803, with a view change | 0 |

We infer that a hub does not fit on 2 cores beside a tunnel that now carries its members' packets too. So [an operator says which nodes hold roles](preferred-nodes.md).
Even then the log takes 67 ms, about twice what it does with a rack on each machine. We have not mended that.

## The first attempts
All runs: 960 nodes on 48 virtual machines of 4 EPYC cores, 4 s of warm-up and 8 measured, verified ([data](../results/scaling-attempts.csv)). Their hosts had other tenants, who took up to a sixth
of some machines, so equal runs differ widely.

| Offered a second | Change | Committed | Root, cores | Hubs, cores each |
|--:|---|--:|--:|--:|
| 300,000 | Aggregators (below) | 292,000 | 0.68 | 0.41 |
| 300,000 | The same, ten minutes later | 178,000 | 0.67 | 0.37 |
| 300,000 | Root and sites ahead of all other processes, and reading in smaller pieces | 272,000 | 0.77 | 0.37 |
| 400,000 | Epochs of 30 ms and hubs sending every 12, for about half the packets between hubs | 212,000 | 0.75 | 0.39 |
| 500,000 | The same | 192,000 | 0.67 | 0.42 |
| 400,000 | `fifo`, so that the root counts nothing | 177,000 | 0.65 | 0.43 |
| 360,000 | [A window](overload.md) four times as large (4 s measured) | 26,000 | 0.87 | 0.33 |
| 300,000 | A cheaper root, on other machines | 300,000 | 0.41 | 0.41 |
| 400,000 | The same | 365,000 | 0.65 | 0.43 |

Fewer packets did not help, and nor did a scheduler that does nothing. Objects still travelled in 10 to 20 ms. But from a hub to the root and back took 66 to 87 ms, alike from all three sites, where 9 is usual.
The root never showed a whole core. It shares four with a hub, twenty members and the network's tunnel, so we think that 0.7 is all that it can get.

In the last row requests waited a second before admission, we think in the hubs' lobbies. Their windows hold 19,200 in all, so each place would have been taken for 52 ms. We have not found whether the root is still what makes that so long.

## Aggregators
Each hub used to tell every other how many of its members had synced an epoch. Among more than nine hubs it now tells one *aggregator* in each site, which passes the sum on. That is 93 packets
an epoch for 552 at 24 hubs, and 189 for 2,256 at 48, at the price of one hop inside a site.

We expected a quarter fewer packets between hubs, and a shorter wait. On 24 machines we got 3.9 packets a commit for 4.0, and a p99 of 55 ms for 53: nothing. Objects on the move had been riding with those counts,
and now take packets of their own. We kept aggregators because the counts no longer grow with the square of the hubs, and that is a guess about larger clusters than we have run.
Now that objects wait for [the tick](one-tick.md), they do pay.

## Not built
**Routing between hubs by way of a grid.** With 7 × 7 hubs each would have 12 links, not 47. But packets merge only if they wait at the corner, and on paper that costs as much as doubling the paces. We tried that
above.
