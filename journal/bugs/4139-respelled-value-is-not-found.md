# 4139. A query does not find a value that its field's serializer respells

**Status:** open

**Found by.** A tester of the late fixes to tables, on real processes. 4d2deb90 has it too.

**How it shows.** An indexed field of a Pydantic model has a `PlainValidator` and a `PlainSerializer`, such as `hex` for an integer or `UUID.hex`. `equal(row.field)` finds nothing, and raises nothing.

**Cause.** A query's value is encoded by itself, and passes no serializer of the field. Where the field's stored form is known the mismatch is refused, but this one's is not known.

**Options.** Encode a query's value by the field's own schema, which would also mend the queries that are refused today. Or refuse such an index, which would break programs that ask by the stored spelling.

**Test.** `test_bug_4139_a_value_that_its_serializer_respells_is_found` in `python/tests/test_table_order.py`, expected to fail.
