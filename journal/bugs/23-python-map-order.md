# 23. A Python `Map` sorts all ints before all floats

**Status:** fixed

**Found by.** A reader of the libraries, at 86b2857.

**How it showed.** With no type, or `int | float`, the keys 9, 9.5, 14, 14.5 and 18 came back as 9, 14, 18, 9.5, 14.5. A range missed keys, and 14.0 was not found.

**Cause.** Stored ints and floats have different tags. That suits Rust, where they are different types, but Python takes them for one.

**Fix.** Each place in a key holds one kind of number: floats if `float` is the only number that its type names, and otherwise ints (`python/harbor/_keys.py`). An int given for a float becomes one, if that is exact.
A float anywhere else raises `EncodingError`, as does reading a stored key of the other kind. One order for both would have changed every stored map's keys.

**Test.** `test_the_numbers_in_a_maps_keys_have_one_order` in `python/tests/test_collections.py`. Without the fix nothing is refused. The first reproduction no longer shows.
The old `test_keys_of_each_kind_come_back` expected 0.5 to come after 2**64 in a map with no type, which is this bug. That key is gone from it; it still checks a map of floats.

**Review.** Run, with fifteen types of key. The fix refused a `NamedTuple` for a tuple, and the reverse. That is mended: `test_a_named_tuple_is_the_same_key_as_a_tuple` failed before.
A key's type must now be hashable, which `Annotated[int, []]` is not. By reading: stored keys have not changed. If two handles of different types fill one map, a bounded range sees only its own kind of number, as in Rust.
A third reader ran nine kinds of key against that repair, and found nothing.

**Cost.** A map with floats in its keys must declare them. One that already holds both kinds is read in two ranges, through a handle of each type. Each key is walked once more.
The need to declare floats stays. Stored keys sort by their bytes, so one order needs a third form of number, which neither Rust's `f64` keys nor the floats already stored have.
Merging a range of ints with one of floats would do only for bare numbers: in tuples the kinds interleave at every field.

**Later.** [Bug 323](323-python-map-misses-the-other-kind.md) merges the ranges in tuples too, and ends the need to declare floats.
