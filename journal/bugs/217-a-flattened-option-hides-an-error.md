# 217. A flattened `Option` that no longer fits reads as `None`

**Status:** fixed

**Found by.** A tester of the fix of [bug 172](172-a-type-that-takes-both-names.md). It is older than that fix.

**How it showed.** In Rust, a struct has `#[serde(flatten)] rest: Option<Inner>`, and a field of `Inner` goes from `u32` to `u8`. A stored 300 read as `rest: None`, with no error, so the next `set` lost all of `Inner`.

**Cause.** Serde turns any error within a flattened `Option` into `None`. The stored entries then pass for fields that the type lacks.

**Tried.** Serde makes those errors with our type, which keeps a hash of each (`encoding/typed/runaway.rs`).
If the reading made any, the entries that seem skipped are read once spoiled and once removed. An entry that nothing looks at makes no difference. So if the errors differ, something reads it and fails, and `get` refuses.
That holds for any error: a new field with no default, text where a number is wanted, an unknown tag. It replaces an earlier mend, which counted only integers out of range.
Three differences are excused. A map that fails at another entry once these are removed is a variant of an untagged enum. A variant that denies an unknown field has not read it. And a blank that only adds an error once it is spoiled was read well.
The check covers structs that are written with a flattened field. If the reader met more such structs than the value writes, as behind a `#[serde(from)]`, it also covers those that have a new field.

The `Option` may also fail before it looks at any stored entry. Take `Option<Inner>` with `struct Inner { added: u8, #[serde(flatten)] seat: Seat }`, and the data `{row: 7, price: 199}`.
Serde reports `added` as missing before `Seat` is asked, and does not name its type. So 1b16d9c4 gave the map that field with a guess:
1, `"a"`, `false`, an empty list or map, or the variant that serde's error asked for. If the value then kept all its fields, and had read a skipped entry by its name, `get` refused.
That stopped this loss for most plain types of field. But it ran for every field that is dropped beside a flattened `None`, a common change that `Object` allows. There it hung, crashed and refused (see the review). So it was undone.

**What is left, and why no check can be exact.** In that example, serde makes the very same calls and errors if `Seat` has other fields, the `Option` was stored as `None`, and the outer struct has dropped `row` and `price`.
Only data with an `added` could tell those two apart, and no guess suits every type or is safe to give it.
If the fields or the variant are renamed with no `alias`, or the variant is removed, the program is the same as one that drops those fields beside a `None`.
To refuse that is to refuse every field that is dropped beside a flattened `None`, which `Object` allows.
So no check can be exact. That does not show that no fix is possible, since the promise allows a refusal: this is a trade-off.

Two more cases are left. An old version that alone has the flattened field is not seen within a tagged, untagged or flattened type, where no reader of ours is asked. Nor is it if the upgrade writes no new field.
And an `Option` that fails for a missing field is excused if all that it stored is blank, and is read by parts that swallow their own errors.
Nor is it noticed if it fails at a field that another flattened part keeps, before it looks at any other. The check asks only about entries that seem skipped.

**Test.** In `encoding/typed/tests/migrations.rs`, `nor_does_a_new_field_with_no_default`, `nor_does_any_other_error` and `nor_one_beside_an_item_that_reads_the_field_and_does_not_write_it` fail without the mend.
`a_number_that_does_not_fit_does_not_empty_a_flattened_option` failed before the earlier one.
`a_dropped_field_runs_no_code_of_a_flattened_none`, `also_if_that_part_has_such_a_field_deeper_down`, `or_if_it_is_an_earlier_variant_that_needs_no_field_of_the_later_one` and `or_if_the_outer_struct_has_many_fields` fail with the guesses.
The README's row names the tests that are expected to fail.

**Review.** A tester attacked the mend through the public library, beside 32882645. Each find has a test there, which failed before it was mended:
- A flattened map that may not be empty read as `None`, which the earlier mend had refused (`nor_one_in_a_map_that_may_not_be_empty`).
- Sound changes were refused: `a_field_is_dropped_beside_a_variant_that_denies_unknown_ones`, and `a_field_that_may_fail_unseen_is_no_longer_written`.
- Two losses were older: `nor_one_in_a_field_that_is_only_read`, and `nor_one_in_an_old_version_that_alone_is_flattened`.

The tester also found the known issue too narrow, and its argument overstated.
A second tester attacked these later mends, and reran the first one's programs and 2,700 random values. Beyond the known issues, nothing was lost or changed, and no unchanged type was refused. That tester found two refusals of sound values, which are in [bug 174](174-sound-renamings-are-refused.md): an upgrade from a flattened version, and a float with two decimals beside a dropped field.

A third tester attacked the guesses. Each of these values had been read before them, after a field was dropped:
- The code of the `None`'s type was given the guesses. A backoff never ended at the factor 1. A parser of addresses panicked, and one poisoned its lock. [Bug 102](102-endless-type-in-serdes-buffer.md)'s type overflowed the stack.
- Reading took two to seven times as long, and 40,000 items passed a body's time limit.
- The value was refused if the `None`, or an earlier untagged variant, had a field of the dropped name deeper down.

That tester also reran seven earlier testers' programs, and found no unchanged type refused. The undoing is not yet attacked.

**Cost.** Only where a struct with a flattened field has a stored entry that it would not write, and the reading swallowed an error, as any flattened `None` or later variant of an untagged enum does.
That takes three more readings, and up to a few for each such field if some are renamed, converted or not written. 5,000 structs with a dropped field took three times as long, until they are written again.
5,000 whose 20 `None` fields had gained `skip_serializing_if`, beside a flattened `None`, took nine times as long: 1 s against 113 ms.
A variant of an untagged enum that fails is not told from a flattened `Option`, so some sound values are refused ([bug 174](174-sound-renamings-are-refused.md)).
So is a flattened `Some` that reads some stored field and writes none at all, if that field is not blank and an error was swallowed elsewhere. It looks just like `None`.

**Fix.** All the above is of a mechanism that has gone, with its tests. [Two rules](../typed-values.md) took its place. A `None` would not write the stored fields again, so it is refused, wherever serde swallowed the error. See `a_flattened_option_is_not_emptied_by_an_error` in `encoding/typed/tests/changes.rs`.
