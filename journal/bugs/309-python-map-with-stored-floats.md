# 309. A Python `Map` with no key type cannot read the floats that it once stored

**Status:** fixed

**Found by.** A test of upgrades, at 7147bca1.

**How it showed.** A program under 86b2857 kept times as float keys, with no type. Under 7147bca1 its `range` and `get` raised `EncodingError`.

**Cause.** The fix of [bug 23](23-python-map-order.md) gave each place in a key one kind of number, and refused the other kind on the way out as well as in.

**Fix.** Such a handle reads and removes those keys, and refuses only to insert one (`python/harbor/_keys.py`). Stored ints sort before stored floats, so a range or a pop that meets one reads the whole map, and sorts it by value.
To return the stored order would have brought bug 23 back for maps with both kinds.

**Test.** `test_a_handle_that_names_no_kind_of_number_reads_both_in_order`. The finder's script passes too, on a directory that a wheel of 86b2857 wrote.

**Cost.** Such a range costs as much as the map is large, until the handle names `float`. A lookup or a range that meets only ints does not see the floats, as in every build before. To find out whether there are any would make each range read the map's far end.

**Review.** That miss is a wrong answer: [bug 323](323-python-map-misses-the-other-kind.md), whose fix replaces this one.
