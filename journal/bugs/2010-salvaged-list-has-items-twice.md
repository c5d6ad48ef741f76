# 2010. A salvage with a gap may put a list's items in twice

**Status:** fixed

**Found by.** The developer of [1722](1722-lost-inner-part-costs-a-list-its-leaves.md), as what that fix left. A tester showed it on real processes.

**How it shows.** A list has 100 items, and every third is the same. One bit of the record of one `LPOP` is flipped. The salvage names the list, and three items that were in it once come twice. With no repeated values, none does.
In 4 of some 6,000 drawn histories items come twice though no value repeats.

**Cause.** The lost write had moved items from one leaf to another, and only one of the two was written again. Items have no identity, so `take_doubles` goes by their values.
It skipped a leaf with a value that repeats anyway, and skips a list whose counts all happen to agree. Such a list is not named.

**Tried first.** In a leaf with repeated values, the others now show which run has moved, and that run is set aside. That mends the case above, but for a repeated value at the run's edge. The run must [recur in its order](2040-salvage-sets-aside-values-equal-by-chance.md). [Old leaves that were split](2011-old-leaf-puts-items-out-of-order.md) are set aside too.
Of the histories of seeds 600 to 19,999, each salvaged in 16 ways, 4 still have items twice. In 5 more, each with dozens of records lost, a stray brought back an item whose removal was not lost.

**Options,** by reasoning. To search those too would take items out of sound lists that rightly have them twice. To set aside every leaf from before the gap would empty most lists.

**Fix.** A parent holds each child's checksum, and [a salvage follows only links that match](../salvage-by-checksums.md). It no longer looks at values, names or counts.

**Test.** `histories_in_which_old_leaves_look_current_are_salvaged_right` in `crates/harbor/src/tree/mending/tests/queues.rs` has the seeds that failed: 6609 and 9880. The random test beside it now checks every item for a removal that is left, and not only the strays'.
