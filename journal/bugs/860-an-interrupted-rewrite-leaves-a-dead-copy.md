# 860. An interrupted upgrade or removal leaves a dead copy on each disk

**Status:** fixed

**Found by.** A tester of the operator's tools for an upgrade, and another who followed that lead for a removal, at 370d2925.

**How it showed.** Nodes with room for two more copies were killed once while they logged the state afresh. At every later start they stopped on a full disk.

**Cause.** A member knew of a failed view only from its memory. After a restart it kept that view's fragments until another went live, which took a whole further copy.

**Fix.** `log/store/room.rs` says which fragments are dead, from the last recovery point and the disk's own progress. A member frees them before it stores anything of a new view. [The design](../room.md) says why no sooner.

**Elsewhere.**
- A change of shards, an eviction and a plain recovery's tail take the same path, and are mended with it.
- A start lists freed fragments again if their segments were not yet reused, also those of views before the last live one. The same rule frees them.

**Test.** `bug_860_power_cuts_within_a_rewrite_do_not_raise_its_peak`: eight cuts, with room for a copy and a third. Simulated disks can now have a capacity. Random runs do not draw one.

**Cost.** One more walk over the index in each view.
