# Cores of their own for hubs and the root

**Decision.** It is off by default, and a further row beside the headline: it assumes that nothing else uses the machine, and we have not ruled out that it hurts when something does.
With `HARBOR_OWN_CORES=1`, where 500 nodes or more crowd one machine, `harbor node` gives each hub and the root a core, and plain members share the rest (`crates/cli/src/cores.rs`).
It does not if that would take over three sevenths of the cores, or under a quota. It needs no privilege. A program that embeds the library is left as it is.

## The problem
With a backlog, `shift-peak` committed 139,000 of its 150,000 a second **while ten cores were idle.** A handoff then lay in its socket for 1.1 to 1.4 ms on average, and otherwise for 0.2.
We think that Linux queues a woken member on its waker's core. A hub with a backlog keeps that core for milliseconds, so the backlog feeds itself. We did not trace the scheduler.
Dividing the cores in the middle of that run took handoffs to 0.5 ms, and commits to 167,000.

## Options
One verified run of `shift-peak` at full size on a 32-core EPYC, with 3 s for each row. A batch takes about a lap. [The peak's entry](peak.md) has the whole runs.

| | Each second's p99, ms | A batch, ms | A handoff in its socket, µs |
|---|---|--:|--:|
| No division, just after the warm-up | 409, 325, 206 | 82 | 373 |
| ... members have a time slice of 0.1 ms | 182, 173, 258 | 78 | 260 |
| ... hubs have no raised priority | 246, 213, 134 | 68 | 160 |
| ... that slice, and hubs at `nice` −5 | 130, 161, 178 | 69 | 127 |
| **A core for each of the 13** | 164, 118, 112 | 50 | 312 |
| They share 14 cores | 112, 103, 130 | 40 | 250 |
| They share 12 | 123, 127, 152 | 48 | 204 |
| They run anywhere, and members keep off 13 | 130, 124, 106 | 44 | 314 |

The last four do not differ beyond the noise. We kept the one that we then measured most. Letting members interrupt a hub only moves the wait to the hub.
In another run, while the host was quiet and there was no backlog, p99 was 94 to 112 with no division. So **this buys recovery, and little else.**

## What it costs
- Members cannot use what the hubs leave idle, and a hub shares its one core with its own disk thread and bodies.
- `thousand` had a median second of 140 ms with it and 136 without, in turn within one run.
- Two large clusters on one machine would choose the same cores. Start each under `taskset`.
- One flat run beside a test suite fenced 272 members, and was seconds behind from its start until about second 13. We do not know whether the division made that worse.

**Refused:** spinning through an injected delay. It took a batch to 32 ms, but hides a wake-up that a real network would charge.
