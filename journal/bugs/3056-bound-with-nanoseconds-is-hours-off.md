# 3056. A range is hours off if its bound has nanoseconds

**Status:** fixed

**Found by.** A tester of tables, at 4d2deb90.

**How it showed.** `TABLE.RANGE` over keys that are times, from a time with nine digits and an offset of eight hours, lacked eight hours of rows.

**Cause.** A bound that the type could not spell was compared as text.

**Fix.** It is refused, with the form that the type takes. That holds for dates and UUIDs too, so part of a date is now a prefix and no bound.

**Test.** `test_bug_3056_a_bound_that_no_key_could_have_is_refused` in `python/tests/test_table_order.py`.
