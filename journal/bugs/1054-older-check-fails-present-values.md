# 1054. In Python, an older type's own check fails present values

**Status:** fixed

**Found by.** A tester of the fixes of typed values, by reading, at 1c473572.

**How it showed.** An `assert` in an old dataclass's `__post_init__` failed every `get` and `set`.

**Cause.** Since the fix of 846 every older type reads every value, and its exceptions were final.

**Fix.** Once some type fits exactly, such an exception only shows that the class has not stored the value.

**Test.** `test_an_older_types_own_check_fails_no_present_value`.

**Cost.** None.
