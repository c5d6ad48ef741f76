# 899. Python refuses two kinds of value that fit their type

**Status:** open

**Found by.** A tester of the Python package, and one of the manual.

**How it shows.** A stored `14.0` that is read as an `int` raises `EncodingError`, though the manual allows it. So does writing a subclass of `bytes` as `bytes`, which 7147bca1 took. Nothing is lost.

**Cause,** by reading. `Codec._read` leaves floats to `msgspec.convert`, which is strict. `Codec._write` tests for the exact class.

**Proposed fix,** not tried. Convert both, and check that the result is equal.

**Test.** `test_a_whole_float_is_read_as_an_int` and `test_a_subclass_of_bytes_is_stored_as_bytes` in `python/tests/test_open_bugs.py`.
