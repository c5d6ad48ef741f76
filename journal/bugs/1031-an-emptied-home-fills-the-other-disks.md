# 1031. An emptied node that becomes the home fills all other disks

**Status:** fixed

**Found by.** A tester of backups, at 1c473572. It is what the fix of [1120](1120-a-checkpoint-for-new-members-fills-the-disks.md) left.

**How it showed.** Three equal disks were 60% full. After a power cut one node came back empty, and became the home. The two that had the data stopped on full disks.

**Cause.** A home sized a checkpoint's slices by its own room, and found their ends in its own log. An empty disk has the most room, and no log.

**Fix.** Members that are not caught up, as all are after a restart, report their room to the recovery, and the hubs pass the least along with their counts. (We first put it in the root's plan, but that does not wait for all reports.) A home takes from that what its log has grown by since, and from its own room what its log lacks of a share. A slice ends by a sample of the table, or by the home's log if that is sooner.

**Elsewhere.** A change of members has the same reports, so this mends [1303](1303-checkpoint-fills-the-smaller-disks.md) too. Room that was not reported to the view's recovery, or was used up since, is still unknown: [1304](1304-no-room-is-kept-on-the-disks.md).

**Test.** `bug_1031_a_home_on_an_empty_disk_does_not_fill_the_others`.

**Cost.** Two bytes in each count. A restarted node measures its free space for each recovery until it has caught up. One short member makes a catching up walk the table up to about 32 times.
