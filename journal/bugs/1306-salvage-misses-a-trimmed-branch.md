# 1306. A salvage misses a branch that the history no longer records

**Status:** open

**Found by.** The author of the fix of [1131](1131-salvage-misses-a-short-branch.md), by reading.

**How it shows.** Most disks were put back to old copies, and served on. Another still has acknowledged writes that they lack. A salvage of all of them does not mark it as `apart`.

**Cause.** A branch is told by the opening of the view that followed it. The history drops that view as the log is trimmed, and formats before 30 stored no openings.

**Proposed fix,** not tried. Keep the openings of trimmed views. Where there is none, report a doubt about any disk that cannot be placed.

**Test.** `a_disk_of_a_short_branch_is_apart_though_the_history_has_been_trimmed` in `crates/sim/tests/log/salvage.rs` is expected to fail. It was seen only in the simulator. The older formats were only read.
