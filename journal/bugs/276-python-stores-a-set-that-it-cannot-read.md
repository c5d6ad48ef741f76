# 276. Python stores a set of tuples that it cannot read back

**Status:** fixed

**Found by.** A tester of the clients, at 4fd519db.

**How it showed.** `{(1, 2)}` was stored under the type `set`, and every `get` then raised `EncodingError`. In a `Queue` such an item held up all behind it.

**Cause.** `Codec.encode` tried the way back on plain data that still had tuples. The store gives them back as lists, which cannot be in a set.

**Fix.** The trial reads what the store would give (`python/harbor/_codec.py`). So the value is refused, unless its type names the tuples, as `set[tuple[int, int]]` does.

**Test.** Two cases of `test_a_value_that_would_not_read_back_is_not_stored` in `python/tests/test_values.py` fail without the fix. The tester's script passes.

**Review.** A second tester tried 20,000 random typed values. The fix refuses exactly the 2,228 that the build before had stored and could not read, and the others read back the same. The finder also saw that a `Counter` under `dict[str, int]` reads back as an equal, plain `dict`. That is so by design, and the manual now says it.

**Cost.** A typed write walks its value twice more. Such a set that is stored already can be read with no type, or with an exact one.
