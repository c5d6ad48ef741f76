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
cannot be contained. So a call is offered once: it can end one hub, and then its caller, but not each hub in turn.

## Measurements
`shift-peak` on modelled machines, p99 in ms for seeds 91 to 93 (`--objects 200000 --warmup 1 --duration 2`):

| | Quiet | Slow | Noisy |
|---|--:|--:|--:|
| Closures | 69, 68, 68 | 128, 145, 131 | 142, 151, 211 |
| **Calls, hosted if others wait** | 64, 63, 62 | 105, 106, 108 | 117, 142, 171 |
| Calls, all hosted | 63, 64, 63 | 107, 111, 110 | 128, 145, 114 |

## How we know
Three random runs in eleven make most of their transactions calls, including those that discover, confirm, overrun, or are unknown to the hub. A caller in doubt
does not know what its call read, so each run is recorded where it happens, and the checker takes at most one of them for the transaction.
With `RerunHostedCall` planted, a member ignores the results of a lost session, and seed 33 fails. `HostExpiredCall` took until seed 1773, so a story hunts it.

## Wrong guesses
- We first asked only whether anybody waits *behind* a turn. The last call of each chain then gave up its handoff to wait for the hub, and went home all the same.
- We expected hosting every call to overload the hubs. It costs them no more than the grants that it replaces.
