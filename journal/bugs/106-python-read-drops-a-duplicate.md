# 106. Python's typed `get` can drop a duplicate, beside a `NamedTuple` that grows

**Status:** open

**How it showed.** `[["a", "a"], ["b"]]`, read as a tuple of a `set[str]` and a `NamedTuple` with one default, lost an `"a"` with no error. It is what is left of [13](README.md).

**Cause.** `is_coerced` compares the lengths of all the lists at one level together, since a set has no order. So one that shrinks hides behind another that grows.

**Tried.** No code yet. Comparing item by item would refuse sets of tuples, whose order changes. Comparing lengths for equality, as the first fix did, refuses a `NamedTuple` that has gained a default. The check should walk the value that was read, which knows its sets from its tuples.

**Test.** `test_a_set_drops_no_duplicate_beside_a_tuple_that_grows` in `python/tests/test_values.py`, expected to fail.

**Cost.** None.

**Known issue.** In Python, reading a stored list as a `set` may drop duplicates with no error, if a `NamedTuple` beside it in the same tuple has gained fields with defaults. Read such a list as a list.
