# 308. A Python type silently drops what it does not know

**Status:** fixed

**Found by.** A review of the typed values, at 7147bca1.

**How it showed.** An older program read a value with a newer field, and erased the field with its next `set`. A renamed field read as its default, and a time lost its nanoseconds.

**Cause.** A read was checked only for rounded numbers and dropped items, by a walk of the declared type. Fields were allowed to come and go.

**Fix.** A read must keep all that is stored, by the library's own `keeps`, and any other change is declared. See [the entry on Python](../python.md#values).

**Test.** `python/tests/test_upgrades.py`. Without the fix, no case of `test_a_read_that_would_lose_something_is_refused_until_declared` is refused.
