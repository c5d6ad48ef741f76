# 4137. A Redis client stores items that its program cannot hash

**Status:** fixed

**Found by.** A tester of tables, at 54d25a59. 4d2deb90 has it too.

**How it showed.** `TABLE.SET` stored rows that could not be read: a list within a `set[tuple[Any, ...]]`, a model within a set, and a field whose alias is another's name.

**Cause.** The fix of [3059](3059-redis-client-stores-what-its-program-cannot-read.md) looked only at items that are untyped as a whole, and at each field's own alias.

**Fix.** Only a program can change such an item or key, or a model with such an alias.

**Test.** `test_bug_4137_a_value_that_its_model_could_not_read_is_refused` in `python/tests/test_json.py`.
