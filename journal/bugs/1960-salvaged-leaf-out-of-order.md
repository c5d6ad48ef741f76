# 1960. A salvage may put a leaf of a damaged list back out of order

**Status:** open

**Found by.** The random test of [1722](1722-lost-inner-part-costs-a-list-its-leaves.md), whose fix it came with. Before that, those items were lost.

**How it shows.** In 1 of 2,500 drawn histories, items that are put back stand in the wrong order. None is doubled or lost, and the salvage names the list.

**Cause,** by reading, and not confirmed. The pieces of the first leaf are ordered by their counts of names. An insert that splits such a piece raises its count, and that goes unseen if the new piece is lost.

**Tried.** Nothing, for lack of time.

**Test.** `a_stray_is_put_back_in_its_own_place` in `crates/harbor/src/tree/mending/queues/tests.rs` is expected to fail.
