# 105. Zeros at the start of a segment hide all of it

**Status:** fixed

**Found by.** A reader of the log's fixes.

**How it showed.** The first 32 KiB of a lone node's newest segment were turned to zeros. The node served old values with no complaint, though its last records were intact.

**Cause.** A start took such a segment for one that was allocated and never used, and did not read the rest.

**Fix.** A start reads the whole of it, like any other segment that nothing lists. It then finds the later records, and so the gap.

**Test.** `a_segment_that_begins_with_zeros_is_not_taken_for_unused` in `crates/sim/tests/log/damage.rs`. Without the fix the node serves.

**Review.** Read, and its test run. Nothing was found.

**Cost.** A start may read one more segment, of 2 MiB.
