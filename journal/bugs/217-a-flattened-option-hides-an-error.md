# 217. A flattened `Option` that no longer fits reads as `None`

**Status:** open

**Found by.** A tester of the fix of [bug 172](172-a-type-that-takes-both-names.md). It is older than that fix.

**How it showed.** In Rust, a struct has `#[serde(flatten)] rest: Option<Inner>`, and a field of `Inner` goes from `u32` to `u8`. A stored 300 read as `rest: None`, with no error, so the next `set` lost all of `Inner`.

**Cause.** Serde turns any error within a flattened `Option` into `None`. The stored entries then pass for fields that the type lacks.

**Tried.** An integer out of range is now refused. Serde makes that error with our type, which counts them (`encoding/typed/runaway.rs`).
If an entry that seems skipped can be spoiled, and there are then fewer such errors, the type has read it.

Any other error is left, such as a new field with no default, or text where a number is wanted. The same count does not do for those.
A flattened `Option` that was stored as `None` makes the error of a missing field at every reading, and an untagged enum makes the others as it tries its variants. Nothing of ours is called to say which swallowed one.

**Test.** In `encoding/typed/tests/migrations.rs`, `a_number_that_does_not_fit_does_not_empty_a_flattened_option` fails without the mend. `nor_does_a_new_field_with_no_default` is expected to fail.

**Review.** Not yet attacked.

**Cost.** One more reading for each dropped field with an integer, if the reading met one out of range.
By reading, a sound value is refused if a variant of an untagged enum finds an integer out of range, and a later variant drops that field, where the enum is flattened or that variant flattens a field.

**Known issue.** In Rust, a `#[serde(flatten)]` `Option` reads as `None`, with no error, if its struct has gained a field with no default, or a field has changed to a type that cannot read the stored one (an integer out of range is refused). The next `set` loses its fields. Give new fields a default, and a field whose type changes a new name.
