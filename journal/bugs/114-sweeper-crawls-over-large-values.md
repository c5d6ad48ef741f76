# 114. Among large values the sweeper reads two keys a second

**Status:** fixed

**Found by.** A developer who followed up [a suspicion](../suspicions.md) of the first readers.

**How it showed.** Among 240 values of 530 kB, expired keys were still there after a minute. The manual said 2,500 keys a second.

**Cause.** The sweeper rested for a second after each page, and a page ends at 1 MiB.

**Fix.** It rests in proportion to what it has read: a second for 2,560 keys, or for 8 MiB. No pace in keys alone can hold, since 2,500 of the largest are 2.5 GB. The manual now gives both.

**Test.** `a_pass_over_a_few_large_values_rests_little` in `crates/harbor/src/api/sweeper.rs`. Without the fix the pass rests for a second after each page.

**Review.** Read, and its test run. A full page of small values rests as before, and so does the end of a pass. Nothing was found.
A later reader switched the fix off, and saw its test fail.

**Cost.** An idle cluster of large values reads up to 8 MiB a second, in eight epochs, where it read 1 MiB in one.
