# 4138. `equal(None)` is refused where a number has a serializer

**Status:** fixed

**Found by.** A tester of the late fixes to tables, at b31320df. The fix of 4136 brought it in, so no release has it.

**How it showed.** A Pydantic field was a `float | None`, with a serializer that returns a float `unless-none`. Rows held None, but a query for it "could match no row".

**Cause.** The whole field was described by what its serializer returns, though None passes that serializer by.

**Fix.** Such a field is null or that number, if its own schema takes None (`python/harbor/_types.py`).

**Test.** `test_bug_4138_none_is_found_though_numbers_have_a_serializer` in `python/tests/test_table_order.py`.
