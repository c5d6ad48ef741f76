# 96. A sorted set's window can grow past what can be trimmed

**Status:** open

**How it showed.** `ZREMRANGEBYSCORE` of 12,001 members from 100,000 was refused as too large, though they were only 2.5 MB. A range of 8,001 worked.

**Cause.** Each member's entry by name lies in another leaf (`redis/src/commands/sorted_sets/index.rs`), and each leaf counts towards a transaction's 10,000 objects.

**Tried.** Leaves of 4 KiB in place of 2, which were taken back. The test then passes, but only since its set has half as many leaves. A larger set would still have a leaf for each member. And they make [other commands fail](97-limits-lower-than-published.md).

The true fix has not been tried. Drop the entries by score as whole subtrees, and let the collector remove those by name. Until then a name must count only if its entry by score exists, and the length can no longer be half of the entries. That changes the stored form.

**Test.** `the_oldest_part_of_a_large_sorted_set_can_be_trimmed` in `crates/redis/tests/redis/limits.rs`, expected to fail.

**Cost.** None known.

**Known issue.** One command cannot remove more than about 8,000 members from a large sorted set. Trim in steps, as with `ZREMRANGEBYRANK key 0 4999`.
