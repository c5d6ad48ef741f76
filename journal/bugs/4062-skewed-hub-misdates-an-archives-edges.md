# 4062. One hub's wrong clock can misdate the edges of an archive

**Status:** open

**Found by.** The developer of the fixes of [3061](3061-wrong-clock-restores-another-moment.md) and [3014](3014-archive-misses-a-lost-file.md), by reading.

**How it shows.** Among several hubs one has a wrong clock. A time at the very start or end of an archive, or at a gap's edge, may then be taken or refused wrongly. If the follower shared a fast clock, and no later commit is dated before the time that is asked for, the state lacks the misdated commits. Also, an archive that format 31 wrote cannot show the loss of its only changes after a gap, and the restore can only warn.

**Cause.** Those edges are dated by one hub. A killed follower of format 31 leaves the same files as that loss.

**Tried.** [The design](../archives-by-position.md) has the options.

**Test.** None yet.
