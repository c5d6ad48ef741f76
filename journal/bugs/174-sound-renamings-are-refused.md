# 174. Some sound renamings are refused, or slow

**Status:** open

**Found by.** A tester of the fixes of bugs [161](161-an-added-field-makes-a-value-unreadable.md) and [162](162-a-change-under-an-alias.md).

**How it showed.** In Rust, 9c169ae read each of these, and a `get` now fails with `Encoding`:
- A ship's `name` is renamed `title`, while its owner drops `name` and gains an unrelated `title`.
- A set holds `{give: {a: 1}, take: {b: 1}}` and its mirror image, and both fields are renamed. 16 items were enough.
- A struct drops one field, and gains one whose default it could not read, as a `u128` in a flattened struct. Such a value could not be written either.

These took 3 to 4 s, close to a body's time limit, where 9c169ae took under half a second (on a loaded machine, little optimized): 4,000 items with 24 renamed fields, and a set of 4,096 with 12 renamed flags.

**Cause.** The check learns aliases for the whole value, and not for each type within it. Items of a set that differ only under renamed fields may get the wrong partner, and their maps' keys then pass for renamed fields.
A new field that cannot be read back passes for an alias. Each alias costs three readings of the whole value.

**Tried.** Nothing. A fix must tell the maps of one type from those of another, as for [bug 134](134-a-key-that-is-a-field-elsewhere.md).

**Test.** `one_struct_renames_a_field_that_another_drops` and `items_of_a_set_that_mirror_each_other_have_their_fields_renamed` in `encoding/typed/tests.rs` are expected to fail.

**Review.** None yet.

**Cost.** None.

**Known issue.** In Rust, a typed `get` can refuse a sound value with `Encoding` after fields are renamed with an `alias`: if another struct in it drops the old name and gains the new one, or if items of a set differ only in which renamed field holds which map. Dozens of renamings in a large value take seconds. Nothing is lost, and the old type still reads the value: convert it with that, and write it again.
