# 899. Python refuses two kinds of value that fit their type

**Status:** open

**Found by.** A tester of the Python package, and one of the manual.

**How it shows.** A stored `14.0` that is read as an `int` raises `EncodingError`, though the manual allows it. So did writing a subclass of `bytes` as `bytes`, which 7147bca1 took. Nothing is lost.

**Cause,** by reading. `Codec._read` leaves floats to `msgspec.convert`, which is strict. `Codec._write` tested for the exact class.

**Fixed so far.** A subclass of `bytes` is stored as plain `bytes`, if it is equal to those.

**Proposed fix** for the rest, not tried. Convert a whole float wherever the type has an `int`, in a record's fields too.

**Test.** `test_a_whole_float_is_read_as_an_int` in `python/tests/test_open_bugs.py`, and for what is fixed `test_a_subclass_of_bytes_is_stored_as_bytes` in `test_values.py`.
