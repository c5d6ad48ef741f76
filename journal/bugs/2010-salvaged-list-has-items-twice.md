# 2010. A salvage with a gap may put a list's items in twice

**Status:** open

**Found by.** The developer of [1722](1722-lost-inner-part-costs-a-list-its-leaves.md), as what that fix left. A tester showed it on real processes.

**How it shows.** A list has 100 items, and every third is the same. One bit of the record of one `LPOP` is flipped. The salvage names the list, and three items that were in it once come twice. With no repeated values, none does.
In 4 of some 6,000 drawn histories items come twice though no value repeats.

**Cause.** The lost write had moved items from one leaf to another, and only one of the two was written again. Items have no identity, so `take_doubles` goes by their values.
It skipped a leaf with a value that repeats anyway, and skips a list whose counts all happen to agree. Such a list is not named.

**Tried, and kept.** In a leaf with repeated values, the others now show which run has moved, and that run is set aside. That mends the case above, but for a repeated value at the run's edge. The run must [recur in its order](2040-salvage-sets-aside-values-equal-by-chance.md). [Old leaves that were split](2011-old-leaf-puts-items-out-of-order.md) are set aside too.
Of the histories of seeds 600 to 19,999, each salvaged in 16 ways, 4 still have items twice. In 5 more, each with dozens of records lost, a stray brought back an item whose removal was not lost.

**Options,** by reasoning. To search those too would take items out of sound lists that rightly have them twice. To set aside every leaf from before the gap would empty most lists.
A sure fix needs more in the stored form, such as a version of each child in its parent.

**Test.** `an_old_leaf_that_no_name_gives_away_puts_no_item_in_twice` in `crates/harbor/src/tree/mending/queues/tests.rs` and `a_stray_undoes_no_removal_though_many_records_are_lost` are expected to fail. `a_queue_whose_values_repeat_gets_no_item_twice` and `a_queue_whose_counts_happen_to_agree_gets_no_item_twice` failed before, and pass.
