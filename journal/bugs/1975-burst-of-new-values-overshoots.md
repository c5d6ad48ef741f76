# 1975. A burst of new values from many guests fills disks that are nearly full

**Status:** fixed

**Found by.** The author of the fix of [1741](1741-burst-outruns-the-reserve-on-the-disks.md), in the simulator.

**How it shows.** Dozens of guests each add a large value at once, just before the disks would refuse data. The nodes stop. Nothing is lost. With very large values, members' own clients can add so much that overwrites stay refused until keys are deleted. They can stop nodes only if every member sends a transaction of nearly its whole part of the room at once.

**Cause.** Each member and guest may have one record on its way, and the ration counts only the members. The hub can delay such a record, but not refuse it. Delay helps only with overwrites, for which a checkpoint makes room.

**Fix.** The hub accepts records only [on credit](../room.md#bursts). One that was sent before its member had heard that the disks are full is judged again.

**Test.** `new_values_from_many_guests_fill_no_disk` and `bursts_from_many_guests_fill_no_store` in `crates/sim/tests/log/room.rs`.
