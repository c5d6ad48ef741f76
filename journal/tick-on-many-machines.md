# The tick on many machines

## The questions
One machine cannot answer these: it has one clock, one disk, and no network.

1. Does the tick hold with no common clock, on uneven hosts, and with a network that charges for each packet? Should it and lending be on there? This needs 24 machines of 4 cores, in three sites.
2. What is full first at twice the machines?
