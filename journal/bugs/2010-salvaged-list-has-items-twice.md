# 2010. A salvage with a gap may put a list's items in twice

**Status:** open

**Found by.** The developer of [1722](1722-lost-inner-part-costs-a-list-its-leaves.md), as what that fix left. A tester showed it on real processes.

**How it shows.** A list has 100 items, and every third is the same. One bit of the record of one `LPOP` is flipped. The salvage names the list, and three items that were in it once come twice. With no repeated values, none does.
In 4 of some 6,000 drawn histories items come twice though no value repeats.

**Cause.** The lost write had moved items from one leaf to another, and only one of the two was written again. Items have no identity, so `take_doubles` goes by their values.
It skips a leaf with a value that repeats anyway, and a list whose counts all happen to agree. Such a list is not named.

**Options,** by reasoning. To search those too would take items out of sound lists that rightly have them twice. To set aside every leaf from before the gap would empty most lists.
A sure fix needs more in the stored form, such as a version of each child in its parent.

**Test.** `a_queue_whose_values_repeat_gets_no_item_twice` and `a_queue_whose_counts_happen_to_agree_gets_no_item_twice` in `crates/harbor/src/tree/mending/queues/tests.rs` are expected to fail.
