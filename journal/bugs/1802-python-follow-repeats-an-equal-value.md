# 1802. Python's `follow` gives an equal value again

**Status:** open

**Found by.** A tester of the fix of [1413](1413-follow-repeats-an-equal-value.md), which left it.

**How it shows.** A follower of an `int` gets 5, 5 and 6 if a Redis client sets the 5 that Python had stored.

**Cause.** `python/src/node.rs` follows a value of no type, and the type is applied afterwards.

**Proposed fix,** not tried. Compare the values after that.

**Test.** `test_a_follower_is_not_given_an_equal_value_of_another_kind` in `python/tests/test_waiting.py` is expected to fail.
