# 1120. The checkpoint after a change of members fills the disks

**Status:** fixed

**Found by.** A reviewer of bug 861, by reading, at 370d2925.

**How it showed.** Five nodes used 152 MiB of 230 each. The removal of one never ended. In the simulator, the members stopped on full disks.

**Cause.** One checkpoint logged every older object again, and the log was trimmed only at its end. So it took room for a whole copy.

**Fix.** If its own disk has less room than three times its share of the data, a home moves the target in slices of a third of that room. Each is trimmed before the next begins.

To slice always would need no measurement. But each slice walks the whole table, which would slow every catching up.

**Elsewhere.** The checkpoint for a member that catches up has the same target, and is sliced too. A home did not know the other members' room: [1031](1031-an-emptied-home-fills-the-other-disks.md).

**Test.** `bug_1120_the_data_is_coded_for_new_members_with_no_room_for_a_whole_copy`.

**Cost.** Where space is short, a walk over the table for each slice.
