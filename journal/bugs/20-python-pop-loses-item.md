# 20. A Python pop that raises `EncodingError` still removes the item

**Status:** fixed

**Found by.** A reader of the libraries, at 86b2857.

**How it showed.** A dict whose keys are dicts could be stored, but not read. A pop of it raised `EncodingError`, and a body that caught that committed the removal. As a token's result, it raised that error after the commit.

**Cause.** A pop put its item back only if the declared type refused it. This error came earlier, from the native half. An exception from a dataclass's own code lost the item too.

**Fix.** Each pop and removal takes a savepoint, and rolls back on any exception. A dict is refused if a key holds a dict, or if two keys would read back as one.
A token's stored result that cannot be read raises `UnreadableResult`, which is a kind of `Unknown`.

**Test.** `test_a_pop_that_raises_anything_removes_nothing` in `python/tests/test_collections.py`; `test_a_token_that_has_committed_is_not_called_unapplied` and the last two cases of `test_a_value_that_would_not_read_back_is_not_stored` in `python/tests/test_values.py`. All fail without the fix. The first reproduction no longer shows.

**Review.** Read, and its tests run. A pop that ends its run is left to the run's own end, and savepoints nest rightly within `or_else`. Nothing found.

**Cost.** A pop makes two more requests of the native half, and its savepoint goes over the objects that the run has used. Not measured.
