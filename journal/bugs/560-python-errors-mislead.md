# 560. Two of Python's errors send the user the wrong way

**Status:** fixed

**Found by.** Building an application from the manual.

**How it showed.** An insert into `Map("eta", datetime, str)` said "name its type", which had been done. `follow(queue)` said "a key is a str or bytes", though `reads` takes a queue as a key.

**Cause.** Each fell through to a check that was written for something else: the first to that of values with no type, the second to that of bare keys.
So did every other class that a map's key cannot hold, and `get`, `set` and `delete` of a collection.

**Fix.** A `datetime`, a `date` and a `UUID` are keys now. For any other class, the error lists what a key can hold. Whatever takes an `Object` tells a collection what to do instead.

**Test.** `test_a_refused_key_is_told_the_real_cause` and `test_a_collection_in_place_of_an_object_is_told_what_to_do` in `python/tests/test_keys.py`.
