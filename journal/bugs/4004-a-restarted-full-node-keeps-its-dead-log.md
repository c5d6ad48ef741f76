# 4004. A full node that is restarted never frees its dead log

**Status:** fixed

**Found by.** A tester of full disks, on real processes. No release had it: it came with [held room](../held-room.md).

**How it showed.** One node of three had too small a disk, and was restarted a few times while that was full. Then 99% of the keys were deleted. The node stayed down with 36 MiB of dead log, until its disk grew by 8 KiB.

**Cause.** Only a label on the disk may trim, so a full disk keeps one page for a label that frees a segment. Two things spent that page. A start forgot that the disk had refused room, and so its first small record took it. And any label could take it, also one that freed nothing.

**Fix.** After a start, the disk counts as possibly full until it has answered a request for a segment. And only a label that frees one of the member's segments, or trims its store, may take the page. At worst a segment grows by one page more after a start.

**Test.** `bug_4004_a_full_member_that_is_restarted_makes_room_by_the_next_trims` in `crates/sim/tests/log/full_disks.rs`.
