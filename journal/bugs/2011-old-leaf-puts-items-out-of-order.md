# 2011. A salvage with a gap may leave an old leaf's items out of order

**Status:** fixed

**Found by.** A tester of the fix of [1722](1722-lost-inner-part-costs-a-list-its-leaves.md), with a stricter check in its random test. Real processes showed a wrong order once, which did not repeat. By reading, it is older than that fix.

**How it shows.** In about 1 of 300 drawn histories, the items of one leaf stood on the wrong side of another's. The salvage names the list.

**Cause,** from five such cases. The lost write split a leaf, and a later one wrote one of the pieces again. The tree leads to that piece, and to the leaf as it was before. That still has the items of a lost piece, which belong beyond the other.

**Tried.** To set aside a leaf that is older than its parent, and longer than that says, left the case of the test.
The next try was surer. A piece's name follows from its leaf's count of names. So if the tree has a piece that the leaf has yet to name, the leaf is from before that split, and is set aside (`Outline::was_split`). In 600 histories that puts 6% more intact items into `lost+found`.
Of the histories of seeds 600 to 19,999, 2 still come out of order. We did not trace why.

**Fix.** That of [2010](2010-salvaged-list-has-items-twice.md). A leaf from before a split does not match its parent's checksum.

**Test.** `histories_in_which_old_leaves_look_current_are_salvaged_right` in `crates/harbor/src/tree/mending/tests/queues.rs` has the seeds that failed: 727 and 16224.
