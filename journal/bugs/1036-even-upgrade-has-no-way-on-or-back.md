# 1036. One short disk leaves an even cluster's upgrade with no service and no way back

**Status:** fixed

**Found by.** A tester of backups and a tester of the log, at 1c473572. It is what the fix of [861](861-an-upgrade-finds-out-too-late-that-it-cannot-fit.md) left.

**How it showed.** One node of six refused the upgrade for lack of room, and advised going back. The other five marked their directories, and then waited for more room than they had been asked for. The old release refused them.

**Cause.** A cold start of an even cluster spares one member. With five of six up, k fell from 2 to 1, which doubled each copy.

**Fix.** While the last recovery point is of an older format, a cold start spares only members that are written off.

**Elsewhere.** A member in a crash loop is left out by the same rule, and so is now awaited too. A write-off can still lower k: [1305](1305-upgrade-misjudges-a-nodes-room.md).

**Test.** `bug_1036_an_even_cluster_upgrades_without_a_member_only_if_that_is_written_off`.

**Cost.** To upgrade with a dead member, an even cluster needs a write-off, as an odd one does.
