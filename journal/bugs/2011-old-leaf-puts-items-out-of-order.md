# 2011. A salvage with a gap may leave an old leaf's items out of order

**Status:** open

**Found by.** A tester of the fix of [1722](1722-lost-inner-part-costs-a-list-its-leaves.md), with a stricter check in its random test. Real processes showed a wrong order once, which did not repeat. By reading, it is older than that fix.

**How it shows.** In about 1 of 300 drawn histories, the items of one leaf stand on the wrong side of another's. The salvage names the list.

**Cause,** from five such cases. The lost write split a leaf, and a later one wrote one of the pieces again. The tree leads to that piece, and to the leaf as it was before. That still has the items of a lost piece, which belong beyond the other.

**Proposed fix,** not tried. Set aside a leaf that is older than its parent, and has another count than that says. It would take intact items out of many lists whose order is right, and miss a leaf whose count happens to agree. The stored form that [2010](2010-salvaged-list-has-items-twice.md) needs would mend this too.

**Test.** `an_old_leaf_puts_no_item_out_of_order` in `crates/harbor/src/tree/mending/queues/tests.rs` is expected to fail.
