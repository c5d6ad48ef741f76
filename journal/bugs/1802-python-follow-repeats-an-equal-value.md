# 1802. Python's `follow` gives an equal value again

**Status:** fixed

**Found by.** A tester of the fix of [1413](1413-follow-repeats-an-equal-value.md), which left it.

**How it shows.** A follower of an `int` gets 5, 5 and 6 if a Redis client sets the 5 that Python had stored.

**Cause.** `python/src/node.rs` follows a value of no type, and the type is applied afterwards.

**Fix.** Where an answer differs from the last one in its form alone, `Follow` in `python/harbor/_results.py` reads both by their type. If they are the same, it waits on, for what is left of its timeout.

**Test.** `test_a_follower_is_not_given_an_equal_value_of_another_kind` in `python/tests/test_waiting.py`, and the two after it.

**Cost.** None.
