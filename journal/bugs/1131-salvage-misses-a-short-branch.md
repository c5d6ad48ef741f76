# 1131. A salvage says "Complete" beside a disk of a short branch

**Status:** fixed

**Found by.** It was a recorded limit of [333](333-salvage-mixes-two-histories.md). A review of the old bugs found that it could be narrowed.

**How it showed.** In the simulator, two of three disks were put back and started, and had one further view. The third held three acknowledged writes that they lacked. A salvage of all three marked no disk as `apart`.

**Cause.** A disk is of another branch if it knows a durable epoch that the next recovery did not carry over. The history kept how far only the last recovery had carried.

**Fix.** Each view span keeps its opening, the first epoch after those that were carried.

A new field would have taken a copy of the seven stored types that contain a span. So the opening is stored as one more entry of the same list, with a `k` of 0, which was never written. The line of `History` in `formats/stored.schema` gains an attribute, but its bytes have the same shape.

**Test.** `a_disk_of_a_short_branch_is_apart_though_later_views_have_followed` in `crates/sim/tests/log/salvage.rs` failed before. Every random run within the promises asserts that no disk is apart.

**Cost.** About 20 bytes for each view that the history names. What is left has no evidence on any disk:
- a branch whose next view the history has trimmed, or that an older format recorded;
- what a start from old copies or an old forced start lost, if no disk of the other side is given;
- the name of a collection whose own key is lost, since parts hold only its id.
