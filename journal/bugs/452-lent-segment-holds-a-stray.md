# 452. A segment is lent with a batch in it that a start would list

**Status:** fixed

**Found by.** Reading the fix of [bug 450](450-late-write-replaces-a-listed-record.md), and then reproduced by a random walk of one store and its pens, in 4 seeds of 100,000. No release had it.

**How it showed.** A restarted member listed a batch, and so would have acknowledged it. Then a hub's late write replaced it. We have not made a whole cluster lose a write by it.

**Cause.** A segment was free once the index had nothing in it. But it could hold a *stray*: a batch that had no receipt, or one that a hub had written again elsewhere.
It was lent as the next segment, and the member restarted while the hub's first write to it was under way.

**Fix.** A segment that may hold a stray is removed and made anew before it is lent as the next. Those are the segments of a loan that was recalled, those that hold the first of two copies, and all that a start finds.
So after a restart a lender writes each segment's zeros once more, as on a new disk. A steady run pays nothing. A debug build also asserts that no lent page is in the index.

**Test.** It went with lending, which [stores](../stores.md) have replaced.
