# 1303. The checkpoint after a change of members fills disks that have less room than its home's

**Status:** open

**Found by.** The author of the fix of [1120](1120-a-checkpoint-for-new-members-fills-the-disks.md), by reading.

**How it shows.** After a member is removed, those with little free space fill their disks and stop. A home with much room, such as a joiner, is enough.

**Cause.** A home sizes the slices of a checkpoint by its own disk.

**Proposed fix,** not tried. Pass the members' least room along with the hubs' counts.

**Test.** `a_checkpoint_fills_no_disk_that_has_less_room_than_its_homes` in `crates/sim/tests/log/room.rs` is expected to fail. It was seen only in the simulator.
