# 240. A typed `get` gives a type's own code data that nobody stored

**Status:** fixed

**Found by.** A tester of the fix of [bug 172](172-a-type-that-takes-both-names.md), which caused it.

**How it showed.** In Rust, an upgrade by `#[serde(from)]` expects its old field or its new one. It was given neither, and panicked. With `panic = "abort"` the process ended.
That case is mended. But an upgrade that asserts that it never has both still panics.

**Cause.** The check of a `get` learns what became of a stored field by editing the data, and reading it again. Serde has no way to read a type without running its code.

**Tried.** The new fields are supplied whenever an old one is taken away. An old field is tried only under names that it may have become, where that is known. A panic is caught, and counts as a refusal of the edit.
With `panic = "abort"` it cannot be caught. Such a build could edit nothing, and refuse wherever it would have to. That was tried: 36 of the 64 tests of typed values that are not random then fail, and even a plain `alias` is refused.
Nor can the edits be kept for types with no code of their own, since serde does not say which those are.

The check of an upgrade's duplicates gives it a longer list, and an empty one. A tester found that sound upgrades panic at those, so a build with `panic = "abort"` leaves that check out.
Guesses at missing fields made this bug worse, and were undone ([bug 217](217-a-flattened-option-hides-an-error.md)).

The fix of bug 172 stays. Without it an answer is silently wrong. This bug changes no data, and ends once the value is written again.

**Test.** `an_upgrade_is_given_only_what_some_version_stores` in `encoding/typed/tests/migrations.rs` is expected to fail. `an_upgrade_is_never_given_neither_its_old_fields_nor_its_new` there fails without the mend.

**Review.** None, as there is no fix.

**Cost.** None.

**Fix.** All the above is of a mechanism that has gone, with its tests. [Two rules](../typed-values.md) took its place. No data is edited, and each type reads the stored bytes alone. See `a_type_is_given_only_what_is_stored_and_only_once` in `encoding/typed/tests.rs`.
