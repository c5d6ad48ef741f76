# 3055. `build_indexes` passes over a change of `optional`

**Status:** fixed

**Found by.** A tester of tables, at 4d2deb90.

**How it showed.** An index was declared without `optional` and built. It still had older rows under `None`, so `equal(0)` missed a row that read as 0.

**Cause.** The comparison of a stored index with a declared one left `optional` out.

**Fix.** An index becomes optional in place. For the other way it is built again beside itself, which fails at a row that lacks the field, and then leaves the old one.

**Test.** `test_bug_3055_an_index_is_as_optional_as_it_was_last_built` in `python/tests/test_table_order.py`.
