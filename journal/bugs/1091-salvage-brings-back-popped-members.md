# 1091. A salvage with one lost write brings back a sorted set's popped members

**Status:** open

**Found by.** A tester of the second fixes, by reading, at 5f60ac33. 370d2925 does not have it.

**How it shows.** 1,000 jobs were popped, and the record of one later `ZADD` was damaged. The salvage brought 993 back. It did say that writes were lost, and named the set as damaged.

**Cause.** Pops leave stale names. Since the fix of 1032, one such name more than the set counts makes the mending take all of them for members whose scores were lost.

**A fix.** Revive a name only if the leaf for its score is missing, or older than its own. That is not exact either, and was not built. The fix of 1032 stays, since without it a salvage loses newer members.

**Test.** `one_stale_name_too_many_brings_back_no_other` is expected to fail.
