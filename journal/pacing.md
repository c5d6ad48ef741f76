# Waking less: poll delays, Unix sockets, and intervals that follow the load

**Decision.** On a crowded machine a role holder sleeps between looks at its sockets (its *poll delay*), neighbours talk over Unix sockets, and
all intervals stretch as the machine fills. The main job on one machine now holds its full rate on 16 cores, at 101 µs a commit where it took 172.
On 32 cores it spends the saving on shorter intervals, and costs what it did.

Poll delays and an interval inside the cell now begin only at eight nodes a core, or as the machine fills: see [one tick](one-tick.md).

Figures are from a 32-core Xeon virtual machine: the main job at full rate on 1 million objects, 6 measured seconds, one verified
run each. Builds and simulations ran beside it at idle priority, so differences of 5% are noise.

## The problem
A hub spent 80 µs on a transaction that needs a dozen table look-ups. Its profile was flat: `malloc`, `memmove` and every small
function were slow alike. It woke 4,000 times a second, for one and a half transactions each time, on a core that other processes had
just used. So the cost was cold caches, and the cure is fewer wake-ups, not faster code. `send` took another 4.5 cores.

## What we tried

| Change | µs a commit | Hubs, cores | p50 / p99, ms |
|---|--:|--:|--:|
| Before | 172, 175 | 11.8, 12.1 | 88 / 119, 87 / 118 |
| **Unix sockets** between neighbours | 159 | 11.1 | 78 / 106 |
| and poll delays of 0.4 ms | 150 to 157 | 9.9 to 10.2 | 87 / 114 |
| and **poll delays** of 0.6 to 0.7 ms | 137 to 149 | 8.1 to 8.8 | 86 / 114 |
| and poll delays of 1.2 ms | 137 | 8.5 | 95 / 124 |

A poll delay is a seventh of the link interval, so a machine that is not crowded takes none. It adds half its length to each pass through a hub,
which a hot object feels: its step from cell to cell took 2.1 ms, not 1.7. So they were once shorter [where one is passing](sweep.md#the-priority-boost).

A Unix socket is found by its node's address, and is trusted only if it belongs to the same user. `local_sockets = false` turns them off,
for instance to put a firewall between two nodes on one machine.

| Did not help | |
|---|---|
| Huge pages for plain members | 9 MB more each, and no gain that we could repeat |
| A shorter time slice for role holders, or for members | No change |
| Members under `SCHED_IDLE` | 15% less processor time, but the longest wait went from 155 to 624 ms |
| Real-time priority for role holders (24 machines) | p99 135 against 118 ms. We think that it starves the network's own processes |
| Link-time optimization of the whole program | About 10%, within the noise, for a build three times as long. [One unit a crate](peers.md#what-a-hub-spends) later gained as much |
| Flushing through a second, clean file, so that no inode is written | A sync is no quicker (20 against 23 ms). Without any flush it takes 8 ms: the flush is the cost |

## No one interval is right
With the time saved, a shorter interval met the latency target. On a smaller machine the same interval falls off a cliff:

| p99, ms | Link interval 2.7 ms | 4 ms | 8 ms | **Following the load** |
|---|--:|--:|--:|--:|
| 32 cores | 99 | 112 | | see [one machine](one-machine.md) |
| 20 cores | 1,401, and refusals | 697 | 136 | 130 |
| 16 cores | | | | 174 |

We had hoped that a starved cluster would batch more by itself, as its loops run late. It does, but only once every hop takes tens of
milliseconds, and by then transactions wait for each other in chains.

So each node reads how busy its cores are, three times a second, and stretches its intervals from 1 to 4 times as that goes from 82 to 97%
(`core/src/pacer.rs`; [it is now from 62 to 84%](steady-hubs.md#the-ticks-length)). On 20 cores it settled at 2.2 within a second, and stayed within 2.0 to 2.6.

- **A fixed function of one shared gauge,** not a controller that integrates. A member must wake in step with its hub, and 600
  integrators would drift apart.
- **The machine's idle time,** not the node's own delays. A hub goes ahead of its members, and notices last.

It has a price. Other programs' work counts too, even at idle priority: beside enough of it the intervals stretch fully, and p99 is 150 ms.
A container's processor quota counts too, where it is the fuller (`os/cpu_load.rs`); it is read once, at the start. Under a quota of 18 of the 32 cores, that took the main job's p99 from 1,356 to 259 ms, in one run each.
Setting any interval by hand turns the stretching off.
