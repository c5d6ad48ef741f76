# Redis connections in the simulator

**Decision.** Three random seeds in seven also run Redis clients, against the real sessions, commands and keyspace. What the clients saw must
be explained by one order of commands on a single server. Two use strings; the third uses lists, sets, sorted sets and blocking pops. The code is in `crates/sim/src/random/redis/`.

## The problem
Two ways to lose an update with `WATCH` went unseen through all our campaigns. The simulator ran imitations of bodies, and knew nothing of marks. The
tests of the Redis layer ran on real threads, where a fault hits a window of one epoch only if somebody has thought of it.

## Choices
**The real code, and no imitation.** Both bugs were in the layer that an imitation would have replaced. So a session is a future that
starts no thread, and reaches its node and clock through `Host`. Its bodies run on the library's own `Tx`, each on its stack, with the
simulator's wall clock and dice. Scripts and the commands over all keys are left out: they use the machine's clock and threads.

**Among the ordinary traffic,** so that they meet every fault and ambush. Seeds with a memory limit have no Redis clients.

**A search, not the benchmark's checker.** That one needs each write to follow a read, and so allows no deletion. Bug 13 is about deletions.

| Option | Verdict |
|---|---|
| Log each write to a list, in the same block | Gives the order at once, but no lone command and no expiry is tested |
| Take the order from Harbor | Missing keys have no version, and the check would lean on what it checks |
| Search for an order (Wing and Gong), with a cache of dead ends | Chosen. Writes in doubt would make it exponential, so none is left in doubt: see `history.rs` |

The model has `WATCH` as Redis has it: a write between the `WATCH` and an `EXEC` that succeeds is wrong, even if it is undone. A value that was refused,
or applied twice, comes from nowhere. Keys expire within the clocks' skew, and stay gone. A failed `EXEC` is always allowed; but once faults
have stopped, a prompt loop may have only 8. So a needless failure now and then is not noticed.

## Making rare things common
Each bug was put back, and counted on seeds that have Redis clients.

| Bug, and what the clients did | Seeds that failed |
|---|--:|
| 13, marks kept uncommitted: some clients dawdle until their turn is gone | 14 of 100; later 10 |
| 1, `WATCH` answered early: the same | 0 of about 300 |
| and faults aimed at the hub of a block under way | 1 of about 500 |
| and an `EXEC` timed to come at about its deadline | 0 of about 950 |
| and instead **sent in the very step in which the hub revokes a turn** | 2 of 242; later 3 |
| A refused `EXEC` forgets its `WATCH`: real faults only | 0 of 242 |
| and one transaction in 30 is refused, or its answer lost, in some waves | 27 of 242 |

We had taken bug 1 to need a lost epoch. It needs no fault: a turn that is revoked as it ends has already relayed its write, and commits it later.
That window is one trip to the hub, which no dice hit.

A seed with Redis clients takes 171 ms (median of 856; mean 393, worst 29 s). One without takes 66 ms (of 358; mean 163).
Both are from the development build on a 32-core Xeon, loaded by other work.

## Collections and blocking pops
The same clients, with the same blocks and `WATCH` loops, push, pop, move and list. Items are padded, so that a few make a collection split, and at the end no part may be left.
A pop with a timeout would hide a lost wake-up, since its last run finds the item. So some pops wait for ever, each paired with a later push: one wake-up lost leaves the run stuck.
Other clients hang up on a pop and only then push. The history has no such pop, so the item must still be there.

**Wrong guess:** that a push in doubt could be treated as a write in doubt is. A string is soon overwritten, which shows it; a member of a cold set stays unseen to the end, and each such member doubles the
states. One seed in 500 took 339 s. Now all these clients' jobs have tokens, and the worst of 500 takes 11 s, with a mean of 0.6 s (32-core EPYC, busy). 1,500 fresh seeds passed; the slowest took 79 s, in the simulation and not in the search.

| Bug put in | Seeds that failed |
|---|--:|
| A pop is not cancelled when its client hangs up | 37 of 50 |
| It is cancelled, but its body does not look | 4 of 100 |
| `LoseWatchedCopy`: a hub does not fetch again what its waiters read | 11 of 50 |
| `WakeOnlyOne` | 0 of 50. That one is left to `harbor sim --waiting` |

## What it found
- On its first run, an expired key that came back within a turn. `Tx::commit_retaining`, then new, left the run with the old value. All the real-process tests had passed.
- Our executor swallowed panics, so a failed check showed as a client that was stuck. They are now passed on.
- Clients kept their connections to nodes that had been removed, and waited 8 s for each refusal until the run counted as stuck. Such connections now close.
