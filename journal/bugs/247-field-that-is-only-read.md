# 247. A field that is read and no longer written can be changed with no error

**Status:** fixed

**Found by.** A tester of the clients, at 32882645.

**How it showed.** With `#[serde(default, skip_serializing)]`, 16777217 read as the `f32` 16777216, and `[7, 7]` as the set `{7}`.

**Cause.** A typed `get` is checked by writing the value out again, and this field is not written.

**Tried.** The reader itself now notes a number that a float would round, and the value is refused (`encoding/typed/reader.rs`).
It also notes where a `BTreeSet` or a `HashSet` reads its items. If such a list has a duplicate, and lies in an entry that is not written again, the value is refused (`encoding/typed/duplicates.rs`).

**What is left.** The reader cannot see into serde's own buffer, where a set and a `Vec` make the same calls. And no edit of the stored data shows in a field that is never written.
Nor does it see how many items a set keeps. So it misses two items that were stored differently and are read as the same, a byte string that is read as a set, and any other type of set.
And a rounded number passes for restored if a new field's default is that very number. Before skipped numbers were noted, a dropped field with that number too got the value refused, by chance. Now that loss passes as well.

**Test.** In `encoding/typed/tests.rs`, `a_field_that_is_only_read_is_not_rounded` and `or_if_another_field_has_the_same_number` fail without `check_rounded`. The second also fails if that does not count the numbers.
`nor_does_it_drop_a_duplicate` fails without the check of sets. `nor_is_it_changed_in_serdes_buffer`, `or_if_a_new_field_has_that_number_as_its_default` and `nor_an_item_that_was_stored_in_two_ways` are expected to fail.

**Review.** A tester found that the mend had a new bug: an `f32` that its own code writes with two decimals could be set, but not read. Now a rounded number passes if the value, written again, has it as often as it was stored and not skipped (`coercion::check_rounded`).
And a number was still rounded if a tagged field beside it read a float as an integer. `a_float_that_is_written_with_two_decimals_is_read_back` and `also_beside_a_float_that_is_read_as_an_integer` failed first.
A second tester attacked these two mends, and reran the first one's programs and 2,700 random values. Beyond the known issues, nothing was lost or changed, and no unchanged type was refused. That tester found two refusals of sound values, which are in [bug 174](174-sound-renamings-are-refused.md): an upgrade from a flattened version, and a float with two decimals beside a dropped field.
A third tester attacked the check of sets, and found it sound. That tester also reran seven earlier testers' programs, and found no unchanged type refused.

**Cost.** A number that does not fit a float is refused even if the type's own code would have converted it, unless that code writes the same number again.
Every reading keeps count of its place in the data, and notes each set. That was not measured.

**Fix.** All the above is of a mechanism that has gone, with its tests. [Two rules](../typed-values.md) took its place. A stored field that is not written again is refused, changed or not. See `no_change_hides_in_a_field_that_is_only_read` in `encoding/typed/tests/changes.rs`.
