# 4132. A wide model's last fields sort wrongly, and cannot be written

**Status:** fixed

**Found by.** A tester of tables, at 54d25a59. No release has it.

**How it showed.** After about 124 optional fields, an index of a `Decimal` was taken and sorted as text. A `str` that spelled a time was taken for one, and `TABLE.SET` could not change an `int`.

**Cause.** A description ended after 500 parts, and all the rest was unknown. The fix of [3052](3052-times-sort-as-text-in-pydantic-models.md) counted four parts for an optional field. Dataclasses had the same end, only later.

**Fix.** A field on an indexed path is described however wide, deep or recursive the row is. Any other record is described with all its fields or not at all, and none is begun after 500 fields. Some end is needed, since records that hold each other have no end of paths, and a table stores 64 KiB of types. Only a program can change a record that is left out.

**Test.** `test_bug_4132_the_last_fields_of_a_wide_row_are_as_its_first` and `test_models_that_all_hold_each_other_are_described_only_as_far_as_needed` in `python/tests/test_table_order.py`.
