# 847. A Python `Map` of `int` misses a stored `14.0`

**Status:** fixed

**Found by.** A tester of the Python package, at 370d2925.

**How it showed.** One program named `float` for the keys, and another `int`. Each was told that 14 was free, and the map had it twice.

**Cause.** A handle looked for the other kind of number only if its own type allowed that kind. It is the rest of [bug 323](323-python-map-misses-the-other-kind.md).

**Fix.** Every handle looks, and the walk over the key's type is gone. `extend` inserts all its entries at once and then looks for twins, so it still takes a few trips.

One stored form for whole numbers, or a mark in the root, would not be in the maps that exist.

**Test.** `test_equal_keys_are_one_whichever_kind_of_number_each_handle_names`.

**Cost.** A map of `int` now pays what one with no type did: a range, a pop, a miss and a new key also read just past the last int, and conflict with writers there.
