# 1800. A salvage puts a list's items in twice

**Status:** fixed

**Found by.** A tester of the fix of [1722](1722-lost-inner-part-costs-a-list-its-leaves.md), which caused it.

**How it showed.** One flipped bit, in a record that both pushed and popped, left 147 items in the list twice, and brought back 365. An old copy among the sources brought back up to 2,983 of 3,000.

**Cause.** Every stray leaf went into the first hole, whatever its age.

**Fix.** That change is undone.

**Test.** `a_queue_gets_no_item_twice_from_a_leaf_whose_deletion_is_lost` in `crates/harbor/src/tree/mending/tests/mod.rs`.
