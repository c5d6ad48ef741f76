# 134. One item of a list can hide what a change of type does to another

**Status:** open

**Found by.** Two readers of the fix of bug 106.

**How it showed.** A list holds two variants of a tagged enum. One has a flattened map whose keys have a `#[serde(other)]`, and the other has a field `Oil`. The map's `Oil` and `Ore` read as one `Other`, with no error.
A set's duplicate, or such a key, could also hide behind another item's default. And a duplicate or a rounded number could hide behind a field that another variant drops.

**Cause.** The check of a typed `get` judges all the items of a list together, since a set may reorder them.

**Tried.** Each part that is in doubt is now judged again in an *excerpt*: the stored data, without the other items of the lists round it (`encoding/typed/excerpts.rs`). That mends all the cases above.
But an excerpt keeps all that is outside those lists, so many of them can take long. After 8 MiB, the parts that are left pass.
To refuse those would make a large value unreadable after a mere rename with `alias`, which is the worse bug. To cut the rest down too needs to know which fields the type can do without, and serde does not say.

**Test.** `nor_do_they_where_another_variant_has_a_field_of_that_name` in `crates/harbor/tests/library/values.rs`. `no_change_hides_behind_the_default_of_another_item` and `nor_behind_a_field_that_another_variant_drops` in `encoding/typed/tests.rs`. All three fail without the excerpts.
`nor_at_the_end_of_a_long_list_beside_a_long_text`, beside the first, is expected to fail.

**Review.** The excerpts have had no second reader. By reading, a part also passes if its excerpt cannot be read, as where a type demands a list of some length.
And no doubt arises about a set or a number if as many items gain its field as drop it.

**Cost.** After a change of type that leaves such doubts, a `get` reads about 8 MiB more at worst, until the value is written again. Not measured.

**Known issue.** After a change of type, a typed `get` in Rust can merge two keys, drop a set's duplicate or round a number with no error, if another item of the same list hides that: by a default, by a field that it drops, or by a field named as the key. This takes a large value with many such items, or a rare type. Rewrite such values with a program that has both types.
