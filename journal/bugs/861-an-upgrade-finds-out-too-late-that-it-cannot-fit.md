# 861. An upgrade needs more room than is said, and finds out when there is no way back

**Status:** fixed

**Found by.** A tester of the operator's tools, at 370d2925.

**How it showed.** With values of 100 kB and room for 1.4 more copies, the first start filled the disks. The old program refused them by then.

**Cause.** A record that did not fit left the rest of its segment unused, and a rewrite's records are large. Nothing looked at the free space.

**Fix.** A rewrite leaves no gaps. A node refuses an upgrade that may not fit, before it marks its directory. The root begins no rewrite for which members report too little room. See [the design](../room.md), which lists what is left.

**Elsewhere.**
- A removal of several members had the same dead end. It now waits for room, while the old members serve.
- Large writes in a live view still waste the ends of segments, which the log's budget does not count. That is at most as much again, and does not add up. Not changed.
- The checkpoint after a change of members, or for a member that catches up, logged all data before it freed any: bug 1120.
- A restore checks memory, and not disk space. Its writes are ordinary ones, and none of those is refused for a disk that is nearly full. Not changed.

**Test.** `bug_861_copies_in_large_records_take_their_own_size_and_a_few_segments`, `bug_861_a_rewrite_that_cannot_fit_waits_for_room_while_the_old_members_serve`, and on real processes `bug_861_an_upgrade_that_cannot_fit_on_one_disk_leaves_all_as_they_were`.

**Cost.** An upgrade asks for room by the directory's size, and so refuses some that would have fitted. A change that waits for room pauses commits for two views at each try. In a rewrite, one write in each segment makes its file grow, which on ext4 is one more sync of the whole file system.
