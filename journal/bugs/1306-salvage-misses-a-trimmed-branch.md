# 1306. A salvage misses a branch that the history no longer records

**Status:** fixed

**Found by.** The author of the fix of [1131](1131-salvage-misses-a-short-branch.md), by reading.

**How it shows.** Most disks were put back to old copies, and served on. Another still has acknowledged writes that they lack. A salvage of all of them does not mark it as `apart`.

**Cause.** A branch is told by the opening of the view that followed it. The history drops that view as the log is trimmed, and formats before 30 stored no openings.

**Fix.** The history keeps the last 32 views that have no epochs left, as empty spans with their openings, also across a rewrite. A disk of a view that it should name, and does not, is apart too.
A source from before those, or from before what an older format recorded, is marked `too old to place`, and the salvage is not called complete.

**Test.** `a_disk_of_a_short_branch_is_apart_though_the_history_has_been_trimmed` in `crates/sim/tests/log/salvage.rs` failed before. `an_old_copy_raises_no_doubt_until_the_history_no_longer_names_its_view` has the bound.

**Cost.** Up to 1 KB in each recovery point. A very old copy among the sources raises a doubt, though it may be merely old.
