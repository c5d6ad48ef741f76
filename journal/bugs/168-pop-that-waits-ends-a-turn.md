# 168. A `WATCH` loop whose blocking pop waits in each attempt may lose for ever

**Status:** fixed

**Found by.** A tester of the fixes in the Redis layer.

**How it showed.** Beside two busy writers, a loop that sent `BLPOP none 0.005` before its `MULTI` never ended.

**Cause.** A pop that found nothing ended its connection's turn, which could otherwise keep out the push that it waits for. A command that was refused with `-OOM` ended the turn too.

**Tried.** Both are mended, but for the corners below.
- After an attempt whose pop found nothing, the turn is pinned and holds only the watched keys, for reading. The pop [waits beside it](../watch.md#pops-that-wait).
- If a turn holds the list all the same, a pop that times out before the turn would sleeps inside it.
- A confirmation that a full cluster refuses keeps its turn. `Tx::commit_retaining` then fails with `OutOfMemory`, and the run goes on without those writes.

What is left is a turn that holds the list, and a pop that would outlast it. A script may use any key, so it runs in the turn, and so does all that follows it. So does a command on both the list and a watched key.
A run cannot give back one object and keep the rest, so that turn ends. The same costs one more failure if a loop's pop finds nothing for the first time in its second attempt.
And with 3,000 rivals that each write both the list and the watched key, a pop beside the turn did not get its item in time. By reading, they fill the list's share of places while they wait for the turn. With 20 it does.
So a pop goes beside the turn only once one has had to wait: a loop whose pops find their items would otherwise lose its bound in such a storm.
A watched key that is missing needs a placeholder, and so is held for writing. A rival that reads it, and writes what the loop then wants beside its turn, closes a cycle that only the turn's timer ends.
In a simulated crowd that kept deleting its keys, such a loop failed 3 times, and one attempt of others took 2.1 s.

We tried running a command beside the turn if it only reads, and names both a watched key and another. The open test's loop then failed once, and not 9 times.
But a read of a large collection may take a turn, and then waits for a watched key that is missing, which its own loop holds for writing.
A loop with `SUNION` of such a key and a large set went from 1 failure to 9. So that was undone.

A turn also still ends at two [published limits](../../docs/redis.md#limits): if a reply must wait for room, or in a full cluster if a placeholder is over its quota.

**Test.** In `crates/sim/src/random/redis/watch_bound.rs`, `a_loop_may_wait_in_vain_for_an_item`, `a_loop_may_wait_in_vain_on_a_list_that_its_turn_holds` and `a_loop_may_wait_for_an_item_that_comes` each lost 9 times before.
So did `a_watch_loop_keeps_its_bound_though_a_command_is_refused_for_memory` in `crates/redis/tests/redis/limits.rs`, in each of three ways. `a_turn_goes_on_without_the_writes_that_were_refused` is beside it.
`loops_that_write_each_other_s_keys_and_wait_for_items_do_not_block_each_other` has a crowd of such loops. `a_loop_may_wait_for_an_item_after_a_command_on_both_the_list_and_a_watched_key` is expected to fail.

**Review.** The first fix held the watched keys for writing, and in a mixed crowd its author found that cycle on any key.
`a_pop_beside_a_turn_waits_for_nobody_who_waits_for_that_turn` failed first. Loops with such pops and refusals ran on three processes in a full cluster through 58 faults, and their counters stayed exact.
A tester sent 21,000 writes before `MULTI` to a cluster that kept filling, through 29 faults, and 1,235 pops through 17. The counts were exact, and no loop failed over 4 times, where one had failed 465.
But the fix had a new bug. Twenty idle workers, each waiting a second for an item, took pinned turns in vain, and held up an unrelated loop for 8 s. Their penalties then kept their own `WATCH` waiting for 31 s.
Now a wait that no turn would outlast earns none, and a turn that runs out beside a pop bars only turns of that kind. `idle_workers_take_no_turns_that_their_pops_would_outlast` and the test after it failed first.
Another tester found that this mend held for idle workers, and for 528 pops through 17 faults. But under the new bar a prompt loop failed 321 times in a row. So it was made to wait for the bar to end after three failures, as under the other.
`a_prompt_loop_keeps_its_bound_though_its_pops_have_outlasted_turns` failed first.

A second reader broke that mend twice, in the simulator.
- A loop whose pops wait only in every other attempt failed 100 times of 100. It took ordinary turns in between, and each began the count of failures anew. Now every prompt failure under a bar counts.
  `a_prompt_loop_keeps_its_bound_if_only_some_of_its_pops_wait` failed first. In 80 runs of 100 prompt attempts, mixed at random, no barred loop then failed over 4 times.
- A worker whose items came at random, ten a second, waited 63 s in one `WATCH`: a few long gaps had doubled its bar. Now the third failure earns a turn at once.
  `a_prompt_loop_whose_pops_have_outlasted_turns_does_not_wait_for_the_bar_to_end` failed first. Among 20 workers with an item a second each, the longest `WATCH` fell from 59 s to 1.6. That of an unrelated pinned loop stayed at 1.4 s, and its mean rose from 24 ms to 49.

A tester found that these two mends held in 558 attempts under a bar, with at most 3 failures in a row.

**Cost.** The turns of such loops go one at a time in the whole cluster, and hold their keys while the pop waits, as for a client that thinks. A pop that sleeps inside a turn keeps pushes out, and so may time out while one waits.
While a bar lasts, a loop on a busy key fails three times for each success. No format has changed.

**Second fix.**
- Once a pop has ended a turn that had come to hold its list, that loop's reads of further keys run beside its turns. No other loop's do, so the `SUNION` above is not affected. The test that was expected to fail passes.
- A loop whose items take over 500 ms to come gets [a long turn](../watch.md#long-turns) after four failures: `a_loop_may_wait_for_seconds_for_an_item_that_comes`.
- No turn helps a loop that writes the list together with a watched key, or whose pop keeps timing out after over 500 ms. Twenty such idle workers would keep writers out all the time. So an `EXEC` whose attempt has waited gets an error in place of its connection's ninth nil in a row: `a_loop_that_no_turn_can_help_gets_an_error`.

**Its cost.** A worker that waits in vain inside `WATCH`, and still sends `EXEC`, gets that error on a busy key. Those loops end, but do not commit. One that takes a new connection each time is in [1622](1622-watch-loop-that-no-node-knows-again.md).
