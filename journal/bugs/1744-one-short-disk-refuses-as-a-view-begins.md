# 1744. One short disk can have writes refused as a view begins

**Status:** open

**Found by.** A tester of the fix of [1304](1304-no-room-is-kept-on-the-disks.md), on real processes.

**How it shows.** One of five disks is nearly full, and another node is killed. Three members have room all along, yet a few writes get `-OOM`.

**Cause.** `fullness_of_disks` (`log/space.rs`) counts only the members that have said hello to their hub. A view goes live before the last has.

**Proposed fix,** not tried. A member that has not yet said hello counts as having room, until a timeout has passed.

**Test.** `one_short_disk_of_five_has_no_write_refused_as_a_view_begins` in `crates/sim/tests/log/room.rs` is expected to fail.
