# 2100. A salvage with a gap may bring back a map's members whose removal is left

**Status:** fixed

**Found by.** The developer of the fix of [2010](2010-salvaged-list-has-items-twice.md), by reading. Hashes and sets have it too.

**Cause.** A map got the union of its leaves. If a split was lost, the old leaf still had the members of its pieces, though later writes had removed them there.

**Fix.** A newer leaf speaks for all keys that it covers, and an older one counts only if [its link proves](../salvage-by-checksums.md) that it has not been reshaped.

**Test.** `whichever_records_are_lost_no_member_of_a_map_outlives_its_removal` in `crates/harbor/src/tree/mending/tests/maps.rs`. It fails at seed 3 if every link is trusted.
