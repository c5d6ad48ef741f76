# 106. Python's typed `get` can drop a duplicate, beside a `NamedTuple` that grows

**Status:** fixed

**Found by.** A reader of the fix of bug 13.

**How it showed.** `[["a", "a"], ["b"]]`, read as a tuple of a `set[str]` and a `NamedTuple` with one default, lost an `"a"` with no error. It was what was left of [13](13-python-set-changes-values.md).

**Cause.** `is_coerced` compared all the numbers and lengths at one level together, since a set has no order. So one list that shrank could hide behind another that grew.

**Fix.** It now walks the stored data, the value and its type together (`python/harbor/_compare.py`), and judges each place by itself. A set's items are read once more, as a list, to have them in their stored order.
That also mends two siblings. Two keys of a dict, such as "1.0" and "1.00", became one `Decimal`. And a field's default could make a sound read fail.
Rust's `get` had both faults too: a duplicate hid behind a tuple struct with a default, and two keys of a map became one `#[serde(other)]`. Its check now learns from the value which lists are tuples, and which keys are no field's (`encoding/typed/outline.rs`).
Where counting leaves a doubt, it changes the data and reads it again, to see whether a map or a set has absorbed a part. The fix of [bug 161](161-an-added-field-makes-a-value-unreadable.md) has since replaced that counting.

**Test.** `test_a_set_drops_no_duplicate_beside_a_tuple_that_grows` in `python/tests/test_values.py`. `test_a_read_is_refused_exactly_if_it_would_lose_something` in `python/tests/test_shapes.py` draws 2,000 types and
20,000 values, and knows for each whether it loses anything. Both fail without the fix, the second at each of its four depths.
So do `a_set_drops_no_duplicate_beside_a_tuple_that_grows` and `two_keys_of_a_map_do_not_become_one` in `crates/harbor/tests/library/values.rs`.

**Review.** Run. Five things broke, and are mended. Each has a test that failed before, the first four in `encoding/typed/tests.rs`:
- A flattened map's keys still merged: `keys_do_not_merge_in_a_flattened_map_whose_neighbours_come_and_go`.
- A duplicate still hid behind a tuple in another variant: `a_set_drops_no_duplicate_where_another_variant_has_a_tuple`.
- A struct that is written as a map could no longer gain or lose a field: `a_struct_that_is_written_by_hand_as_a_map_gains_and_loses_fields`.
- A type that is written through a new `HashMap` could not read its own values, since two passes over it differed: `a_value_that_is_written_in_another_order_each_time_reads_back`.
- In Python, a `__post_init__` that sorts or filters had sound data refused, and one that adds to a set could hide a duplicate: `test_what_a_class_makes_of_its_fields_is_not_judged_and_hides_nothing`.

A number that `__post_init__` changes on purpose is accepted, as at 86b2857, and one that was rounded before it ran is refused.
A third reader saw the tests in both languages fail without the fix, read the mending in Rust, and found three more ways for one item of a list to hide another's loss. Those are part of [bug 134](134-a-key-that-is-a-field-elsewhere.md).

**Cost.** A typed `get` always walks what it read, and reads the items of a set twice. It no longer writes the value out again. Not measured.
The fields of a class with a `__post_init__` are read twice too, so that of a class within it runs twice.
In Rust, a value that would be stored otherwise than it was is walked a few times more.
What it costs after a change of type is now as in bug 161.
