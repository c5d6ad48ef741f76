# 520. The rest of a segment that the member opened is lent with a stray in it

**Status:** fixed

**Found by.** Reading the fix of [bug 452](452-lent-segment-holds-a-stray.md). The store's walk then showed it in one seed of 200, once it looked at the lent pages themselves. No release had it.

**How it showed.** A needed batch lay ahead of a hub's pen, hidden only by the serial number of the segment's opening record. If that record rots, or a torn write left a later number, a start lists the batch.
The hub's late write then replaces it, and the member vouches for a fragment that it lacks. We have not made a whole cluster lose a write by it.

**Cause.** Only a segment that was lent *as the next* was made anew. One that the member opened itself was reused as it was, and its rest was lent.

**Fix.** The rule now lies in `Segments::next`, which chooses every segment. From its first loan on, a member opens only segments without strays, and makes one anew if none is free.
The segment that is open by then may have been a suspect, or a start may have seen records of an earlier use in it. It is then closed, and an empty record opens the next.

**Cost.** A member that never lends pays nothing. A lender removes a file in a failover only if it has no clean spare. We did not time that.

| Option | Verdict |
|---|---|
| Every member makes every suspect anew | Simpler, but after a restart each disk would remove and zero all its segments, though few clusters lend |
| The member fills a suspect by itself | A quiet cluster would not lend again for hours |

**Test.** It went with lending, which [stores](../stores.md) have replaced.
