# Discovery: bodies that find their objects as they run

**Decision.** A body that wants one more object hands its turn back and asks for the larger set. If what it has read changed
meanwhile, it starts over inside the new turn. After two such losses the root **guards** what it has read against younger
writers. At its sixth retry it takes the one **pin token**, under which it cannot lose.

## The problem

A declared transaction joins all its lines in one step, so it cannot deadlock and never retries. A body that computes each
key from the last value cannot do that. If it held one object while waiting for the next, it could deadlock. If it holds
nothing, someone may write in between. We chose to hold nothing, and to compare values at each new turn, so a body never sees
two objects from different moments.

## What failed first

At first there was nothing between a random delay and the token. On real processes on a busy machine, `chase.toml` had 3.7
retries a commit, and transactions piled up for the token, which served 25 a second.

We had assumed that a rising priority protects a body. It only let it skip parking. The chance of losing depends on the time
between its two turns, and priority did nothing about that, so the seventh attempt was as likely to fail as the first.

## Guards

While a guarded body's turn lasts, the root holds back younger transactions that would write its objects. The body's next request
leaves its hub before the news that the turn is over, so the guards pass from turn to turn without a gap, and need no timer.
Those who wait claim nothing, and wait only for someone older. That is the Greedy manager's rule, with waiting in place of aborts.

![Discovery with and without guards](../results/plots/discovery.svg)

`chase.toml` at full rate in the simulator ([data](../results/discovery.csv)), with hops slowed by pacing the links. Each
cell is p99 in ms; retries a commit; uses of the token in about 8,000 transactions; and the *declared* stream's p99.

| Guarded after | no pacing | 4 ms | 10 ms |
|---|---|---|---|
| never | 110; 0.29; 6; 19 | 519; 0.59; 65; 25 | 9,861; 0.95; 226; 33 |
| 3 losses | 111; 0.28; 0; 19 | 278; 0.56; 0; 48 | 913; 1.18; 14; 160 |
| **2 losses** | 105; 0.26; 0; 20 | 287; 0.55; 0; 58 | 925; 1.25; 8; 225 |
| 1 loss | 110; 0.26; 0; 31 | 245; 0.49; 0; 69 | 962; 1.22; 4; 341 |

Guards take away the collapse, and others pay for it. We expected the first loss to be the best moment, but it costs the declared
stream half again even on a quick network. We also expected fewer retries throughout. With the slowest hops there are more, and the
target of one a commit is missed: a body that waits for a guard has given up its own objects meanwhile.

On 48 real processes (a 32-core Xeon virtual machine, 8 s at full rate) there were 0.30 retries a commit and 4 at most, with p99
122 ms. The token was never used.

No guard is posted on an object with a crowd parked on it: that would stop a tour for several round trips, for one transaction.
Guards are also only the root's, so a writer that a site or hub can admit by itself gets past. Neither matters to the bound.

## At most 8 retries

A retry is a run beyond the first, or a turn taken away. Once failures stop there are three causes, all on one counter:

1. **A relay fell** with the turn before it. Only a first try takes relays, so this happens once at most.
2. **The turn was revoked.** Each revocation earns a longer deadline. The third deadline, and every one from the fifth retry on,
   outlasts the body's time limit, so the body ends or fails first. Later retries never have this cause.
3. **Something that it read has changed.** The new run has all its objects in hand, so it can lose again only by straying.

So a body that never strays has 3 retries at most. One that strays and comes to its sixth gives up everything, and queues for
the token. The holder's requests are admitted at the root and pin their objects on the way down. Every vertex holds back all else
that wants a pinned object, so nobody is in line behind the holder: nothing that it has read can change, and nobody whom it waits
for can be waiting for it. That run commits. The published bound of 8 leaves two to spare, and the simulator's random runs assert it.

## A bound on waiting

Let *t* be the longest turn with its travel, and *n* the most transactions open at once, which each node's intake limits. Without
failures, a request waits at most for these, each of them finite:

| For | At most | Because |
|---|---|---|
| Guards | The older transactions' remaining turns | It never waits for a younger one |
| Its member's rest, if that lags | 3 s | |
| A tour | A lap, of at most *n* turns; again after each move to an exile's tour, and after each of up to 3 times that it is set aside | The cursor skips no stop, and takes only what was there when it came |
| A pin | One holder | Those who waited go before the next holder |
| Its lines | *n* turns | All lines agree with one order, and nobody is put ahead |

So a declared transaction that meets no guard, pin or exile waits O(*nt*) at each of the three levels, and usually one lap or
nothing. A body that discovers *m* objects makes at most *m* + 1 requests a run, in at most 9 runs. The token goes to the oldest, so
it adds at most *n* holders' runs. These are worst cases, and far from tight: they show that nobody starves, and no more.
