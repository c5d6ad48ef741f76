# 3052. Times sort as text in some Pydantic models

**Status:** fixed

**Found by.** A tester of tables, at 4d2deb90.

**How it showed.** A `datetime` within a union of models, or within a model that was defined later, gave wrong ranges and duplicates in a unique index.

**Cause.** A model was described through `msgspec`, which cannot inspect those. The rest was as in [3051](3051-times-sort-as-text-in-rust.md).

**Fix.** A model is described from the schema with which Pydantic validates. A field that may hold a time or something else is [sorted in a mixed order](../order-of-times.md).

**Test.** `test_bug_3052_each_type_sorts_as_its_values_do_wherever_it_lies` and `test_bug_3052_a_field_may_hold_times_among_other_values` in `python/tests/test_table_order.py`.
