# 2040. A salvage sets aside a list's items that are equal by chance

**Status:** fixed

**Found by.** A tester of the fix of [2010](2010-salvaged-list-has-items-twice.md), which caused it. No release has it.

**How it showed.** A list had 40,000 items, drawn from 10,000 values, and only pushes. One damaged record sent 8,300 to 11,440 intact items to `lost+found`, where their places are lost. Before that fix it sent none.

**Cause.** `take_doubles` took a value that was once on each side of the gap for a sign of a move, and took out all doubled values between a leaf's first sign and its last. Such a list has signs everywhere.

**Fix.** A move keeps the order of its items. So from a leaf with values that repeat by right, a run is taken only if each two neighbours in it are neighbours in newer leaves too. A lone item needs one such neighbour, or the leaf's edge.

**Options.** To skip such leaves again would bring back the first case of 2010.

**Test.** `values_that_are_equal_by_chance_stay_in_their_queue` in `crates/harbor/src/tree/mending/tests/queues.rs`.

**Cost.** Such a leaf keeps its doubles if the run was edited later, which is part of 2010. A few items that are equal by chance are still set aside.

**Since then** [checksums](../salvage-by-checksums.md) have replaced this fix, and its cost.
