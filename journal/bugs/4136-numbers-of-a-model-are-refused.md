# 4136. Some numbers of a model are refused

**Status:** fixed

**Found by.** A tester of tables, at 54d25a59. No release has it.

**How it showed.** `TABLE.SET` refused any new value for `Decimal | int`. A `datetime` that is written as a number, within a union of models, could no longer be indexed.

**Cause.** A union with a `Decimal` was left to its program as a whole, though only the `Decimal`'s text may read back as something else. A serializer's result was not looked at.

**Fix.** Only the `Decimal` of such a union is left to its program. A field whose serializer is declared to return an `int` or a `float` is described so. With no such declaration, an index of that `datetime` still refuses the row, as it always did outside a union.

**Test.** `test_bug_4136_a_models_numbers_are_sorted_and_written_as_numbers` in `python/tests/test_table_order.py`.
