# 159. An overfull collection cannot be renamed or copied to a very long key

**Status:** fixed

**Found by.** A tester of the core, as a lead.

**How it showed.** A `WATCH` loop left a list of 120 kB in its root. `RENAME` and `COPY` to a key of 950 kB were refused for size, though any other list of that size may have such a key.

**Cause.** The fix of [bug 131](131-watch-loop-that-makes-a-collection-large.md) lets a root grow to 256 KiB. Both commands moved it as it was.

**Fix.** If it has no room beside its new key, they make the split that was put off (`Keyspace::put_moved`).

**Test.** `a_collection_whose_split_was_put_off_can_have_as_long_a_name_as_any` in `crates/redis/tests/redis/large.rs`, with all four types. It failed without the fix.

**Review.** A tester ran 120 copies and renames of all four types. All kept their contents.

**Cost.** By reading, a full cluster may refuse that split. No format has changed.
