# 247. A field that is read and no longer written can be changed with no error

**Status:** open

**Found by.** A tester of the clients, at 32882645.

**How it showed.** With `#[serde(default, skip_serializing)]`, 16777217 read as the `f32` 16777216, and `[7, 7]` as the set `{7}`.

**Cause.** A typed `get` is checked by writing the value out again, and this field is not written.

**Tried.** The reader itself now notes a number that a float would round, and the value is refused (`encoding/typed/reader.rs`). It cannot see into serde's own buffer, nor what a set does with its items. And no edit of the stored data shows in a field that is never written.

**Test.** In `encoding/typed/tests.rs`, `a_field_that_is_only_read_is_not_rounded` covers the mended part, which the tester's program showed. `nor_does_it_drop_a_duplicate` is expected to fail.

**Review.** A tester found that the mend had a new bug: an `f32` that its own code writes with two decimals could be set, but not read. Now a rounded number passes if the value, written again, has it as often as it was stored (`coercion::check_rounded`).
And a number was still rounded if a tagged field beside it read a float as an integer. `a_float_that_is_written_with_two_decimals_is_read_back` and `also_beside_a_float_that_is_read_as_an_integer` failed first.
A second tester attacked these two mends, and reran the first one's programs and 2,700 random values. Beyond the known issues, nothing was lost or changed, and no unchanged type was refused. That tester found two refusals of sound values, which are open in [bug 174](174-sound-renamings-are-refused.md): an upgrade from a flattened version, and a float with two decimals beside a dropped field.

**Cost.** A number that does not fit a float is refused even if the type's own code would have converted it, unless that code writes the same number again.

**Known issue.** In Rust, a `#[serde(skip_serializing)]` field whose type has changed may lose a duplicate with no error, as when a list is read as a set. Within a tagged, untagged or flattened type, its number may be rounded too. Keep the old type for a field that is only read.
