# Failovers on real machines

**Outcome.** No fault gave a wrong answer, but **no role holder's failure meets the target of 0.35 s** on the machines that we had. A killed root costs 0.5 to 0.7 s, a killed hub 0.6 to 0.9 and a paused root 1.1 to 1.8 (with [the latest pair](many-machines.md#the-latest-pairs)),
where every machine has time to spare. Where one has not, the backlog of the pause lasts for many seconds. We cut four needless waits, and left the timeouts alone.

Three sets of 24 virtual machines of 4 EPYC cores ran 600 nodes, mostly on a million objects. In every set some machines lost 15 to 25% of their time to their hosts, for minutes on end.
With no fault, the longest wait of each second was 0.1 to 0.4 s. [The data](../results/failovers.csv) has every run with faults.

## Where the time goes
Every node logged each step of `failovers.toml` at full rate. Times are in ms, the range of three runs before the changes below. The machines' clocks differ by up to 20.

| Step | Hub killed | Root killed | Root paused |
|---|--:|--:|--:|
| The dead process's sockets close (timed apart) | 30 to 55 | the same | |
| The leader proposes a view: a poll of everybody, or the timeout | 35 to 45 | 30 to 40 | about 445 |
| The median member enters it | 25 to 40 | 30 to 40 | 20 to 40 |
| Reports reach the root | 25 to 50 | 35 to 40 | 35 to 50 |
| Homes load: the new one lacks an epoch or two, which are decoded | 65 to 100 | 10 to 150 | 5 to 30 |
| The tail is carried, and the recovery point commits | 55 | 20 to 65 | 20 to 60 |
| The median member's first acknowledgement | 100 to 185 | 80 to 120 | 80 to 120 |
| **The backlog drains** | 2 s and up | 0.3 s and up | 3 s and up |

So the pause itself is 0.3 to 0.5 s, or 0.7 with the timeout, and **the longest wait comes after it.** A cell whose machine can just carry its load never catches up, and its waits grow with each fault.
With a window of 400 requests at each hub that was so for all cells. With 1,200 the backlog drained, but lukewarm objects formed long queues, and the scheduler parked some requests for seconds.
The simulator shows the pause, but not this aftermath: on `uneven` machines a paused root costs 0.8 s.

Fresh memory is dear on these hosts: 0.9 ms a MB in small pages, and 2.8 in huge ones. We take that to be why decoding an epoch took 35 to 70 ms there, and 5 with warm memory, and why a new hub is slow at first.

## What we cut
| The wait | Now | Saves, ms |
|---|---|--:|
| The kernel tears down a killed process's AIO context before it closes its sockets | A role holder [syncs on threads](syncing.md) | 30 to 55 |
| A new hub built the erasure code's tables in its first epoch | Role holders build them on another thread, as they enter a view | 16 to 60 |
| A role holder waited for any lower id to dial first, though a new root or site has nothing to say | Only hubs wait for each other | up to 25 |
| A stopping node finished its transactions before it said so. Meanwhile it was given the roles of a neighbour that stopped with it | It says so first. 24 racks took 25 views, where 12 had taken 21 | a view |

Each was timed as a step. Whole runs vary too much to show their sum.

| Not done | Why |
|---|---|
| A shorter timeout for role holders | They were silent for up to 244 ms with no fault. At 160 ms, a paused root still cost 1.8 s, in the aftermath |
| Fence a silent member sooner than 200 ms | Healthy members left a probe unanswered for up to 84 ms, of the 150 that it gets. Too little is left to gain |
| Begin a view's epochs at the longest interval, not the shortest | Simulated, it was better in three seeds of four on uneven machines, and worse on quiet ones |
| Open the hubs' windows over 0.8 s, not 0.2 | Simulated, the longest wait was the same, and the median twice as long |
| Elect a new leader as soon as the old one's port refuses a dial | It would save 100 ms when the leader dies with a hub. Not built |

## Against the targets
| | Target | Measured |
|---|---|---|
| A standby killed | As usual | 0.20, 0.28 and 0.45 s, as in the seconds before: met. But after a failover some standbys are hubs too |
| A member with 12,000 objects: killed; paused | 0.25 s | The main stream waited 0.31 and 0.44 s, where its usual longest was 0.2 to 0.4: **missed**. And 0.77 s when the member woke with its own backlog. One run |
| A hub: killed; paused | 0.35 s | 0.84 to 0.94; 1.4 to 1.7 s, in the two runs with no slow machine. Otherwise 0.9 to over 10 s: **missed** |
| The root: killed; paused | 0.35 s | 0.67; 1.2 to 1.8 s in those two. Otherwise 0.46 to over 10 s: **missed** |
| The same under `shift-peak` | And p99 normal in 5 s | At 0.6 of its rate, 3.7 to 7.5 s, and p99 took 6 s or more. The third set did not hold that rate even before a fault: **missed** |
| Ten minutes of the flat job, with no fault | No view change | None, in 90 million transactions with a p99 of 377 ms (seed 749167076): met. The longest silence of a role holder was 222 ms. The build was 9d56f0e with tracing and [both late changes](slow-holders.md#busy-is-not-slow) to the slow-holder rule |
| `limp.toml`, eight runs on 6 machines | Nothing given up; p99 normal in 2 s | Nothing given up, and each slow holder handed over. p99 was back within twice its usual in 2 to 3 s: **missed** narrowly. The busy berth waits up to 3.5 s behind the slow member |
| `rolling.toml` | Nothing fails; 0.35 s | At 0.6 of the rate nothing failed, and a rack cost 0.6 to 1.0 s, and twice up to 1.9: **missed**. At full rate the backlog grew from rack to rack, and 10 transactions gave up |
| A bare majority, at 7,500 a second | No growing backlog | Held for the 25 s that we ran, with p99 at 83 to 156 ms, and highest at the end. The loss itself cost 1.6 s. One run |
| `rebuild.toml`, on one machine of 8 cores | 2 s | 1.23, 1.29, 1.41 and 1.61 s: met |
| Power cuts | Nothing lost | [Met](audit-runs.md#power-cuts) |

The two runs with no slow machine had a window of 1,200; one had `fifo`, and the other the shorter timeout. Simulated on quiet machines with that window, a killed hub costs 0.29 s, a paused member 0.25 and a paused root 0.72.

## Still weak
- After a failover the standby's machine has two hubs, until the cluster has been calm for half a minute. A rolling restart with shorter gaps piles them up.
- A paused node looks like a busy one for a quarter of a second, and a view change takes as long again. So 0.35 s is out of reach for a pause on such machines.
