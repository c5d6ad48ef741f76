# 374. A new key or a miss in a Python `Map` with no key type takes seven times as long

**Status:** fixed

**Found by.** The developer who mended [bug 323](323-python-map-misses-the-other-kind.md).

**How it showed.** A new int key took 52 µs of processor time, where it takes 8 with the type `int`. A key of text and an int took 114, and one of two ints 169.

**Cause.** The key's other spellings were sought as a range by value, which is cut up, sorted and merged.

**Fix.** They are looked up directly. The three take 11, 19 and 27 µs: the best of seven batches of 1,000, in a development build, on a loaded machine. Ranges and pops cost what they did.

**Test.** `test_a_new_key_or_a_miss_costs_one_more_lookup_and_no_range`. Without the fix, it fails.

**Cost.** A new int key still reads the leaf where its float would be, and conflicts with writers there. An insert of that float writes only that leaf, so no other read can see it.
A mark in the root could spare the read, but every writer in both languages would have to keep it, and stored maps have none. It was not built.
