# 4007. A full disk can still stop a node that copies on write, or hold writes up

**Status:** open

**Found by.** The developer of the fix of [4002](4002-a-full-disk-stops-its-node.md), by reading.

**How it shows.** On a file system that copies on write, or lacks `fallocate`, an overwrite can fail for room, and its node stops. If another program leaves a majority no room, the cluster waits. And where one transaction writes a twentieth of a disk that already refuses new data, overwrites may stay refused until keys are deleted.

**Cause.** Room that is allocated is not held there. In the last case no step of a trim fits.

**Tried.** [The design](../held-room.md) has the options.

**Test.** None yet.
