# 899. Python refuses two kinds of value that fit their type

**Status:** fixed

**Found by.** A tester of the Python package, and one of the manual.

**How it shows.** A stored `14.0` that is read as an `int` raises `EncodingError`, though the manual allows it. So did writing a subclass of `bytes` as `bytes`, which 7147bca1 took. Nothing is lost.

**Cause,** by reading. `Codec._read` leaves floats to `msgspec.convert`, which is strict. `Codec._write` tested for the exact class.

**Fix.** A subclass of `bytes` is stored as plain `bytes`, if it is equal to those.

A value that `msgspec` refuses is converted again laxly, and the rule for reading judges the result. That lets a whole float be an int at any depth, and nothing else, since numbers alone go by value.
Digits are still taken for an int only where that is the whole type.

**Test.** `test_a_whole_float_is_read_as_an_int` and `test_a_subclass_of_bytes_is_stored_as_bytes` in `python/tests/test_values.py`.
