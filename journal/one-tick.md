# One tick

**Decision.** When a hub closes an epoch it sends each other hub one packet, and objects that are not hot wait for that packet. Epochs come twice as often as they did,
and less often again when they are slow to become durable. Inside a cell nothing is held back, unless the machine is very crowded or full. A link of the directory is paced by its vertex's children.
The code is `link/pace.rs`, `Epochs::interval` and `Timing::for_cluster`.

Figures are from [the simulator's machines](machines.md), on 200,000 objects: p99 in ms, for three seeds unless they say otherwise ([data](../results/one-tick.csv)).

## The problem
The log was 26 ms of the main job's 44, and about 8 of those were spent waiting for the epoch to close. But each epoch cost every link between hubs two packets, and objects had packets of their own.
Shorter epochs filled the machines' tunnels, and were slower.

## Step by step
| The flat job | Quiet hosts | Slow hosts | Packets between machines, a second |
|---|--:|--:|--:|
| Before: an epoch every 15.4 ms | 62, 62, 62 | 83, 83, 87 | 192,000 |
| No interval, poll delay or slack inside a cell | 59, 59, 58 | 84, 129, 85 | 200,000 |
| and one tick of 11 ms | 53, 57, 56 | 140, 165, 97 | 187,000 |
| and [the log by origin](log-by-origin.md) | 49, 51, 50 | 67, 66, 68 | 143,000 |
| **and a tick that follows the load, and the tree paced by fan-out** | **49, 43, 46** | **64, 65, 65** | 153,000 |

The first two steps made slow hosts worse, so all four went in together.

| | Before | After |
|---|--:|--:|
| Flat, ideal machines | 23, 22, 22 | 19, 18, 18 |
| Flat, noisy | 119, 147, 101 | 66, 82, 64 |
| Flat at twice the rate, quiet (two seeds) | 72, 74 | 59, 58 |
| Peaked, quiet | 88, 88, 90 | 72, 69, 74 |
| Peaked, slow | 935, 907, 871 | 720, 789, 704 |
| Peaked, noisy | 599, 294, 376 | 517, 324, 476 |

**We aimed at 40 ms on quiet hosts, and have 46.** A commit still waits for the slowest of 24 hubs, and the hosts steal time. Shorter ticks, counts sent sooner, objects sent ahead of the tick and aggregators on other
machines each changed it by no more than one seed differs from another. The peak on slow and noisy hosts is the scheduler's to cure. The price is processor time: a quiet machine has 2.0 cores busy, where it had 1.8.

On 72 real processes at 8,000 a second, p99 went from 24.8 to 20.7 ms (one run each, on a 32-core Xeon at a load of 60). A lone transaction on nine simulated nodes went from 3.5 to 3.2 ms.

## The tick follows the load
No fixed tick is right. With the log by origin, for one seed:

| Tick | 6 ms | 8 ms | 11 ms | Following |
|---|--:|--:|--:|--:|
| Quiet | 46 | 45 | 49 | 49 |
| Slow | 1,345 | 193 | 67 | 64 |

| Option | Verdict |
|---|---|
| [The pacer](pacing.md), by each machine's load | A hub closes an epoch as soon as it hears that another has, so the idlest machine would set the tick, and the fullest would drown |
| Hubs tell each other their load | One more field to agree on, and any other program on one machine would slow them all. Not built |
| At most two epochs in flight | Between distant sites it would add half a round trip. Not built |
| **As long as epochs have lately taken to become durable, less the widest round trip** | Every hub measures that alike, and it shows a full tunnel as well as a full processor. A longer tick lightens the load, so the delay does not feed itself |

It stays between `epoch_interval` and eight link intervals: 7 to 19 ms on the reference cluster. A machine that is not crowded has no link interval, so small clusters close epochs at once, as before.
With 600 nodes on one machine the disk still sets the tick, at 32 ms, so objects keep an interval of their own there, and cells keep their interval and poll delay.

## The tree
A site's vertex has nine links, and its machine was the first to fill. Its links to hubs now take 1.9 ms where they took 1, and the root's 0.7. On quiet hosts that changes nothing. On slow ones it gave
67, 65 and 71 ms, against 67, 72 and 86. With those links at half a millisecond even quiet hosts collapsed (715 ms, one seed).

## Aggregators stay
[They had gained nothing](scaling.md#aggregators), because objects rode on the counts that they saved. Now objects ride on the tick.

| | With | Without |
|---|--:|--:|
| Flat, quiet | 49, 43, 46 | 46, 44, 47 |
| Peaked, quiet | 72, 69, 74 | 81, 78, 80 |
| Packets between machines, flat | 153,000 | 216,000 |
| Busy cores on a machine, flat | 2.0 | 2.3 |
