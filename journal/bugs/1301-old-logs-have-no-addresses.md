# 1301. In a log of formats 26 to 29, a neighbour's record still passes every check

**Status:** open

**Found by.** The author of the fix of [803](803-neighbours-record-changes-values.md), by reading.

**How it shows.** As that bug did, if a page is misplaced before the upgrade has logged the state afresh. The changed value is then kept for good.

**Cause.** Old records name no place, and old blocks have no seal.

**Proposed fix,** not tried. In an upgrade, decode each old block from more than k fragments, and compare.

**Test.** None. It was only read, and has not been seen.
