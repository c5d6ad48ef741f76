# 3009. A start prefers a damaged copy to the one that repaired it

**Status:** fixed

**Found by.** A tester of stores, on real processes at 4d2deb90.

**How it showed.** Two nodes of three had each repaired a whole log, and later mended one rotten bit. When the third lost its directory, the cluster did not start: both found the rotten record again, and not the mended one.

**Cause.** Of two copies, a start took the one whose *segment* was opened later. But a large repair opens segments beside the main one, and a later, small repair goes into the main one. The damaged copy was also only listed, and so was not read until it had replaced the good one.

**Fix.** A start reads both segments whole if a batch is in two, and takes the newest intact record. So directories that the bug has spoiled open whole. It costs a sort of the listed keys at each start, and the reading of a segment or two for each mended spot.

**Test.** `bug_3009_a_start_takes_the_copy_that_has_repaired_a_damaged_one` in `crates/sim/tests/log/belief.rs`.
