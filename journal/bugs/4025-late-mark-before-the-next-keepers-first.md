# 4025. A late mark can still pass for another history

**Status:** open

**Found by.** The model of directories that are put back, as [3040](3040-late-mark-and-an-old-directory-pass-for-two-histories.md) was mended.

**How it shows.** A keeper is frozen, the next view opens, and the power fails before that view's keeper has marked anything. With one directory put back, the cold start is refused. Nothing is lost, and emptying that directory ends it.

**Cause.** A late mark is excused by a later view's mark in the same store, and there is none yet.

**Tried.** Nothing beyond the fix of 3040. [The design](../belief.md) has the reasons.

**Test.** The model shows the state. There is no test on nodes yet.
