# Cores of their own for hubs and the root

**Decision.** Where 500 nodes or more crowd one machine, `harbor node` gives each hub and the root a core, and plain members share the rest (`crates/cli/src/cores.rs`).
It does not if that would take over three sevenths of the cores, or under a quota. It needs no privilege. A program that embeds the library is left as it is.

## The problem
With a backlog, `shift-peak` committed 139,000 of its 150,000 a second **while ten cores were idle.** A handoff then lay in its socket for 1.1 to 1.4 ms on average, and otherwise for 0.2.
We think that Linux queues a woken member on its waker's core. A hub with a backlog keeps that core for milliseconds, so the backlog feeds itself. We did not trace the scheduler.
Dividing the cores in the middle of that run took handoffs to 0.5 ms, and commits to 167,000.

[The peak's entry](peak.md) has the runs.
