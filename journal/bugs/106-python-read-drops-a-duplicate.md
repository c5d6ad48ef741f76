# 106. Python's typed `get` can drop a duplicate, beside a `NamedTuple` that grows

**Status:** fixed

**How it showed.** `[["a", "a"], ["b"]]`, read as a tuple of a `set[str]` and a `NamedTuple` with one default, lost an `"a"` with no error. It was what was left of [13](13-python-set-changes-values.md).

**Cause.** `is_coerced` compared all the numbers and lengths at one level together, since a set has no order. So one list that shrank could hide behind another that grew.

**Fix.** It now walks the stored data, the value and its type together (`python/harbor/_compare.py`), and judges each place by itself. A set's items are read once more, as a list, to have them in their stored order.
That also mends two siblings. Two keys of a dict, such as "1.0" and "1.00", became one `Decimal`. And a field's default could make a sound read fail.
Rust's `get` had both faults too: a duplicate hid behind a tuple struct with a default, and two keys of a map became one `#[serde(other)]`. Its check now learns from the value which lists are tuples, and which maps are no structs (`encoding/typed/coercion.rs`).

**Test.** `test_a_set_drops_no_duplicate_beside_a_tuple_that_grows` in `python/tests/test_values.py`. `test_a_read_is_refused_exactly_if_it_would_lose_something` in `python/tests/test_shapes.py` draws 2,000 types and
20,000 values, and knows for each whether it loses anything. Both fail without the fix, the second at each of its four depths.
So do `a_set_drops_no_duplicate_beside_a_tuple_that_grows` and `two_keys_of_a_map_do_not_become_one` in `crates/harbor/tests/library/values.rs`.

**Review.** Not yet.

**Cost.** A typed `get` always walks what it read, and reads the items of a set twice. It no longer writes the value out again. Not measured.
A number that a class's own `__post_init__` changes is no longer taken for a rounded one.
In Rust, a value that would be stored otherwise than it was is walked a few times more. A struct whose `Serialize` is written by hand as a map of known length can no longer gain or lose a field.
