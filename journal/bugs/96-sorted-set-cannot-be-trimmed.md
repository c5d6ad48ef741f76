# 96. A sorted set's window can grow past what can be trimmed

**Status:** fixed

**Found by.** A reader of the Redis layer, at 86b2857.

**How it showed.** `ZREMRANGEBYSCORE` of 12,001 members from 100,000 was refused as too large, though they were only 2.5 MB. A range of 8,001 worked.

**Cause.** Each member's entry by name lies in another leaf, and each leaf counted towards a transaction's 10,000 objects. [More objects](97-limits-lower-than-published.md) alone would only move the wall: each leaf is written, too.

**Fix.** A range of more than 256 members is dropped by score alone, as whole subtrees, as `LTRIM` does (`harbor/src/tree/sorted.rs`). So is a shorter one that has proved too large. That works at any size.
Its names are then *stale*. While a set has any, a name counts only if its entry by score exists. The top of the tree counts them, so the length is still read there, and a set with none is stored as it always was.
The collector removes the names as it comes to the dropped leaves, up to 1,024 in a step. It spares a member that has been added again. `COPY` of such a set copies its members, and not its parts.

**Test.** `the_oldest_part_of_a_large_sorted_set_can_be_trimmed` in `crates/redis/tests/redis/limits.rs` failed before, but since the fix of bug 97 it passes without this one. `a_sorted_set_can_be_trimmed_by_more_than_a_transaction_may_read` fails, and also if a short range is never dropped.
`a_range_of_any_size_is_removed_from_a_sorted_set`, beside those, tries the commands that could show a stale name.
`the_collector_removes_the_names_of_dropped_members_and_no_others` in `crates/harbor/src/tree/tests.rs` compares with a model, and wants no part left. The first reproduction no longer shows.

**Review.** A second reader compared 3,600 random commands on three real nodes with Redis, among 332 long trims: the sorted-set commands, scripts, `COPY`, `RENAME`, `DEL` and expiry. All nodes were killed just after a trim,
and backups with stale names were restored into an empty cluster and over a full one. No answer differed, and no part was left at the end. 606 long trims in a cluster at its memory limit all worked, and in format 27 a node of 86b2857 read a set that this build had trimmed.
The random runs with `--collections` had no long trim. They now have a sorted set with stale names, from seed 200, and 60 seeds passed.
A third reader read every use of stale names, found no fault, and switched each off. The tests above missed two: that `COPY` leaves them out, and that a set stays large while it has any.
Now the test of the commands notices the first, and `a_sorted_set_stays_large_until_its_stale_names_are_gone` the second. The fuzzer of collections notices if a forged count makes a small set do so.
A tester compared 9,820 commands with Redis, with 668 trims, 11 faults and restores. No answer differed, but see [bug 137](137-copy-after-a-trim.md).

**Cost.** Stale names are stored only from format 28 on. Before that, a range is bounded by the 20 MiB that its leaves may take. While a set has stale names, a look-up by name reads one more leaf, the collector takes turns with its writers,
and a page of `ZSCAN` may be empty. A long trim writes the garbage list, as `DEL` does.
