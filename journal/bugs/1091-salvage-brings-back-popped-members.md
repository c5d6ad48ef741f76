# 1091. A salvage with one lost write brings back a sorted set's popped members

**Status:** fixed

**Found by.** A tester of the second fixes, by reading, at 5f60ac33. 370d2925 does not have it.

**How it shows.** 1,000 jobs were popped, and the record of one later `ZADD` was damaged. The salvage brought 993 back. It did say that writes were lost, and named the set as damaged.

**Cause.** Pops leave stale names. Since the fix of 1032, one such name more than the set counts makes the mending take all of them for members whose scores were lost.

**Fix.** Each name is judged by itself. It is stale if a leaf whose fences cover its score lacks it, and is no older than the name's leaf, or if its entry lies on the garbage list and any leaf covers it. The core now counts a value as known up to the next gap, so a leaf is older only if a gap parts the two.

**Options.** A parent's count of an older leaf could vouch for it. But a lost write that moves one member in and another out keeps the count, and a member would be lost.

**Test.** `one_stale_name_too_many_brings_back_no_other` in `crates/harbor/src/tree/mending/tests/mod.rs` failed before. The test of 1032 beside it is unchanged. On real processes, with 1,000 pops and one damaged `ZADD`, 949 came back before, and none now.

**Cost.** A popped member still comes back if the leaf for its score is lost, or was last written before a gap and that of its name after it. Those remains are also what a live member leaves. The set is then named as damaged.

**Since then** [checksums](../salvage-by-checksums.md) have replaced this fix, and its cost.
