# 174. Some sound renamings are refused, or slow

**Status:** fixed

**Found by.** A tester of the fixes of bugs [161](161-an-added-field-makes-a-value-unreadable.md) and [162](162-a-change-under-an-alias.md).

**How it showed.** In Rust, 9c169ae read each of these, and a `get` now fails with `Encoding`:
- A ship's `name` is renamed `title`, while its owner drops `name` and gains an unrelated `title`.
- A set holds `{give: {a: 1}, take: {b: 1}}` and its mirror image, and both fields are renamed. 16 items were enough.
- A struct drops one field, and gains one whose default it could not read, as a `u128` in a flattened struct. Such a value could not be written either.

These took 3 to 4 s, close to a body's time limit, where 9c169ae took under half a second (on a loaded machine, little optimized): 4,000 items with 24 renamed fields, and a set of 4,096 with 12 renamed flags.

**Cause.** The check learns aliases for the whole value, and not for each type within it. Items of a set that differ only under renamed fields may get the wrong partner, and their maps' keys then pass for renamed fields.
A new field that cannot be read back passes for an alias. Each alias costs three readings of the whole value.

**Tried.** All those cases are mended, by the check of [bug 172](172-a-type-that-takes-both-names.md). A renaming is learned for each type, and is written into the data before the items are paired again.
Fields that hold the same under a new name are all tried in one reading. An item that finds its partners taken asks others to move (`pair_all` in `encoding/typed/pairing.rs`).

What is left is that the partner of a set's item is a guess. A wrong one is found out and changed, but the readings or comparisons may run out first. Or a string that one item drops and another gains keeps the partners apart.
Of 300 random lists and sets of up to 2,000 items, with three values for each leaf and changes at every level, 13 sets were refused, where 76 values had been before. Of small values, about one in a million was. A later run refused 3 of 200,000 (seeds 5023948, 5033611 and 5076519), as did the code before the last two mends.

The mend of [bug 217](217-a-flattened-option-hides-an-error.md) adds a refusal. A struct with a flattened field has dropped a field, and a flattened `Option` or a variant of an untagged enum reads that field before it fails. The reader cannot tell this from a loss ([bug 239](239-a-variant-reads-as-a-smaller-one.md)).
By reading, a field is refused too if it is no longer written at a default that is not blank, and a flattened `Option` or the field itself would swallow its error.
In a value with a `#[serde(from)]` whose old version alone has a flattened field, any struct with a new field counts as one with a flattened field.

A tester found two more refusals, of values that 32882645 read. Each came of a mend that stops a silent change. The second is mended in part:
- Since 35210a62 (bug 217), an upgrade from a flattened `Option` is refused if it gives the same value without the old fields, as `{secs: 30}` does where 30 s is the default.
  1b16d9c4 excused such an entry if a slightly different number, flag or text gave another value with the very same errors. Maps with the same leftovers shared one answer.
  So a sound item excused one whose `Option` fails at a field that is kept, and a stored 30 s was read as 5 s with no error. That is worse than a refusal, so it was undone.
  To excuse entries that lessen the errors was not built: by reading, so do those of an `Option` within one that fails.
  An upgrade that ignores the old fields beside the new ones is refused too.
  So is an unrelated untagged enum, if a variant has dropped a field that an earlier one has, and gained another. The reader cannot tell which struct had the flattened field.
- Since the mend of [bug 247](247-field-that-is-only-read.md), an `f32` that is written with two decimals was refused if a dropped field held the same number. Now a number that the reader sees skipped does not count.
  It does not see that in serde's buffer, which also takes the dropped fields of a struct with a flattened one. And such a float that is no longer written looks just like an `f64` that has become an `f32`.

The checks of [bug 172](172-a-type-that-takes-both-names.md) refuse an upgrade that leaves out a list's duplicates, since a set in the old version would give the same.
They also refuse one that does so by chance: `[5, 5, 7]` becomes its least and greatest, or `[4, 4]` its last item. To count no tuple would end only the first, and was not built.

**Test.** In `encoding/typed/tests.rs`, these fail without the mend: `one_struct_renames_a_field_that_another_drops`, `items_of_a_set_that_mirror_each_other_have_their_fields_renamed`,
`a_field_is_dropped_beside_a_default_that_could_not_be_read` and `many_renamed_fields_take_few_readings`.
`items_of_a_set_that_are_much_alike_find_their_partners` in `tests/generated.rs` there is expected to fail. So is `a_flattened_variant_drops_a_field_that_an_earlier_one_has` in `tests/migrations.rs`.
The README's row names the others. `also_if_a_dropped_field_has_the_same_number` in `tests.rs` fails if skipped numbers count.
`nor_one_whose_option_fails_at_a_field_that_is_kept` in `tests/migrations.rs` fails with the excuse that was undone.

**Review.** A tester found that the new check refused sound changes that the old one had read. Those are mended: see [bug 172](172-a-type-that-takes-both-names.md).
The expected failure would also have excused a fault with no change of type. Now it excuses only the refusal.
A second tester found that the later mends of bugs 172 and [217](217-a-flattened-option-hides-an-error.md) refused sound values which this known issue did not cover. Those are mended: see their reviews.
A third tester attacked 1b16d9c4, and found the changed value and the refusals by chance that are told above. That tester also reran seven earlier testers' programs, and found no unchanged type refused.

**Cost.** It searches for longer before it gives up. Of those 300, 22 took over 2 s on a loaded machine, and the worst 20 s. One had taken over 2 s before.

**Fix.** All the above is of a mechanism that has gone, with its tests. [Two rules](../typed-values.md) took its place. Nothing is guessed, so no renaming is refused by chance: each is refused until it is declared, with an error that says how, and is then read in linear time. See `a_field_is_dropped_or_renamed_only_if_that_is_declared` in `encoding/typed/tests/changes.rs`, and `tests/sizes.rs` beside it. The random types' test reads every sound value with `or_unchecked`, this bug's seeds included.
