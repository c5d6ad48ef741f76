# 328. A value with a NaN takes far longer to store than its size warrants

**Status:** fixed

**Found by.** A second reader of the typed values, at 3115f2f7.

**How it showed.** A list of 20,000 NaNs, 90 deep, took 23 s. In Python, a set of 2,000 records with a NaN took 3 s, and one of 4,000 ran past the time limit.

**Cause.** `{:#?}` passes each line's indentation through an adapter for each level, which is the square of the depth. Python cannot look up a member that holds a NaN, and so tried them all.

**Fix.** Rust takes apart the form on one line. Python groups the members by a hash that all NaNs share.

**Test.** `a_nan_costs_no_more_for_lying_deep`, and `test_a_large_set_whose_items_hold_a_nan_is_stored_in_time`. Without the fix, each fails.
