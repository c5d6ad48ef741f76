# 134. Two keys of a flattened map can become one, if another variant has a field of that name

**Status:** open

**Found by.** A reader of the fix of bug 106.

**How it showed.** By reading the fix of [106](106-python-read-drops-a-duplicate.md). A list holds two variants of a tagged enum. One has a flattened map whose keys have a `#[serde(other)]`, and the other has a field `Oil`.
The map's `Oil` and `Ore` read as one `Other`, with no error.

**Cause.** `encoding/typed/merging.rs` tells a map's key from a field by repeating it and reading again. It does so once for each name at a place, and the field's refusal then speaks for the map too.

**Tried.** That check itself, which catches the merging wherever the name is no field. Trying each occurrence by itself would be exact, but takes a reading for each.
Within its 8 MiB, it would refuse a list of some hundred such structs after a mere rename with `alias`. That is the worse bug, so it was not built.
The fix to try is to read only the item that holds the occurrence, and not the whole value.

**Test.** `nor_do_they_where_another_variant_has_a_field_of_that_name` in `crates/harbor/tests/library/values.rs`, expected to fail.

**Cost.** None known.

**Known issue.** After a change of its key type, a flattened map can lose an entry to `#[serde(other)]` or an `alias` with no error, if another variant of a tagged or untagged enum round it has a field named as that key. Give such a map a field of its own.
