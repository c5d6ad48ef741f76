# What stops Harbor at 48 machines

**Outcome.** We aimed at 500,000 a second on 48 machines, and **missed**: we now hold 300,000 with a p99 of 160 ms, and commit 365,000 of 400,000. We had blamed the packets between hubs. The queue
was in the directory's tree, at the root or on its three links. The root is [cheaper](cache-misses.md). It can now be [split](slices.md), which doubled a directory that we had
weakened on one machine, but **we have not tried that on the 48**.

All runs: 960 nodes on 48 virtual machines of 4 EPYC cores, 4 s of warm-up and 8 measured, verified ([data](../results/scaling-attempts.csv)). Their hosts had other tenants, who took up to a sixth
of some machines, so equal runs differ widely.

## What we tried
| Offered a second | Change | Committed | Root, cores | Hubs, cores each |
|--:|---|--:|--:|--:|
| 300,000 | Tellers (below) | 292,000 | 0.68 | 0.41 |
| 300,000 | The same, ten minutes later | 178,000 | 0.67 | 0.37 |
| 300,000 | Root and sites ahead of all other processes, and reading in smaller pieces | 272,000 | 0.77 | 0.37 |
| 400,000 | Rounds of 30 ms and hubs sending every 12, for about half the packets between hubs | 212,000 | 0.75 | 0.39 |
| 500,000 | The same | 192,000 | 0.67 | 0.42 |
| 400,000 | `fifo`, so that the root counts nothing | 177,000 | 0.65 | 0.43 |
| 360,000 | [A window](overload.md) four times as large (4 s measured) | 26,000 | 0.87 | 0.33 |
| 300,000 | A cheaper root, on other machines | 300,000 | 0.41 | 0.41 |
| 400,000 | The same | 365,000 | 0.65 | 0.43 |

Fewer packets did not help, and nor did a scheduler that does nothing. Objects still travelled in 10 to 20 ms. But from a hub to the root and back took 66 to 87 ms, alike from all three sites, where 9 is usual.
The root never showed a whole core. It shares four with a hub, twenty members and the network's tunnel, so we think that 0.7 is all that it can get.

In the last row requests waited a second before admission, we think in the hubs' lobbies. Their windows hold 19,200 in all, so each place would have been taken for 52 ms. We have not found whether the root is still what makes that so long.

## Tellers
Each hub used to tell every other how many of its members had synced a round. Among more than nine hubs it now tells one *teller* in each site, which passes the sum on. That is 93 packets
a round for 552 at 24 hubs, and 189 for 2,256 at 48, at the price of one hop inside a site.

We expected a quarter fewer packets between hubs, and a shorter wait. On 24 machines we got 3.9 packets a commit for 4.0, and a p99 of 55 ms for 53: nothing. Objects on the move had been riding with those counts,
and now take packets of their own. We kept tellers because the counts no longer grow with the square of the hubs, and that is a guess about larger clusters than we have run.
Now that objects wait for [the tick](one-tick.md), they do pay.

## Not built
**Routing between hubs by way of a grid.** With 7 × 7 hubs each would have 12 links, not 47. But packets merge only if they wait at the corner, and on paper that costs as much as doubling the paces. We tried that
above.
