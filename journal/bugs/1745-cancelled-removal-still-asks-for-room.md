# 1745. A removal that was taken back still asks for room

**Status:** fixed

**Found by.** A tester of the fix of [1420](1420-rewrite-skips-a-late-report.md), on real processes.

**How it shows.** After `harbor cluster remove --cancel`, `status` still says that a change has been put off, and to make room. No change is tried again.

**Cause.** The root keeps `lack_of_room` until a later view (`log/mod.rs`), and the cancel brings none.

**Fix.** If the refused view changed the members, the root drops it once nobody is joining or leaving.

**Test.** `a_removal_that_was_taken_back_asks_for_no_room` in `crates/sim/tests/log/room.rs`.
