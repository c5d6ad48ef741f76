# 1570. Some wake-ups come late by as long as their run took

**Status:** open

**Found by.** The author of the fix of [1400](1400-timeout-comes-late.md), by reading.

**How it shows.** A waiter's waking at a key's expiry, and a blocking pop's timeout, come late by as long as the last run took.

**Cause.** The span is worked out during the run, and counted from its end.

**Proposed fix,** not tried. Give the core a time, and not a span.

**Test.** None. It was only read, and has not been seen.
