# 4061. A salvage cannot see an earlier loss, or a lost removal

**Status:** open

**Found by.** A reader of the project's records at 4d2deb90. It is what the fixes of [1131](1131-salvage-misses-a-short-branch.md) and [2183](2183-salvage-misses-a-collection-that-came-and-went.md) left.

**How it shows.** A cluster that once started from old copies is salvaged with no source from the other side, and the salvage says `Complete`. Or it says `Writes are lost`, and a collection has an item whose removal was among those.

**Cause.** The sources hold no trace of either. A stale part also passes its checksum once in 2³².

**Tried.** The code was read again for evidence, and none was found. That is no proof.

**Test.** None yet.
