# One tick for one machine and for many

**Decision.** Nothing changes yet. On machines that are not crowded, Harbor still has no tick, and 24 hubs. The tick saved a sixth of the processor time there, and twelve hubs another eighth.
But **on hosts that stall, twelve hubs fell further behind,** and the hosts were too noisy to rank anything else.

## The question
[Steady hubs](steady-hubs.md) gave one machine a p99 of 53 ms. On twelve machines Harbor has no tick, since none of them is crowded, and it had 114 ms at 250 µs a commit.
Does the same tick, with the same twelve hubs, serve there too? And how often may hubs and the root speak, where each packet crosses a real network?
One machine cannot say, since its packets cost a fifth as much, and the simulator has misjudged that price before. Twelve machines of 8 cores are the fewest that have a hub each.

## The runs
`shift-change` at full size for 8 s after 5, in three sites 4 ms apart, at a98d7274 with [switches](../experiments/log-path/many-machines.patch), the thin link and the ring. All verified, and none gave anything up.
**The worst host took 22 to 42% of its machine's time in every run,** and up to 60% while the floor measured. We replaced the two worst machines after the second column, and their successors were no better.

| p50 / p99, ms | First | Second | Third | µs a commit | Packets a commit |
|---|--:|--:|--:|--:|--:|
| The floor | 84 / 238 | 75 / 241 | 157 / 333 | 76 to 80 | 1.8 |
| As it is | 863 / 4,328 | | | 227 | 3.1 |
| ... reroutes wait 100 ms, as in all below | | 172 / 3,029 | 103 / 527 | 224 to 227 | 3.0 |
| A tick of 6 ms, and two packets in each between a hub and the root | | 198 / 1,156 | 188 / 1,298 | 186 | 2.4 |
| ... twelve hubs | | 276 / 5,473 | | 162 | 1.7 |
| ... ... four packets; eight | | 386 / 5,589 (eight) | 1,086 / 7,048 (four) | 163 to 166 | 1.7 |

- A hub of twelve needs 0.7 of a core. On a host that takes a third of that core it has nothing to spare, and every commit waits for its fragments. One of 24 needs 0.5. So **where cores are idle, more hubs buy headroom,** and their number should follow the slowest host, not the total cost.
- Later reroutes cut their number from 12,873 to 250 or 540. That confirms on real machines that most of them answer a stalled host. One run each does not show that the waits gain.
- The log's mean was 71 to 105 ms with no tick, and 123 to 156 with one. Without a tick the epochs lengthen when they are slow, and with one they did not. We suppose that 16 epochs in flight, of 6 ms each, then stop the hubs.
