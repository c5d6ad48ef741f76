# 2201. A key or a row that `TABLE.RANGE` gives is taken for another when it is given back

**Status:** fixed

**Found by.** A [check of the promises](../promise-checks.md), by reading. No release had it.

**How it showed.** In a table whose keys are bytes, `TABLE.RANGE` and the feed gave the key `"abc"`. With that key, `TABLE.GET` found no row, `TABLE.DEL` removed none, and `AFTER` skipped all the rest.
An integer of over 64 bits did the same. So did such an integer or an infinity in an indexed field, with `AFTER` or `EQUAL`.

**Cause.** The feed's JSON was made only to be read, and showed all of these as strings. The commands parse a string as text, which is another key, and sorts after bytes and numbers.

**Fix.** Each has a form of its own, which the commands parse: `{"base64": ...}` and `{"$number": ...}`. The fields of a Redis hash are still shown as text.
To go by the kind of the table's first key would cost each `TABLE.GET` a read of the first leaf, and would not do for keys of mixed kinds.

**Test.** `bug_2201_each_key_and_row_that_a_range_gives_can_be_given_back` in `crates/redis/tests/redis/records.rs`.
