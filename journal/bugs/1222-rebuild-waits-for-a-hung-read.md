# 1222. A rebuild waits for a member whose read hangs while its link is busy

**Status:** open

**Found by.** A reader of the project's records at 370d2925. It is what [bug 460](460-rebuild-waits-for-a-damaged-member.md) left.

**How it shows.** By reading: a new home asks a member for its pieces, and that member's read hangs. If other traffic keeps its link busy, the home waits long before it asks another, and commits wait too.

**Cause.** Bytes that move on the link are taken for progress of the fetch.

**Proposed fix.** Have the member say how far its read has come.

**Test.** None. Two stories in the simulator, in which one member's reads hung during a rebuild, did not show it.
