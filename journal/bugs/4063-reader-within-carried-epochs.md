# 4063. A reader may miss that disks were put back, within a recovery's epochs

**Status:** open

**Found by.** The developer of the fix of [3064](3064-positions-recur-in-another-history.md), by reading.

**How it shows.** Disks are copied in the midst of a change of view or of members, and are later put back. A reader whose position lies in the few epochs that the recovery carried goes on with no gap.

**Cause.** Both histories give those epochs the same name.

**Tried.** [The design](../archives-by-position.md) has the options.

**Test.** None yet.
