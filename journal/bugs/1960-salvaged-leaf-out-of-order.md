# 1960. A salvage may put a leaf of a damaged list back out of order

**Status:** fixed

**Found by.** The random test of [1722](1722-lost-inner-part-costs-a-list-its-leaves.md), whose fix it came with. Before that, those items were lost.

**How it shows.** In 1 of 2,500 drawn histories, items that are put back stand in the wrong order. None is doubled or lost, and the salvage names the list.

**Cause.** The pieces of the first leaf were ordered by their counts of names. An insert that splits such a piece raises its count. That went unseen once the new piece had been removed or merged, so the piece passed for one of a later split.

**Fix.** No piece of the first leaf is put back. They go to `lost+found/N`, in their likeliest order.

| Option | Verdict |
|---|---|
| Set aside those that a sibling's count contradicts | The last piece of a split has no such sibling, and then the names are just those of two splits |
| Mark a leaf that an insert has split | Sure, but only for new data, and it changes every writer. Not built |
| **Set them all aside** | Chosen |

**Test.** Seed 1785 of `histories_in_which_old_leaves_look_current_are_salvaged_right` in `crates/harbor/src/tree/mending/tests/queues.rs`. For pushes at the front, `a_queue_loses_no_item_with_an_inner_part` now asks that what is set aside is exactly what the list lacks, in order.

**Cost.** If a list that grows at its front loses an inner part, the operator has to move the items below it back.

**Since then** [checksums](../salvage-by-checksums.md) have replaced this fix, and its cost.
