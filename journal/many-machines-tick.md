# One tick for one machine and for many

## The question
[Steady hubs](steady-hubs.md) gave one machine a p99 of 53 ms. On twelve machines Harbor has no tick, since none of them is crowded, and it had 114 ms at 250 µs a commit.
Does the same tick, with the same twelve hubs, serve there too? And how often may hubs and the root speak, where each packet crosses a real network?
One machine cannot say, since its packets cost a fifth as much, and the simulator has misjudged that price before. Twelve machines of 8 cores are the fewest that have a hub each.
