# Bodies run on the loop's own thread

## The problem
A body is the user's code. It may take a microsecond, block while it discovers an object, or never return, and the
node's heartbeats must go on regardless. The usual answer is a pool of worker threads. But the main job leaves 213 µs
of processor for a whole commit, and a member is asleep between its 250 transactions a second: whatever it hands to
another thread, it pays to wake that thread, and then to be woken itself. A transaction meets user code up to three
times (the timer that submits it, its body, its callback).

## Options
`experiments/running-bodies/handoff.c`: 75 processes, each waking 250 times a second to run one empty body. Processor
time for each, the first wake-up included, in three runs on a busy 32-core Xeon virtual machine:

| way | µs | µs | µs |
|---|---|---|---|
| inline, with nothing to guard the loop | 17.3 | 17.2 | 19.3 |
| **inline, under an alarm that is set before and cancelled after** | 19.5 | 19.2 | 15.7 |
| inline, with a watchdog thread that looks every 2 ms | 45.1 | 42.6 | 30.0 |
| on a worker thread | 49.1 | 48.9 | 28.2 |

A hand-off costs 9 to 32 µs, and a polling watchdog as much; it also never lets an idle node sleep. The alarm costs 2.

Two more we did not build. *Async bodies* would make discovery free of threads, but a body that spins would still
freeze the loop, and Lua scripts would need a stack of their own anyway. *Running the body again after each
discovery* needs no thread either, but a chain of n objects would take n runs, and we promise a constant.

## What we built
Leader and followers (`crates/harbor/src/driver/crew.rs`). The leader unlocks the node's state and runs jobs itself, for
a millisecond at most before it looks at its sockets again. A `timerfd` is set to 2 ms before the first job, and cancelled
after the last. Followers sleep on that timer. If it rings, or a body says that it is about to block, one of them becomes
the leader. The old leader finishes its job, reports it, and becomes a follower.

- A body starts only while a follower exists. There are at most 512 threads; beyond that, bodies wait and the loop goes on.
  Spare threads leave after two seconds, so a member normally has two.
- A discovery asks the node first, on the body's own thread. If the object is there, as it always is in a one-node
  cluster, no other thread stirs.
- Submitting from a callback or timer is a push onto a list: the loop's doorbell is rung only if it is asleep.

In a profile of members at 250 transactions a second, setting and cancelling the alarm took 1.7% of their time, and
sleeping and waking in `epoll` 27%.

## What it costs the user
Bodies are `Fn + Sync`, not `FnMut`. When a slow run's turn is revoked, its thread cannot be stopped. If the next run had
to wait for it, it would spend its own deadline waiting, and a body of four seconds could fail a limit of five. So runs
may overlap.

## Tried and dropped
Measured as two 48-node clusters side by side, so that both saw the same noise; two equal ones differ by 2%.

| change | processor time a commit |
|---|---|
| a busy node naps 200 µs between wake-ups, as a network card coalesces interrupts | 183 → 181 µs |
| members run under `SCHED_BATCH`, so as not to preempt hubs | 175 → 173 µs |

We had expected the first to be worth a tenth of a hub. What did pay was giving timers a window (`Harbor::at`), so that
they ride on a wake-up that happens anyway: a window a little longer than the pace of the link, in place of half of it,
took members from 1.30 to 1.17 cores at the same latency.
