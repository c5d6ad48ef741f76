# 72. A declared body is run again, where the rustdoc said that it is not

**Status:** fixed

**How it showed.** A body that kept to its declared key, and took 300 ms, ran twice as soon as a rival wanted that key.

**Cause.** Every first turn was revoked after 200 ms, and cached objects were taken after 100. The rustdoc of `Transaction` and of Python's `atomically` said that such a body "is not run again however many others want them".

**Fix.** A body that has not strayed has its objects for its whole time limit (`Txn::keeps_its_objects`): in a turn, in the cache, after a confirmation and after a wait. Three rules keep the other promises.
- A paused node is fenced for its silence, as before, whatever its turns may last.
- A run that has no thread gives its objects up by itself, after 200 ms, then 1 s, then 5 s. It has not begun, so that is no retry, and [bug 41](41-no-thread-keeps-a-hot-key.md) stays fixed.
- A `WATCH` turn asks for a short deadline (`Reads::Revocable`). Such a turn, or a strayed body's, hands nothing off once it has taken 100 ms. It may just have been revoked, and would take its followers' runs with it.

A declared body can still be run again, but never for a rival's sake alone:

| If | Because |
|---|---|
| A node pauses or fails, or a link stalls | Its rival must commit, or a paused holder would freeze it. The body has then read an old value |
| It writes over 4 KiB, and its node's [budget](../large-values.md) of 16 MiB is spent | It must not hold others up while it waits for room. Beyond 64 MiB its run is dropped, with or without a rival |
| It has confirmed or called `block_on`, and a long body has its thread | [A run cannot change threads](../running-bodies.md#a-run-cannot-change-threads) |
| It is kept from its core, or from its thread, until its turn has lasted 12 s | That is a pause too |
| It declares only reads, and then writes or confirms | It began on a snapshot, which locks nothing. `lock_reads` avoids that |
| It is a procedure, and its hub's run fails or is slow | That costs [one retry at most](../../docs/promises.md#procedures) |

**Test.** `a_slow_body_that_keeps_to_its_declared_objects_is_not_run_again` in `crates/sim/tests/threads.rs`, and the four after it. Three fail without the first rule, one without that on handoffs, and bug 41's without that on threads.
[The random run](../starvation.md#the-random-run) checks it too. The first reproduction no longer shows.
Nine old stories used a slow declared body to get a turn revoked: seven in `turns.rs`, and one each in `slow_links.rs` and `readers/roll_calls.rs`. That body is now `revocable()`, and nothing else in them has changed.
So are the random runs' tardy bodies, and a third of their others.

**Review.** Left for a second reader.

**Cost.** A declared body that is stuck keeps its keys for 5 s, where it lost them after 200 ms. Several on one key do so one after another. No format has changed.
