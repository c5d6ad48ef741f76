# 3177. `JSON.SET` stores what `JSON.GET` then refuses

**Status:** fixed

**Found by.** A tester of tables, at 4d2deb90.

**How it showed.** After `JSON.SET` of a variant with no data, both commands said `WRONGTYPE`.

**Cause.** A bare string or integer is stored as a Redis string, and the commands took only other values for records.

**Fix.** A string under a prefix with a shared type is a record too.

**Test.** `test_bug_3177_a_record_that_is_stored_as_a_string_is_still_one` in `python/tests/test_json.py`.
