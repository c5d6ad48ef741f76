# Procedures

**Decision.** A call of a procedure is an ordinary request with an *offer* attached. If others wait for its objects when its turn comes, the hub
runs the body on its own node in place of granting the turn, and logs the result among the caller's accepted records. The hub runs only
what is quick and plain. Anything else *goes home*: the caller gets its grant, and runs the call as it would a closure.

## The problem
A hot object's lap takes about 12 ms / (1 - rate × visit), and a visit to a member is at least one wake-up. On slow or noisy hosts `shift-peak` is near that limit, and
no scheduler can pass it while the objects must go to the callers. So the caller may choose to let the call move. The main job stays closures.

## Whose transaction is it?
| Option | Verdict |
|---|---|
| The hub's node submits it as its own transaction, under an idempotency token; the caller sends it again in doubt | No change to the protocol. But each call gains an object and a write, and exactly-once rests on a clock, by which tokens are forgotten |
| The same, with a fixed set of receipts for each caller | No clock, but 600 × slots more objects, and a rule to keep an old process's late call from wiping a new one's receipt |
| The hub's node submits it, and its record counts as the caller's | One node's places would serve 25. It needs its own queue, push-back, deadlines and fairness, and a way to cancel on fencing |
| **It stays the caller's turn, and only the body moves** | Chosen. Admission, shares, fencing and view changes apply unchanged. And the hub decides late, when it knows whether moving pays |

Only the last was built; the others fell on paper.

## Exactly once
A closure's result never leaves its node, so the log need only say *whether* a record was accepted. A call's result must also survive the hub. Waiting until
the caller has it would put the caller back on the hot object's path. So the result is logged with the writes, in the object that lists the member's accepted records,
and stays there until the member says that it has collected it. A hub keeps 32 KiB of results for a member, and hosts no more of its calls beyond that.

From its offer a call is in doubt, like a record. A grant, the answer to `Attach`, or after a view change the log, ends the doubt. That has two costs:
- **A deadline needs a round trip.** The member sends `ExpireCalls` with its own time. The hub compares that with the deadlines in the offers, which are on the same clock, and answers with what has committed.
- **A caller that is cut off says `Unknown`** where a closure that had not run would say `Unavailable`.

Results have no record numbers. A parked call would have pinned `settled_below`, and been logged as an exception in every epoch for as long as it waited.

## Where the body runs
On the hub's event loop, under [the alarm](running-bodies.md), like any body. A thread of its own would cost the two wake-ups that moving was meant to save. So one body can hold up
the hub for 2 ms, and three rules bound the sum. Each sends calls home, so none needs an error of its own.

| Danger | Rule | Where |
|---|---|---|
| Many bodies of a few milliseconds | Beyond 50 µs each, procedures share an eighth of the hub's time | `hub/procedures.rs` |
| A body holds its objects and does not end, or gets no thread | It goes home after 25 to 50 ms, and that procedure is not hosted for 2 s | The same |
| Hung bodies take every thread, one each 2 s | Hosted calls may hold 8 threads of 32, and one procedure 4 | `runtime/procedures.rs` |

Errors and panics go home too. That costs a second run, but the caller gets its own error type, and not a string. A body that ends the process, by overflowing its stack,
cannot be contained. It can end one hub, and then its caller. Three rules keep it at that:

- A call is offered once.
- If it fails after its hub may have died of it, as at a deadline, its caller may send it again. So that member does not offer the procedure for a minute.
- A hub runs calls only while a majority and two more members answer and have caught up. That also bounds what a call does that is sent again through other members.

We did not catch the overflow and park the thread. It may hold the allocator's lock just then, and a body can end a process in other ways.

## Measurements
`shift-peak` on [modelled machines](machines.md), at 62d8c07: p99 in ms for seeds 91 to 93. Nothing was given up.
The command is `harbor sim workloads/shift-peak.toml --machines KIND --objects 200000 --warmup 1 --duration 2 [--procedures]`.

| | Quiet | Slow | Noisy | Uneven |
|---|--:|--:|--:|--:|
| Closures | 69, 67, 67 | 131, 139, 135 | 132, 159, 183 | 1,162, 889, 882 |
| Procedures | 65, 63, 67 | 109, 111, 101 | 222, 136, 157 | 539, 290, 351 |

So they help where the visits are the limit, and not where the hubs themselves stall: on noisy hosts the difference is within the spread of the seeds.

| Other work | Closures | Procedures | |
|---|--:|--:|---|
| `one-berth`, the storm is over in | 195 ms | 153 ms | Quiet machines, one seed, 200,000 objects |
| `zipf-80`, p99 after 3 s | 4.1 s | 2.8 s | Quiet, one seed. **Both have a backlog** |
| [One object, 4,000 times a second](../experiments/procedures/hot.toml), p99 | 126, 132, 160 ms | 65, 52, 56 ms | 24 real processes |
| [Bodies of 3 ms](../experiments/procedures/slow.toml): the bystanders' p99 | 120, 30, 25 ms | 80, 25, 32 ms | 6 real processes. The hub ran 243 to 305 bodies in 8 s |
| The same: their own p99 | 370, 340, 719 ms | 107, 473, 2,221 ms | Simulated, it is 29 to 33 against 30 to 35 |

The real runs were at bb7b333, on a 32-core EPYC that other work kept at a load of 65, so they are noisy.

On 23 freshly [drawn](../experiments/unseen/draw.py) workloads, the median stream's p99 did not change. The best fell to 0.21 of what it was, and the worst rose to 1.53.
That workload was overloaded either way, and with three other seeds the two were within 7%.

**Which calls to host.** [Hosting all](../experiments/procedures/host-all.patch) was as quick, in an early version, and saved a further 8% of the processor time.
We host only those that meet others: the rest then add no result to the log, and none of the user's code to the hub.

| p99 in ms | Quiet | Slow | Noisy |
|---|--:|--:|--:|
| **If others wait** | 64, 63, 62 | 105, 106, 108 | 117, 142, 171 |
| All | 63, 64, 63 | 107, 111, 110 | 128, 145, 114 |

## How we know
Three random runs in eleven make most of their transactions calls, including those that discover, confirm, overrun, or are unknown to the hub. A caller in doubt
does not know what its call read, so each run is recorded where it happens, and the checker takes at most one of them for the transaction.
With `RerunHostedCall` planted, a member ignores the results of a lost session, and at 5816699 seed 33 found it. `HostExpiredCall` took until seed 1773, so a story hunts it.

## Wrong guesses
- We first asked only whether anybody waits *behind* a turn. The last call of each chain then gave up its handoff to wait for the hub, and went home all the same.
- We expected hosting every call to overload the hubs. It costs them no more than the grants that it replaces.
- The cost model had procedures hold `zipf-80` at 133 ms. They do not. The time goes in the directory, and we have not traced why.
