# 1554. A time to live can be short by as long as its read took

**Status:** open

**Found by.** A second reader, in what the fix of [1317](1317-time-to-live-on-a-snapshot-is-short.md) left.

**How it shows.** A lease is renewed while a reader's snapshot is on its way. The reader is told less than the lease ever had left, by up to 50 ms and three round trips. It is never told more.

**Cause.** A snapshot that comes within that time is not checked, and the hub does not say when it was cut.

**Proposed fix,** not tried. Check every such read. That doubles the cost of each `TTL`.

**Test.** None. It was only read, and has not been seen.
