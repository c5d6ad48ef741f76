# 1571. `SCRIPT FLUSH` is not atomic

**Status:** open

**Found by.** The author of the fix of [1201](1201-flushall-is-not-atomic.md), by reading.

**How it shows.** During a `SCRIPT FLUSH`, other clients can find some scripts gone and others not.

**Cause.** It deletes them page by page.

**Proposed fix,** not tried. Hold clients back, as `FLUSHALL` does.

**Test.** None. It was only read, and has not been seen.
