# 131. A `WATCH` loop that makes a collection large may fail more than once

**Status:** open

**Found by.** The developer who mended bug 69.

**How it showed.** Beside a busy writer, a loop whose block took a small hash over the size at which it is split failed 3 times. The manual says once, for it used the same key each time.

**Cause.** The turn must let go of its keys to fetch the new parts. It is not [pinned](../watch.md#pinned-turns), since the collection is still small when it begins.

**Tried.** Such a turn now puts the split off, and leaves the collection in its root, up to 2,048 entries and 256 KiB (`Parts::puts_off_splits`). The next write outside such a turn splits it, unless it adds nothing, which a full cluster must not refuse.
A turn that finds a collection overfull is pinned, as for a large one. So is the turn of a loop whose failed block had over 1,024 arguments or 128 KiB. That mends the case above, and every loop whose blocks are about alike.

What is left is a block that adds more than a root can take, where the failed one was small, or a command that gathers as much from many small collections. No limit on a root would end that, since a block may write more than an object holds.
Two more mends were built, and undone. With either, `a_loop_fails_once_though_its_second_block_is_far_larger_than_its_first` passes.
- **To pin every turn.** All loops that fail then go one at a time in the whole cluster, to save one retry. In the simulator, 600 clients on 200 small hashes ended 62,303 loops in 5 s, for 76,261, and the longest took 5.0 s, for 0.14.
- **To let a turn ask for an [extension](../extensions.md) in its first run.** That is no bound. A hub passes an extension up if the turn's values weigh over a few KiB, if it is wide, or if it is late.
  One that is never passed up would skip every window on wide requests, which keep a node's polls short.

**Test.** In `crates/sim/src/random/redis/watch_bound.rs`, `a_loop_fails_at_most_once_though_its_own_block_makes_its_collection_large` failed before, and passes. `a_loop_fails_once_if_only_its_second_block_makes_a_collection_large` fails too if the split is not put off.
`a_loop_fails_at_most_once_though_it_makes_another_collection_large_and_by_much` fails without the rule on large blocks, and `loops_that_keep_pushing_to_one_list_fail_once_each` without that on overfull collections. Eight new seeds of each model test in `crates/harbor/src/tree/tests.rs` put splits off.
`a_loop_fails_once_though_its_second_block_is_far_larger_than_its_first` is expected to fail.

**Review.** A tester found that a full cluster refused `HSET`, `ZINCRBY` and `LSET` on an overfull collection though they added nothing, since only removals put the split off.
That is mended: `a_split_that_was_put_off_is_made_by_the_next_write_that_adds_something` failed first, and the tester's script passes. That a node of 86b2857 reads an overfull root, and splits it at its next write, was only read.
That tester also compared 12,293 commands and 2,288 loops with Redis, half of them beside a node of 86b2857. Another ran 6,024 operations against the mend. A full cluster still refuses an `HSET` of several fields of an overfull hash if an early one grows, though the whole shrinks: [bug 183](183-full-cluster-refuses-a-mixed-hset.md).

**Cost.** Until it is split, each write to an overfull collection moves and logs all of it. Loops with large blocks go one at a time in the whole cluster. No format has changed.

**Still open.** It was listed as a limit for a time, with no proof that it is one. A `WATCH` loop may fail more than once, though it uses the same keys, if a block adds over 200 KiB or 1,000 items to a small collection, and the block that failed was far smaller. It still ends within its bound of 8. Let it retry.
[Long turns](../watch.md#long-turns) make the first mend above worse: every pinned turn could then keep the token for 5 s. What it needs is a way for a turn to make new objects without letting go of its keys, which the core does not have.
