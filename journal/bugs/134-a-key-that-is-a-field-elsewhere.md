# 134. One item of a list can hide what a change of type does to another

**Status:** open

**Found by.** Two readers of the fix of bug 106.

**How it showed.** A list holds two variants of a tagged enum. One has a flattened map whose keys have a `#[serde(other)]`, and the other has a field `Oil`. The map's `Oil` and `Ore` read as one `Other`, with no error.
A set's duplicate, or such a key, could also hide behind another item's default. And a duplicate or a rounded number could hide behind a field that another variant drops.

**Cause.** The check of a typed `get` judges all the items of a list together, since a set may reorder them.

**Tried.** Each part that is in doubt is now judged again in an *excerpt*: the stored data, without the other items of the lists round it (`encoding/typed/excerpts.rs`). That mends all the cases above.
What is long outside those lists is cut short, unless the type then refuses it. In a small value, or where no excerpt can be read, each key or item is tried within the whole value instead, which is exact. What is still in doubt is refused.
What is left is a large value whose excerpt the type reads as another variant of an untagged enum. To try each part within the whole would take too long there.
The fix to try is to note in the outline which Rust type wrote each place, and to trust no excerpt that has another. That would still miss a value that has both variants at that place.

**Test.** `nor_do_they_where_another_variant_has_a_field_of_that_name` in `crates/harbor/tests/library/values.rs`. `no_change_hides_behind_the_default_of_another_item` and `nor_behind_a_field_that_another_variant_drops` in `encoding/typed/tests.rs`. All three fail without the excerpts.
`nor_at_the_end_of_a_long_list_beside_a_long_text`, beside the first, and the four after the last, failed with the first excerpts.
`nor_where_it_does_so_in_a_long_list` in `encoding/typed/tests.rs` is expected to fail.

**Review.** Run. A second reader found that the first excerpts let a change pass in four ways, and mended them: when 8 MiB had been read, as with two lists of 2,000; when the type demands a list of some length;
when as many items gain a field as drop it; and when an untagged enum reads the excerpt otherwise, which is mended for small values only. That mending has had no reader of its own.

**Cost.** After a change of type that leaves such doubts, a `get` may read tens of megabytes more, until the value is written again. Not measured.
It fails with `Encoding`, though the value may be sound, if its excerpts come to over 32 MiB, or if it has some hundreds of such items and the type refuses their excerpts.

**Known issue.** After a change of type, a typed `get` in Rust can merge two keys, drop a set's duplicate or round a number with no error, if another item of the same list hides that. This takes an untagged enum round the list, an earlier variant of which could read the one item alone, and but for numbers a value of over a few kilobytes. Give such an enum a tag.
