# The floor

**Decision.** Harbor's speed is judged against [`experiments/skeleton`](../experiments/skeleton): the same data path on real processes, sockets and disks, with no handling of faults.
Within 1.6 times its p99 is required, and 1.25 times is the goal. Run the two in turn on one machine, since hosts differ by more than that.

## The problem
The target is a p99 of 50 ms, and 7147bca1 took 90 ms on the quickest host and 6 s on the slowest. Nobody knew how much of that was the machine's. A model could not say: the simulator prices a wake-up, but not the cold caches behind it.

## The skeleton
600 members, 24 hubs and a root, each a process of one thread. Values really travel, fragments are really coded and written, and each injected delay is waited for. At the end the root replays every transaction, and the hubs must hold the same bytes.

| p99 in ms, three runs of 5 s on an idle 32-core EPYC | `experiments/skeleton/run.sh pin=trio run_ms=5000` with | Flat | Peak (add `zipf=0.6`) |
|---|---|---|---|
| Each member writes its own file, as in Harbor | `disk=1 epoch=3 disk_wake=2` | 61, 75, 80 | 78, 78, 167 |
| Each hub writes its members' files | `disk=3 epoch=2` | 51, 52, 61 | 63, 65, 80 |
| Only 24 nodes store | `disk=2 disk_wake=2` | 35, 35, 37 | 45, 46, 51 |
| Harbor at 7147bca1, in turn with those | | 198, 2,000, 2,130 | 7,265, 8,369, 8,663 |

With 31 µs a commit of dead weight, about the least that keys, sessions, deadlines and checkpoints must add, the last kind took 1.6 times as long. That is where the required figure comes from.

## The roofline
| | Limit | 7147bca1 | The skeleton |
|---|---|--:|--:|
| Processor time a commit | 32 cores give 213 µs at 150,000 a second | 172 | 75 to 101 |
| ... at members; at hubs | | 92; 64 | 21; 37 |
| Wake-ups a commit | One for each member and tick: 0.5 at 8 ms, 0.67 at 6 | 0.8 | 0.95 |
| Time on the wire | Five wide hops and seven short ones: 11 ms | | |
| The log | 300 directories must change before each answer. Members write all 600 files in 18 to 20 ms, and hubs in 9 | 50 to 80 ms | |

So Harbor does not wake too often. Its wake-ups are dear: a member's costs 75 µs, and each transaction 50 more, spread over 1,300 functions on cold caches. And its paces are out of step, so each hop waits for its own.

## What each lever gains the skeleton alone
| Lever | Gain |
|---|---|
| Objects and grants wait for the tick | 48 to 50 µs a commit, for 2 ms of p99 |
| A member has no timer for its submissions | 33 to 37 µs, and 5 ms |
| The tick's packets wake no hub | 13 to 19 µs |
| One write for a cell | 25 to 30 ms of p99 |
| Cells of 50 | About 20 µs, all at hubs |
| Pinning; shared memory | 9 to 12 µs; 5 to 14 µs |
| io_uring, Unix sockets, cores of their own for hubs | Nothing. Spinning loses |

It has a common clock, knows no slow member or long body, and never ran on several machines. One of its four runs with a stall of 500 ms never recovered, for no reason that we found.
