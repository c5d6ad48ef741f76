# 72. A declared body is run again, where the rustdoc said that it is not

**Status:** open

**Found by.** The outside check of the promises, at 86b2857.

**How it showed.** A body that kept to its declared key, and took 300 ms, ran twice as soon as a rival wanted that key.

**Cause.** Every first turn was revoked after 200 ms, and cached objects were taken after 100. The rustdoc of `Transaction` and of Python's `atomically` said that such a body "is not run again however many others want them".

**Tried.** That cause is mended. A body that has not strayed has its objects for its whole time limit (`Txn::keeps_its_objects`): in a turn, in the cache, after a confirmation and after a wait. Three rules keep the other promises.
- A paused node is fenced for its silence, as before, whatever its turns may last.
- A run that has no thread gives its objects up by itself, after 200 ms, then 1 s, then 5 s. It has not begun, so that is no retry, and [bug 41](41-no-thread-keeps-a-hot-key.md) stays fixed.
- A `WATCH` turn asks for a short deadline (`Reads::Revocable`). Such a turn, or a strayed body's, hands nothing off once it has taken 100 ms. It may just have been revoked, and would take its followers' runs with it.

Rivals could also cost it a run if it wrote over 4 KiB, and its node's [budget](../large-values.md) of 16 MiB was spent: it gave its objects back while it waited for room. **That is mended.** It now waits with them (`admission/budget.rs`).
Those who have the shares may be queued behind it, so it goes without room whenever none of them has a record out. It has a line of its own, which gets as many bytes as the other.

**Rivals alone can still cost it a run if its key is that of a large collection, or of one that it makes large,** and so the bug is open. The parts cannot be declared, so the body lets go of its keys to fetch them. Three fixes were tried, and none is kept.
The first two ran on three real nodes, in a test build on a very busy machine, three times or more. 24 clients sent bodies that each declared a counter and a large queue, added to the one, and pushed on the other.

| | 960 bodies on one queue | 96 bodies of 50 ms on 24 queues |
|---|---|---|
| As it is | 892 to 922 lost runs, in 0.4 to 0.6 s | None, in 0.3 s |
| A declared body's first run is extended for parts | 863 to 918, in 0.3 to 0.4 s | None, in 0.3 s |
| It has the priority token from the start | None, in 1.4 to 1.5 s | None, in 4.9 s |

The extension passes this bug's test, and mends next to nothing. The first body that gives its turn back queues for the part, and so has the next one's extension withdrawn, and so on for as long as the load lasts. It went the same way with no cached objects, which cannot be extended.
The token keeps the sentence, so we cannot claim that nothing could. But bodies that share no key then wait for each other. In full:
- To keep the keys meanwhile can deadlock. A rival that declares the key and a part, as Redis commands do, is first in that part's queue and waits for the key. So an [extension](../extensions.md) must be withdrawn just when there are rivals.
- Reservations let an older holder in.
- The priority token would do, if it were taken before the body is called. But all such bodies would then go one at a time in the whole cluster, on whatever collections, for up to 5 s each.
  Every transaction that needs the token to keep its bound on retries would wait behind them. We think that the worse bug.
- Every operation reads the root, so whoever has that for writing could read the parts with no locks. But it must still get those that it writes, past the rivals in their queues.
  That breaks the one order on which handoffs and freedom from deadlock rest. To keep the changed parts in the root instead would change what every reader does, and holds only 1 MiB.

The third, *firm reservations*, is in 8ffb54bd. A body whose declared collection was large gave its turn back unread, and asked again with reservations up to the root, which only the priority token outranked.
It lost no run, but such bodies went one at a time, at several round trips each. Of 450 writers that came in 5 s, from sites 20 ms apart, 48 met a deadline of 2 s, where all do without it: [bug 1780](1780-declared-large-collection-falls-behind.md).
Nor did it reach Python, or a body that makes a collection large, drops one, or meets the token's holder.

What we would try is locks in two levels: nobody queues for a part before it has the collection's key. That changes every request on a large collection, and costs a Redis command a second trip.

A token's result that is [spilled](212-large-results-share-a-list.md) is fetched as a part is, and may cost a run in the same way.

These need more than a rival:

| If | Because |
|---|---|
| A node pauses or fails, or a link stalls | Its rival must commit, or a paused holder would freeze it. The body has then read an old value |
| Declared bodies on other keys of its node have over 64 MiB of writes waiting for the budget | Its run is dropped, with or without a rival |
| It waits for the budget until its turn has lasted 12 s | Its node's log or link has all but stalled |
| It has confirmed or called `block_on`, and a long body has its thread | [A run cannot change threads](../running-bodies.md#a-run-cannot-change-threads) |
| It is kept from its core, or from its thread, until its turn, or a recall of its cached objects, has lasted 12 s | That is a pause too |
| It declares only reads, and then writes or confirms | It began on a snapshot, which locks nothing. `lock_reads` avoids that |
| Its cell has a node of an older release | That node's slow turn may feed it as it is revoked. Such a hub also gives a woken waiter only 200 ms |
| It is a procedure, and its hub's run fails or is slow | That costs [one retry at most](../../docs/promises.md#procedures) |

**Test.** `a_slow_body_that_keeps_to_its_declared_objects_is_not_run_again` in `crates/sim/tests/threads.rs`, and the five after it. Three fail without the first rule, one without that on handoffs, and bug 41's without that on threads.
[The random run](../starvation.md#the-random-run) checks it too. The first reproduction no longer shows.
Nine old stories used a slow declared body to get a turn revoked: seven in `turns.rs`, and one each in `slow_links.rs` and `readers/roll_calls.rs`. That body is now `revocable()`, and nothing else in them has changed.
So are the random runs' tardy bodies, and a third of their others.
`large_writers_of_one_declared_object_do_not_cost_each_other_a_run` in `crates/sim/tests/large_values.rs` and the five after it are for the budget. Four fail if the body gives its objects back.
One fails if it waits for shares that are behind it, one if it ignores its deadline, and one if either line always goes first. The random run now checks large writers too, until a run is dropped.
`a_body_that_declares_a_large_queue_is_not_run_again` in `crates/harbor/tests/library/collections.rs`, and the one after it, are expected to fail.
They wait until their rival is queued. Before that, the first missed the bug in 14 runs of 60.

**Review.** Run. A second reader broke the fix twice. Both are mended, and each test failed first.
- A body that waited for a GIL kept its *cached* objects for ever: it never meets its time limit, and no hub times a recall. It now loses them after 12 s, as it would a turn. See `a_body_that_is_kept_from_running_does_not_keep_cached_objects_for_ever` in `crates/harbor/tests/library/threads.rs`.
- An extension restarted the 100 ms of the rule on handoffs, but not the hub's deadline. So a declared follower could lose a run. See `a_declared_body_is_not_fed_by_an_extended_turn_that_is_revoked_as_it_ends`.
A tester ran about 40,000 transactions with writes of up to 900 kB on three real nodes, through 20 faults. With no fault, and links of 300 Mbit/s or more, no declared body ran twice; before, up to 77% did. Another found [bug 153](153-declared-body-meets-an-expired-key.md).

The fix had also [blunted four old tests](../changed-tests.md#since-86b2857), which are mended. Twenty stuck bodies on one key kept a writer waiting for 101 s, and no deadline, snapshot, other key or view suffered.
A node whose threads *stay* taken, by a stream of long bodies, still keeps a hot key for one wait after another. Behind 200 of its clients, with bodies of 4 s on 32 threads, a rival waited 24 s. With this fix switched off it waited 19 s.
The mixed cluster was only read. The wait for the budget awaits a second reader.

**Cost.** A declared body that is stuck keeps its keys for 5 s, where it lost them after 200 ms. One that is kept from running keeps them for 12 s. Several on one key do so one after another.
One that waits for the budget holds its rivals up meanwhile, and takes room in its member's window. Up to 128 MiB of writes may wait in a node's memory, where it was 64. No format has changed.

**Known issue.** A body that keeps to its declared keys may still be run again because others want them: if one is a large collection, or it makes one large. Give no body an effect outside its transaction.
