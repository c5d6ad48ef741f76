# 4133. A field with certain validators sorts wrongly

**Status:** fixed

**Found by.** A tester of tables, at 54d25a59. No release has it.

**How it showed.** A `Decimal` with a `PlainValidator` was indexed as text. A `str` with one, with `SkipValidation`, or with a pattern after a validator, was taken for the time that it spelled.

**Cause.** Those take the type's place in Pydantic's schema, by which a model is described since [3052](3052-times-sort-as-text-in-pydantic-models.md).

**Fix.** The type is taken from a chain's first step, or from the schema by which the field is written. Where the schema still does not say, the field's annotation does. Such a field stays one that only a program can change.

**Test.** `test_bug_4133_a_field_is_what_its_annotation_says_whatever_validates_it` in `python/tests/test_table_order.py`.
