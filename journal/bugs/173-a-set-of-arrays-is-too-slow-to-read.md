# 173. A large set of arrays is too slow to read

**Status:** fixed

**Found by.** A tester of the fix of [bug 161](161-an-added-field-makes-a-value-unreadable.md).

**How it showed.** A `HashSet<[u8; 8]>` of all 40,320 orders of eight numbers was written, and a `get` as the same type ran past the body's time limit. So did 16,384 structs with a `[bool; 14]`.
9c169ae read each in under half a second. It was in no release.

**Cause.** To see that a set was only reordered, the check looked for each item among those with the same fingerprint. That ignores order, so thousands of arrays shared one, and the search took quadratic time.

**Fix.** Items with the same bytes are paired first (`encoding/typed/reordering.rs`). The two values now take 0.2 and 0.1 s.
By reading: items that differ only in the order of an array, and also hold a `HashSet` or a `HashMap`, are still searched for.

**Test.** `arrays_of_the_same_items_are_paired_with_no_search` in that file counts comparisons, and fails without the fix.

**Review.** None yet.

**Cost.** Each item of a value that would be stored otherwise than it was is written out twice more for each level above it. A `HashMap` of 50,000 entries took 187 ms, against 142 before (one run each, on a loaded machine, little optimized).
