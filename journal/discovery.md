# Discovery: bodies that find their objects as they run

**Decision.** A body that wants one more object hands its turn back and asks for the larger set. If what it has read changed
meanwhile, it starts over inside the new turn. After such a loss it is a *holder*: the directory **reserves** what it has read against
writers, [first at its hub and then higher up](local-conflicts.md). At its sixth retry it takes the one **priority token**, under which it cannot lose. A Redis script first gets a *dry run*, so that
most fetch all their keys in one trip. For bodies that walk the same list, a member *reads ahead*. A `get` fetches for writing if that call is usually followed by a write.

A second run may now [keep its turn](extensions.md) while it fetches what nobody else wants. A long run [reads on in a snapshot](reading-on.md), which ends the square that is described below.
The figures below are from when only the root held reservations, and [the sweep](sweep.md) was the scheduler. The plot calls reservations *guards*.

## The problem

A declared transaction joins all its queues in one step, so it cannot deadlock and never retries. A body that computes each
key from the last value cannot do that. If it held one object while waiting for the next, it could deadlock. If it holds
nothing, someone may write in between. We chose to hold nothing, and to compare values at each new turn, so a body never sees
two objects from different moments.

## What failed first

At first there was nothing between a random delay and the token. On real processes on a busy machine, `chase.toml` had 3.7
retries a commit, and transactions piled up for the token, which served 25 a second.

We had assumed that a rising priority protects a body. It only let it skip parking. The chance of losing depends on the time
between its two turns, and priority did nothing about that, so the seventh attempt was as likely to fail as the first.

## Reservations

While a holder's turn lasts, the root holds back transactions that would write its objects. The body's next request
leaves its hub before the news that the turn is over, so the reservations pass from turn to turn without a gap, and need no timer.
Those who wait claim nothing, and wait only for someone of higher rank, which goes by age. That is the Greedy manager's rule, with waiting in place of aborts.
The figures in this section are of our first reservations, which [failed where they were needed most](#hot-keys).

![Discovery with and without reservations](../results/plots/discovery.svg)

`chase.toml` at full rate in the simulator ([data](../results/discovery.csv)), with hops slowed by pacing the links. Each
cell is p99 in ms; retries a commit; uses of the token in about 8,000 transactions; and the *declared* stream's p99.

| Reserving after | no pacing | 4 ms | 10 ms |
|---|---|---|---|
| never | 110; 0.29; 6; 19 | 519; 0.59; 65; 25 | 9,861; 0.95; 226; 33 |
| 3 losses | 111; 0.28; 0; 19 | 278; 0.56; 0; 48 | 913; 1.18; 14; 160 |
| **2 losses** | 105; 0.26; 0; 20 | 287; 0.55; 0; 58 | 925; 1.25; 8; 225 |
| 1 loss | 110; 0.26; 0; 31 | 245; 0.49; 0; 69 | 962; 1.22; 4; 341 |

Reservations take away the collapse, and others pay for it. We expected the first loss to be the best moment, but it costs the declared
stream half again even on a quick network. We also expected fewer retries throughout. With the slowest hops there are more, and the
target of one a commit is missed: a body that waits for a reservation has given up its own objects meanwhile.

On 48 real processes (a 32-core Xeon virtual machine, 8 s at full rate) there were 0.30 retries a commit and 4 at most, with p99
122 ms. The token was never used.

## Hot keys

[The fourth audit](audit-runs.md#the-fourth-audit) found that 100 bodies a second on ten hot keys held up all who declared those keys, for seconds. The simulator showed the same
(*hot* below). There were two causes, and each fed the other.

- **Reservations stood down just where they were needed.** None was made against a crowd, lest it stop a tour. A reservation barred only the younger, and a crowd that has queued is
  older. And a writer whom its own hub or site could admit never came by the root, so in a cluster with one hub reservations did nearly nothing. So every body that met a hot key ended at the token.
- **The token broke the tour.** Those who had waited for the token's holder were all admitted at once, as they had come, so that the next holder could not overtake them. That is a queue of hundreds of long moves (in a story,
  479 for 480 requests). The next holder stood at its end, with its pins down, while the next hundreds gathered. On real processes the token passed three times a second.

| Option | Verdict |
|---|---|
| Keep the turn while fetching one more object, and give it up after a time-out | From one hot key to another it would nearly always deadlock, since the second queue holds those who wait for the first. [Built later](extensions.md), for objects that nobody else wants |
| Put a body at the head of a queue | Not built. The directory knows where a queue ends, and not where its object is |
| Let the tour stand still at a reservation | Not built. Every hot object would wait for every holder |
| Several tokens | That is what holders are, once they have ranks |
| **Reservations that hold, and one way to wait** | Chosen |

Now a body waits for its lap like anyone, and its reservations begin when it is admitted. One that has waited for another holder [takes over at once](bugs/152-storm-takes-a-lap-for-each-body.md). Its further requests skip the admission queue and the tour. The vertices below send writers of its objects up to the root. A holder ranks as if it
were a second older than it is. The token's holder is merely one that outranks all. Whoever has waited goes back to the scheduler, and the token rests until they have been admitted.

Simulated, seed 1, as p50 / p99 in ms. [*Hot*](../experiments/discovery/hot.toml) is the audit's load on 120 nodes, with no fault, for 7 s. *Six times* has 600 such bodies a second, for 5 s.

| | Hot: declared | discovering | Six times: declared | discovering |
|---|--:|--:|--:|--:|
| With no such bodies | 27 / 214 | | | |
| Before | 539 / 3,509 | 444 / 8,023 | 1,192 / never | 1,590 / 21,497 |
| The token mended, and no reservations at all | 29 / 141 | 28 / 742 | | |
| Reservations that hold | 28 / 106 | 28 / 186 | 373 / 3,706 | 174 / 6,441 |
| And no random delay from the third retry | 28 / 97 | 29 / 153 | 171 / 2,335 | 116 / 4,983 |
| And *precedence* | 27 / 100 | 28 / 211 | 45 / 1,021 | 33 / 2,627 |
| And [remote handoffs](remote-handoffs.md), since removed | 25 / 69 | 26 / 112 | 41 / 630 | 31 / 2,064 |

- **Precedence** we had not foreseen. A writer of two hot objects needs both unreserved at once, and holders took turns on them until its age had beaten their head start. Now no younger body becomes a holder on what a delayed request would write.
- **The head start** matters only near overload. With none, declared p50 at six times was 995 ms; with 0.4, 1 and 3 s, it was 608, 320 and 131, but at 3 s the p99 rose by half. (These had reservations from the first loss on a hot object.)
- **Reservations from the first loss** help those bodies (p99 123 ms against 186), but cost `chase.toml`'s declared stream half again in p99 (31 ms against 20), as they did before. From the first stray, on hot objects only, they made the overloaded cases far worse. So only a body that meets [a storm at its own member](bugs/71-storm-has-more-aborts-than-commits.md) has them so early.
- `chase.toml` itself went from 32 / 109 to 32 / 103 ms, and its declared stream from 16 / 20 to 16 / 19.
- We cannot explain why the declared p99 is *lower* with these bodies than without. The storms end sooner, too.

**Real processes gain less.** On 120 of them (a 32-core Xeon virtual machine, busy with other work), old and new in turn, the declared stream went from 1,545 / 10,170 to 186 / 5,337 ms, and in another run 85 / 3,362. Until a storm upsets it, the longest wait is about
0.5 s, where it was over 3. But **after a storm some requests still waited 6 to 11 s.** With the audit's faults, the longest wait fell from 32 s to 6. The token is all but unused, so the cause is another. Hops are slower there, and so are holders. We suspect that each reservation
on the stormed object sends its whole crowd back to the scheduler, where it loses its place in the lap, and have not shown it. The simulator has the like with 30 ms between sites (254 / 2,596 ms).

Holders that have queued as long as the crowd outrank it, so we tried ranking a holder by when it became one. In two pairs of real runs that took the declared p99 from 5,690 to 2,872 ms, and from 3,158 to 877. But holders then lose more, and
go back to the token: the simulator's overloaded cases were two to six times worse for the declared (1,925 ms against 630, at six times). We did not keep it. It is a trade-off that deserves more runs.

## A dry run of a script

Most scripts that declare no keys do not chase values: their keys come from `ARGV`. Fetching those one by one costs a lap and a retry for each hot one. So at its first key that is not at hand, a script runs on as if such keys
were missing. All that comes of that is the list of keys, which are fetched in one trip. A Rust body cannot be treated so, since it could act on the made-up state, and we promise that it sees none. A script has no way to.

A script gets two dry runs at most, for 10 ms and 16 keys, and only if it has run for under 10 ms. The audit's 800 clients on 9 nodes with one hub, for 12 s with no fault; one run each, beside another cluster. Times are p50 / p99 / longest, in ms.

| | Commits a second | Scripts that declare nothing | Scripts that declare all |
|---|--:|--:|--:|
| Before, twice | 7,600; 7,000 | 285 / 2,432 / 4,106; 318 / 2,042 / 4,992 | 70 / 527 / 1,250; 72 / 492 / 979 |
| Reservations that hold, without precedence | 9,800 | 66 / 1,069 / 1,928 | 35 / 1,205 / 1,936 |
| With precedence and dry runs | 9,600 | 63 / 618 / 1,264 | 70 / 635 / 1,282 |

The two kinds now wait alike. The longest waits come when the audit's slow scripts hold a contended key for 150 to 260 ms, several in a row. One price is that the audit's scripts now seldom reach reservations: only its slow scripts and `WATCH` loops do.

## Reading ahead

A thousand buyers each take the first free of 100 seats, declaring nothing. Once [they held no threads](running-bodies.md), all committed, but in 4 to 9 s.
We expected a queue for the token, and there was none: nobody retried more than twice. The cost was 100,000 turns, on 50 objects each, and the profile was flat.

So a member notes which discovery followed which. When that has foretold a body's discovery twice running, it asks for those that came next too, eight for each that the run has read.
They are ordinary objects of an ordinary turn: a wrong guess costs a needless fetch, and never a retry. If a guess breaks the limit on size, it is dropped.

That alone gained little. The crowd took each step together, just behind whoever had bought the last seat, so there was never anything ahead to read.
Now a writer that has followed others for eight objects becomes a holder, and holders go one after the other.

Seconds, for 1,000 buyers, on a 32-core Xeon loaded by other work:

| | `get`: 1 node | 3 nodes | `get_for_update`: 1 node | 3 nodes |
|---|--:|--:|--:|--:|
| Neither | 3.9 | 9.2 | | |
| Reading ahead | 2.5; 2.6 | 3.6; 4.8 | 4.4 | 13.2 |
| **And reservations for followers** (7 runs; 3) | 0.30 to 0.90 | 0.74 to 1.03 | 0.32 to 0.40 | 0.65 to 0.72 |

| Not built | Because |
|---|---|
| Steps that name only the new object | Holders would still take 100,000 round trips, one after the other |
| Handing a body the objects of another's last turn | They are stale just where it matters, and each such read costs a retry |
| Making followers sleep until the leader ends | Bodies that share only their first few objects would wait for each other |
| Serving the walk from cached copies | An object is cached only when nobody waits for it |

A walk that nobody has made before still costs n² / 2 claims: one body that discovered 9,990 objects one by one took 21 s, about 7% of it in its own `Tx`, which counts against its time limit.
A thousand that only read, setting out together down a fresh list of 100, took 1.0 s on one node. `tx.prefetch` is the cure for both.

## Reading and then writing

`get` and then `set` of an undeclared key took two trips: one for a copy, and one for the right to write. The run could be lost between them.

| Option | Verdict |
|---|---|
| Always fetch for writing | Readers of a popular object would queue, and take each other's copies away |
| Grant writing if nobody else has a copy, as a processor's cache does | It helps only the first use. Afterwards the object is with its last writer, who keeps it and lends a copy |
| Remember for each object whether its readers wrote it | Most objects are used too seldom to have a history at any one node |
| **Remember it for each call of `get`, in each type of closure** | Chosen. It is 45 lines in the library, and the protocol does not change |

A call that has never run guesses that it will write, and one run that does not puts that right. A call that writes only now and then fetches a copy, and those writes take two trips as before.
Redis scripts do not use this: their dry run shows the modes, unless a missing key ends it early.

## At most 8 retries

A retry is a run beyond the first, or a turn taken away. Once failures stop there are six causes, all on one counter:

1. **A handoff fell** with the turn before it. Only a first try takes handoffs, so this happens once at most.
2. **The turn was revoked.** A body that has not strayed has [the longest deadline at once](bugs/72-declared-body-runs-again.md). For any other, each revocation earns a longer one. The third deadline, and every one from the fifth retry on,
   outlasts the body's time limit and its longest wait for a thread, so the body ends, fails or stands aside first. Only one that [waits anew after each confirmation](bugs/60-confirming-body-is-retried-without-end.md) can outlast that, or one that is [kept from its core](running-bodies.md#what-a-body-is-charged).
3. **Something that it read has changed.** The new run has all its objects in hand, so it can lose again only by straying.
4. **A long body held up its thread**, while it was suspended there. [It starts over](running-bodies.md#a-run-cannot-change-threads), and at its sixth retry takes the token, and a thread to itself.
5. **It waited for its member's [budget](large-values.md)**, and lost its run meanwhile. It then keeps its share, so this happens once at most.
6. **A key that it had read expired** while it waited for another. Under the token it waits for those that are about to, and if it still loses, [all other writers stop](bugs/154-keys-that-keep-expiring-cost-retries.md) for its next run.
   Or it had used the time, and [had its turn back too late](bugs/274-run-stands-with-its-old-time.md), which does not matter under the token.

A run is also dropped if its node has [no room for its values](bugs/45-runs-keep-their-values.md) between turns, which leads to the token like cause 3. And one that was [refused for memory](bugs/30-refusals-from-old-values.md) runs once more if there is room after all, as does one that was found too large by a hub whose session has ended.

So a body that never strays, and is never held up, has 4 retries at most. On a healthy node, rivals alone can cause none. Any that comes to its sixth, whatever the cause, gives up everything, and queues for
the token. The holder's requests are admitted at the root, and pin their objects on the way down. No vertex admits a writer
of a pinned object, so nothing that the holder has read can change. Those who wait for it claim nothing, so it never waits for them. That run commits. The published bound of 8 leaves two to spare, and the simulator's random runs assert it.

## A bound on waiting

Let *t* be the longest turn with its travel, and *n* the most transactions open at once, which each node's intake limits. Without
failures, a request waits at most for these, each of them finite:

| For | At most | Because |
|---|---|---|
| Reservations, at each of three levels | The remaining turns of transactions born up to a second after it (4 s, if it would be a holder itself), and after each a lap | It never waits for a younger holder than that |
| Precedence, if it would be a holder | Older requests' admission | It never waits for a younger one |
| Its member's rest, if that lags | 3 s | |
| A tour | A lap, of at most *n* turns; again after each move to a separate tour, and after each of up to 3 times that it is set aside | The cursor skips no stop, and takes only what was there when it came |
| A pin | One holder | Those who waited go before the next holder |
| Its queues | *n* turns | All queues agree with one order, and nobody is put ahead |

So a declared transaction that meets no reservation, pin or separate tour waits O(*nt*) at each of the three levels, and usually one lap or
nothing. A body that discovers *m* objects makes at most *m* + 1 requests a run, in at most 9 runs. The token goes to the oldest, so
it adds at most *n* holders' runs. The rows on rests and tours are as the sweep had them: [the ring](ring.md) and [slow members](slow-members.md) have today's rules. These are worst cases, and far from tight.

That argument left out most of the queues, and [bugs 57 to 66](bugs/README.md) were in those. [Another entry](starvation.md) has them all.
