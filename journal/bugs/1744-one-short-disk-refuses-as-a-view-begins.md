# 1744. One short disk can have writes refused as a view begins

**Status:** fixed

**Found by.** A tester of the fix of [1304](1304-no-room-is-kept-on-the-disks.md), on real processes.

**How it shows.** One of five disks is nearly full, and another node is killed. Three members have room all along, yet a few writes get `-OOM`.

**Cause.** `fullness_of_disks` (`log/space.rs`) counts only the members that have said hello to their hub. A view goes live before the last has.

**Fix.** A refusal stands only once it is acknowledged. So while the verdict hangs on members that have not said hello, the hub closes no epoch, for half a timeout at most. If they bring room, the refused writes run again.

**Not tried.** To count those members as having room. If they are dead, the short disk is needed, and would take writes meanwhile.

**Test.** `one_short_disk_of_five_has_no_write_refused_as_a_view_begins` in `crates/sim/tests/log/room.rs`.

**Cost.** If a failure leaves a short disk needed, the next view answers 200 ms later.
