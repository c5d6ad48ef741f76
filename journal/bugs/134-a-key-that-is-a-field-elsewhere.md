# 134. One item of a list can hide what a change of type does to another

**Status:** fixed

**Found by.** Two readers of the fix of bug 106.

**How it showed.** A list holds two variants of a tagged enum. One has a flattened map whose keys have a `#[serde(other)]`, and the other has a field `Oil`. The map's `Oil` and `Ore` read as one `Other`, with no error.
A set's duplicate, or such a key, could also hide behind another item's default. And a duplicate or a rounded number could hide behind a field that another variant drops.

**Cause.** The check of a typed `get` judged all the items of a list together, since a set may reorder them.

**Fix.** First, each part in doubt was judged again in an excerpt of the data. That caused [bug 161](161-an-added-field-makes-a-value-unreadable.md), and is undone.
It also missed a change wherever the type read the excerpt otherwise than the whole: as another variant of an untagged enum, or as `None` for a flattened `Option` among over 32 fields.
Now each stored item is compared with the one that it became (`encoding/typed/coercion.rs`). That mends all these cases, at any size.
Last, a lost key was tried in all its maps at once. If one of them had a field of that name that it read and did not write, the key passed for a field in all of them.
Now each test is one that fails if it fails in any one map, and the maps are then split ([bug 172](172-a-type-that-takes-both-names.md)).
An entry passes for a field that is not written only if the value is the same without it, also once the map's other keys are taken out (`encoding/typed/doubts.rs`).

**Test.** `nor_do_they_where_another_variant_has_a_field_of_that_name` and `nor_at_the_end_of_a_long_list_beside_a_long_text` in `crates/harbor/tests/library/values.rs`.
`no_change_hides_behind_the_default_of_another_item` and those after it in `encoding/typed/tests.rs`. Of these, `nor_where_it_does_so_in_a_long_list` and `nor_in_a_flattened_option_among_many_fields` failed with the excerpts.
`nor_behind_a_field_that_is_read_and_not_written` there failed before the last step, as did the random test of bug 172.

**Review.** A second reader and a tester broke the excerpts. What replaced them has had a tester: see bugs 161 and 162. A tester tried the last step in lists of up to 2,000 items and in small sets, and **it held:** each merged key was refused, and each sound value read. For what it broke elsewhere, see bug 172.

**Cost.** As in bugs 161 and 172.
