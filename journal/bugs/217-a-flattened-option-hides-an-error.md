# 217. A flattened `Option` that no longer fits reads as `None`

**Status:** open

**Found by.** A tester of the fix of [bug 172](172-a-type-that-takes-both-names.md). It is older than that fix.

**How it showed.** In Rust, a struct has `#[serde(flatten)] rest: Option<Inner>`, and a field of `Inner` goes from `u32` to `u8`. A stored 300 read as `rest: None`, with no error, so the next `set` lost all of `Inner`.

**Cause.** Serde turns any error within a flattened `Option` into `None`. The stored entries then pass for fields that the type lacks.

**Tried.** Serde makes those errors with our type, which keeps a count and a hash of them (`encoding/typed/runaway.rs`).
If the reading made any, the entries that seem skipped are read once spoiled and once removed. An entry that nothing looks at makes no difference. So if the errors differ, something reads it and fails, and `get` refuses.
That holds for any error: a new field with no default, text where a number is wanted, an unknown tag. It replaces an earlier mend, which counted only integers out of range.

**What is left, and why no check can be exact.** The `Option` may fail before it looks at any stored entry. Take `Option<Inner>` with `struct Inner { added: u8, #[serde(flatten)] seat: Seat }`, and the data `{row: 7, price: 199}`.
Serde reports `added` as missing before `Seat` is asked. So it makes the very same calls and errors if `Seat` has other fields, the `Option` was stored as `None`, and the outer struct has dropped `row` and `price`.
Only data with an `added` could tell the two apart, and nothing can make a value of an unknown type. If the fields or the variant are renamed with no `alias`, even the two programs are the same.
To refuse the first is therefore to refuse every field that is dropped beside a flattened `None`, which `Object` allows.

**Test.** In `encoding/typed/tests/migrations.rs`, `nor_does_a_new_field_with_no_default`, `nor_does_any_other_error` and `nor_one_beside_an_item_that_reads_the_field_and_does_not_write_it` fail without the mend.
`a_number_that_does_not_fit_does_not_empty_a_flattened_option` failed before the earlier one. `a_flattened_option_is_not_emptied_before_it_looks_at_its_fields` is expected to fail.

**Review.** Not yet attacked.

**Cost.** Only where a struct with a flattened field has a stored entry that it would not write, and the reading swallowed an error, as any flattened `None` or later variant of an untagged enum does.
That takes three more readings, and up to a few for each such field if some are renamed, converted or not written. 5,000 structs with a dropped field took three times as long, until they are written again.
A variant of an untagged enum that fails is not told from a flattened `Option`, so some sound values are refused ([bug 174](174-sound-renamings-are-refused.md)).
By reading, so is a flattened `Some` that reads some stored field and writes none at all, if an error was swallowed elsewhere. It looks just like `None`.

**Known issue.** In Rust, a `#[serde(flatten)]` `Option` reads as `None`, with no error, if it fails before it looks at any stored field: its struct has gained a field with no default and holds only flattened ones besides, or all its fields or its variant have new names and no `alias`. The next `set` loses its fields. Give new fields a default, and new names an `alias`.
