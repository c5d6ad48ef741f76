# 1573. A contended block that is over the time limit may get nil for ever

**Status:** open

**Found by.** A reader of the fix of [878](878-watch-loop-loses-in-a-full-cluster.md).

**How it shows.** A contended `WATCH` loop whose block is over the time limit may get nil for ever, and never the error.

**Cause.** A turn's time limit is not passed on, since a turn can meet it through no fault of its block.

**Proposed fix,** not tried. Pass it on if the block itself has used the time.

**Test.** None. It was only read, and has not been seen.
