# 1081. An upgraded cluster keeps a dead member that the bound would let go

**Status:** open

**Found by.** A tester of changes of members, on real processes at 3a34da86. It came with db2eca2d.

**How it shows.** A cluster grows from three to six under 370d2925, is upgraded, and loses a newcomer. That node is never evicted, and `status` gives no reason. A plain `cluster remove` is refused, though every founder stays. With the same history under format 30, the node is evicted.

**Cause.** Format 29 kept no earlier memberships, so `reckon_veterans` makes two safe estimates, and keeps the one that is better at the upgrade. Here that is all six with three to spare, which counts any leaver as a founder. The other, the founders with one to spare, would refuse too: it ignores that the stored `fewest` is 3 and that nobody was removed.

**Proposed fix.** Keep both estimates, and narrow the second by the stored number where that is safe. The model of growth must check this first. It was not tried.

**Test.** `an_upgraded_cluster_may_remove_a_newcomer_while_all_its_founders_stay` in `crates/core/src/views/tests/growth.rs` is expected to fail. It applies the upgrade's estimate to a grown cluster's log. It does not cover eviction or `status`.
