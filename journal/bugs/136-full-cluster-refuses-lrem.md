# 136. A full cluster refuses `LREM` of a large item

**Status:** fixed

**Found by.** A tester of the fixes for large data, attacking that of [bug 93](93-full-cluster-refuses-deletions.md).

**How it showed.** At `memory_limit_mb`, `LREM` of an item of 17 kB or more got `-OOM`. So did an `LSET` that put one byte in its place.

**Cause.** Such an item is alone in its leaf. That leaf was not deleted but put on the garbage list, and the list counted as data.

**Fix.** The last leaf of a range is freed at once, so it makes room for what replaces it. And the garbage list is bookkeeping, which the limit lets pass: it has at most one entry for each part. That covers every trim that drops a subtree.

**Test.** `a_full_cluster_lets_large_items_be_removed_or_shrunk` in `crates/redis/tests/redis/limits.rs` and `all_of_the_garbage_list_passes` in `crates/harbor/src/body/bookkeeping.rs` both failed before. The reproduction no longer shows.
A `ZREMRANGEBY*` of exactly one subtree was suspected by reading, and has not been run.

**Review.** A tester ran 2,536 removals and shrinks in a full cluster, with items of up to 900 kB. None was refused.

**Cost.** None known.
