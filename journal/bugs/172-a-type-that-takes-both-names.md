# 172. A type that takes both an old name and its new one can change what is under them

**Status:** open

**Found by.** A tester of the fix of [bug 162](162-a-change-under-an-alias.md).

**How it showed.** In Rust, `{id: 1, Old: 16777217}` read as `New(16777216.0)` with no error, if `New(f32)` is a variant of a flattened enum, with `#[serde(alias = "Old")]`.
Numbers were rounded too by an untagged enum that falls back to the old name, by one of versions behind `#[serde(from)]`, and under `rename(deserialize)`. 9c169ae refused all four.
In the flattened enum, `[1, 1]` also reads as the set `{1}`, as it did at 9c169ae.

**Cause.** The check of a typed `get` knows an alias by the type's refusing to have both names. These types take both, so the old field passes for a dropped one, and the new for a default.

**Tried.** The check again looks for a lost number that turns up rounded under a new name (`rounded_key` in `encoding/typed/coercion.rs`). That mends the rounding.
No mend was tried for the rest. To compare the two fields wherever the old one is read would refuse a type that converts on purpose, as from `secs` to `millis`.

**Test.** `no_number_is_rounded_on_its_way_to_a_new_name` in `encoding/typed/tests.rs` fails without the mend.
`a_set_drops_no_duplicate_under_the_alias_of_a_flattened_variant` there is expected to fail.

**Review.** None yet.

**Cost.** One more pass over the fields that are lost and gained. By reading: a value is refused if a new field's default happens to be the rounding of a dropped number, as at 9c169ae.

**Known issue.** In Rust, if a variant of a flattened enum is renamed with an `alias`, and a list within it becomes a set, a typed `get` drops the duplicates with no error. The same may hold of other types that accept a field under its old and its new name at once. Write each value again between the two changes.
