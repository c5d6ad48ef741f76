# Haste: putting a hot object's neighbourhood first

**Superseded:** under the ring, raising a member's priority [did not pay](ring.md#what-pays), and is gone. Hubs still decide what to send at once.

**Decision.** Where a hot object is about to pass, the hub naps less and the waiting members go ahead of other processes. Hubs, not the root, decide what to send at once.
On one machine that took `shift-peak`'s p99 from over 200 ms to about 140, in short runs on a quiet host. It did **not** save the job on slower machines.
[Leaps](leaps.md), now gone too, later took the hubs off the hot object's path, and only members made haste.

Runs are of 6 measured seconds on 1 million objects, all verified, on a 32-core Xeon virtual machine. Builds ran beside many of them, and moved p99 by 30 ms either way. So we steered
by the hottest object's steps, of which a run has thousands.

## The problem
A parked request waits up to a lap. The hottest object makes 24 steps between cells in a lap, and a relay for nearly each of its 1,600 transactions a second. So a lap is
`24 × step / (1 − 1,600 × relay)`, and both terms count twice. We logged every hot turn at both ends:

| Mean (median), µs | Injected delay | Before | With haste, and a truer delay |
|---|--:|--:|--:|
| A relay | 100 | 337 (190) | 305 (184) |
| A step: report to the hub | 100 | 454 (378) | 342 (244) |
| hub to hub | 250 | 825 (782) | 460 (378) |
| grant to the member | 100 | 536 (505) | 350 (207) |
| The whole step | 450 | 2,111 (1,805) | 1,267 (1,043) |
| Laps a second | | 8.8 | 17.1 |
| p99, ms | | 202 | 137 |

The right column is our best run; four more like it had steps of 1.3 to 1.7 ms and a p99 of 157 to 175. A step was mostly [naps](pacing.md), four of them. A relay's mean is far above
its median because a woken member sometimes waits for a core, although a fifth of the machine is idle.

## What we changed
1. **A node knows when a hot object is near:** a hub when a line of four forms, and a member when its grant lacks an object. It is then *in haste* for 20 ms.
   A hub naps 0.1 ms, not 0.36. `harbor node` lowers a member's `nice` by 8, which leaves hubs ahead of it.
2. **Hubs hurry what they see waiting.** The root used to mark an object as urgent if it counted two in its line, but it counts only one request in ten. A hub sees every line.
   One run went from 183 to 165 ms, and the root has less to do.
3. **The injected delay was too long.** A napping hub held a packet for a whole nap, to serve a delay of 0.1 ms. A real network would not. Now [the receiver serves it](injected-delay.md#which-end-waits).
   That is about half of the gain in a step, and it corrects the measurement: it does nothing for a real cluster.

## What did not help
| | |
|---|---|
| No nap at all | 216 ms against 175: a hub with the tour is busy enough without more wake-ups |
| A short time slice in place of `nice`, which needs no privilege | Relays of 367 µs, against 345 with nothing |
| Real-time priority for hubs and members in haste | A tenth was refused |
| A lead of 1.1 to 1.25 turnarounds, not 1.5 | Some 7 ms less in line, and no change in p99 that we could repeat |
| Stretching the paces sooner and further | A slower EPYC held the job in one run of three, against none. But that was its quietest run, and the Xeon lost 20 ms in one pair of two |
| Touring more objects, or fewer; smaller helpings | The EPYC's results followed its host's other tenants, and none of our settings |
| Turning address randomization off, so that 600 processes share the branch predictor | Members used 6 to 12% less processor time. We left the defence on |
| Huge pages for the program's code | 2% or less |

On 24 machines haste made no difference that we could see: 114 ms against 117 in one pair, and in another, stalled links decided.

## What is left
On slower processors the tour still falls behind, and stays there. An EPYC of 32 cores refused 15 to 24% (24 to 36% before, in turn; [data](../results/haste.csv)), and so did
[a slow set of 24 machines](many-machines.md). So did the Xeon, once its host slowed. In that state the root takes 0.7 of a core, and a request's way through the tree takes 20 to 50 ms, not 9.
So the root's cost for a counted request is what we would look at next. On the EPYC, giving the root precedence halved that delay, and did not end the collapse.

We designed, and [later built](leaps.md), a relay from a member straight to a member of the next cell, which that cell's hub would check when the object itself came. It would make a step as cheap
as a relay, and the lap about 30 ms. It needs up to a hundred more connections at each member, and turns that a hub must take back for another hub's failure.
