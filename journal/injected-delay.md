# Injected delay, and the links that carry it

**Decision.** Test clusters delay their own packets, with a timer that takes nanoseconds. The end of a link that is awake anyway does the waiting. At the median each way is late by under 0.1 ms, and it is never early.
Only builds with the feature `faults` have this.

## The problem
Workloads ask for round trips of 0.2, 0.5 and 4 ms between processes on one machine. The delay must be true to 0.1 ms,
keep each link in order, and cost little: every timer that ends a delay is one more wake-up, and wake-ups are the
largest single cost of a node.

## Options
- **`tc netem`** is exact and free of wake-ups in our processes, but needs root and changes the whole machine.
- **mio or tokio** round timeouts up to a millisecond: ten times the delay within a rack.
- **Our own `epoll_pwait2`**, which takes nanoseconds, with the thread's timer slack cut from 50 µs to 1. That is what we
  use. A kernel older than 5.11 falls back to milliseconds.

## Which end waits
If each sender held its own packets, a member would wake once to make a packet and again to send it. So a node with a
role, which is awake anyway, serves both directions, and the member just marks its packet as still owing the delay.
Between two role holders the receiver serves it, and so does a member that is told to hand off. A hub that sleeps between polls, or is in the middle of
a batch, would otherwise hold the packet for longer than was asked ([measured](sweep.md#the-priority-boost)).
The sender decides packet by packet, so two ends that disagree about the view never serve it twice, or not at all.

Our first version started the owed delay when the hub *read* the packet. A hub that was busy for 0.3 ms then added 0.1 ms
more, and another wake-up, where a real network would have overlapped the two. Now the mark carries the time of sending,
and on the same machine the delay runs from then. For a while we added what was left of it to the time at which the hub's batch
had begun, so a packet could be due early by as long as that batch had run. It now reads the clock.

A link's packets leave in the order in which they came, whatever jitter each drew.

## How true it is
Two links' ends on two threads, 500 round trips each, with no jitter (`measure_injected_delay` in
`crates/harbor/src/net/tests.rs`), on a 32-core Xeon virtual machine that was busy with other work:

| asked for, ms | least | median | p90 |
|---|---|---|---|
| 0 | 0.008 | 0.009 | 0.052 |
| 0.2 | 0.238 | 0.257 | 0.307 |
| 0.5 | 0.536 | 0.572 | 0.598 |
| 4 | 4.06 | 4.17 | 4.26 |

Each way is late by 0.03 to 0.09 ms at the median, and never early. Longer sleeps are later, as the core has gone idle.

## Faults
An isolated node drops packets in both directions and tells nobody, as a real partition does; closing its sockets would
have handed the failure detector a hint that it does not get in life. Healing breaks the links that lost something.

## One connection or two
A member and its hub share one connection, so that acknowledgements ride on data. When two nodes dial each other at once,
as hubs do at each new view, a tie-break would cost a round trip and has races of its own (the loser's abandoned call can
arrive after the winner's is in use). We let both connections live, each carrying one direction. What must not happen is
reordering when a link breaks and the old connection is read after the new one; so each end numbers its choices of
connection, and the receiver listens only to the newest. A test breaks links 500 times under load to check this.
