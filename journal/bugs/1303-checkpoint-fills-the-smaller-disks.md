# 1303. The checkpoint after a change of members fills disks that have less room than its home's

**Status:** fixed

**Found by.** The author of the fix of [1120](1120-a-checkpoint-for-new-members-fills-the-disks.md), by reading.

**How it showed.** After a member is removed, those with little free space fill their disks and stop. A home with much room, such as a joiner, is enough.

**Cause.** A home sizes the slices of a checkpoint by its own disk.

**Fix.** That of [1031](1031-an-emptied-home-fills-the-other-disks.md): the hubs' counts tell the homes the members' least room.

**Test.** `bug_1303_a_checkpoint_fills_no_disk_that_has_less_room_than_its_homes`. It was seen only in the simulator.

**Cost.** As for 1031.
