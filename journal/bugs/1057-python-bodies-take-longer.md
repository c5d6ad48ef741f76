# 1057. Large Python bodies take longer, and may pass their time limit

**Status:** open

**Found by.** A tester of the fixes of typed values, by reading, at 1c473572.

**How it shows.** On a busy machine, an `extend` of 200,000 ints took 3.3 s where it had taken 1.1, and one of 100,000 triples met `TimeLimit`. So did a range of 40,000 whose older type is a `dict`.

**Cause.** The fix of 847 looks for each number's twin, and that of 846 reads each value by every type that takes it. A range that no older type takes is checked in batches again, and the names of a type's fields are kept; neither was timed.

**A fix.** Look for twins in Rust.

**Test.** `test_an_extend_with_numbers_makes_few_requests` in `python/tests/test_collections.py` is expected to fail. It counts the requests of an `extend`, since any time depends on the machine, and does not show the range.
