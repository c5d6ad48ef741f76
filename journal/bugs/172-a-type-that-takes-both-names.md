# 172. A type that takes both an old name and its new one can change what is under them

**Status:** fixed

**Found by.** A tester of the fix of [bug 162](162-a-change-under-an-alias.md).

**How it showed.** In Rust, `{id: 1, Old: 16777217}` read as `New(16777216.0)` with no error, if `New(f32)` is a variant of a flattened enum, with `#[serde(alias = "Old")]`.
Numbers were rounded too by an untagged enum that falls back to the old name, by one of versions behind `#[serde(from)]`, and under `rename(deserialize)`. 9c169ae refused all four.
In the flattened enum, `[1, 1]` also reads as the set `{1}`, as it did at 9c169ae.

**Cause.** The check of a typed `get` knows an alias by the type's refusing to have both names. These types take both, so the old field passes for a dropped one, and the new for a default.

**Fix.** The check no longer asks what a type refuses. A stored entry with no partner needs an explanation, which is an edit after which the type reads the very same value (`encoding/typed/doubts.rs`).
It is skipped if it can be spoiled. It is renamed if it can be given the new name, and then the two are compared as any others.
A type that converts on purpose, as from `secs` to `millis`, passes neither test. Its value is read, unless a lost part turns up rounded, or as a smaller set or map. That last check goes by likeness, and is not exact.

Python has no sibling: it walks the declared type, and has no aliases. 20,000 random types and values, 3,180 of them lossy, were all judged rightly there (run once, by hand).

**Test.** In `encoding/typed/tests.rs`, `a_set_drops_no_duplicate_under_the_alias_of_a_flattened_variant` and `an_upgrade_between_versions_may_convert_a_field_and_drops_no_duplicate` fail without the fix.
`no_number_is_rounded_on_its_way_to_a_new_name` failed without an earlier mend.
`a_random_type_reads_its_older_data_unless_it_would_lose_some` in `tests/generated.rs` there builds types of 21 sorts, with data whose losses are known. Of its 20,000 values, the old check let 125 lose something, and refused 375 sound ones.
The new one errs in none. In 3 million more it let none lose anything, and refused one sound value ([bug 174](174-sound-renamings-are-refused.md)).

**Review.** Not yet attacked.

**Cost.** The check is some 450 lines longer. A dropped field that holds a list or a map now takes one more reading, until the value is written again. Most dropped or renamed fields that hold a number or a string take none.
A type's own code may be given data that lacks an old field. If it panics at that, the panic is printed and caught; with `panic = "abort"` it ends the process.
By reading, two kinds of conversion are now refused: one in a set whose items differ in their fields, and one that leaves a set or map smaller than a list or map that it read.
