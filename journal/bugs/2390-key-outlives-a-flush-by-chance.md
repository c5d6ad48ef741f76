# 2390. A key may outlive a flush by chance

**Status:** open

**Found by.** Reading [the flush](../flushing.md). It has never been seen.

**How it shows.** `FLUSHALL` or `FLUSHDB` answers `OK`, and a key from before it is still there.

**Cause.** A flush spares the keys whose marks have 32 bits of its own. A key that a Redis client watched under an older release has a random mark, and so matches once in 2³². That is once in 4,000 flushes of a million such keys.
The keys that were written during an earlier flush match once in 2³¹, all together. No other mark that this release draws can match.

**Proposed fix,** not tried. Either give the stored form a flag for such marks and a count of flushes, which is exact. Or walk the keys before the flush, and choose bits that none has, which delays its commit by a whole scan.

**Test.** None.
