# 323. A Python `Map` does not see the keys of the other kind of number

**Status:** fixed

**Found by.** A second reader of the typed values, at 3115f2f7.

**How it showed.** A map with no key type held `14.0`. `get(14)` gave `None`, `range(9, 15)` nothing, and `insert(14)` made a second entry. A handle of `float` missed stored ints in the same way.

**Cause.** Stored ints sort before stored floats, and the handle looked for the other kind only once it had met one ([bug 309](309-python-map-with-stored-floats.md)).

**Fix.** Keys go by value, as in a `dict` (`python/harbor/_order.py`). A range by value is cut into stored ranges, which are read and merged. A lookup that misses, and an insert of a new key, read the range of that one key.
So no kind of number needs refusing, and that rule went, with its upgrade step and its reading of the whole map. A spelling is followed only if some stored key has it, or a key of n numbers would take 2^n reads.

A handle could have remembered that its map had no floats, but another may add one at any time. A mark in the map's root would not be in the maps that are stored already.

**Test.** `test_an_int_and_its_float_are_one_key`, and `test_a_map_with_both_kinds_of_number_acts_as_a_sorted_dict`, which draws nested tuples and the extremes of both kinds. Without the fix, each fails.

**Cost.** Unless the type says `int`, a range, a pop, a miss and a new key also read where the other kind would be: just past the ints, or just before the floats. So they conflict with writers there. Keys without numbers read nothing more.
On a loaded machine, with no type, a new int key took 89 µs of processor time where it had taken 7, a short range 82 for 9, and a pop 60 for 10. A hit is as before. With `int`, only a range costs more: 34 µs for 15.
A new key and a miss have since become cheap again ([bug 374](374-python-new-key-is-slow.md)).
