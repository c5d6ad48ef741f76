# 162. Under an `alias`, keys merge and a set's duplicates go

**Status:** fixed

**Found by.** A tester of the fixes for typed values.

**How it showed.** In Rust, `{old: [1, 1, 2]}` read as the set `{1, 2}` with no error, if the field or variant was now `new`, with `#[serde(alias = "old")]`. Two keys of a map likewise became one `#[serde(other)]`.

**Cause.** The check of a typed `get` never paired the old name with the new one. It only looked for rounded numbers beneath them.

**Fix.** Where a struct has lost one name and gained another, the check adds the new field to the stored data, and reads that. Serde refuses a field that it has twice, so this fails only for an alias.
Renaming each lost field in turn then shows which it was (`encoding/typed/rereading.rs`), and the two are compared as any others. A variant is compared with what it became, whatever its name.
The fix of [bug 172](172-a-type-that-takes-both-names.md) has since replaced this way of finding an alias.

**Test.** `nothing_is_changed_under_an_alias` and `nothing_is_changed_under_its_alias_either` in `encoding/typed/tests.rs` fail without the fix. The tester's program passes.

**Review.** A tester ran renamings through the public library, both here and at 9c169ae. A rounded number was refused, and an exact one read, under an alias in a flattened struct or `Option`,
beside a flattened map, in a tagged enum, in a field with two aliases, and in one that is sometimes left out. What broke:
- A type that takes both names at once rounded numbers with no error, which 9c169ae refused: [bug 172](172-a-type-that-takes-both-names.md). That is mended.
- 24 renamed fields that held the same in the first item took too many readings, so 400 such items were refused. Mended: all items now count in choosing the likeliest field, and one that is taken comes last.
  `many_fields_are_renamed_though_they_hold_the_same` failed before.
- Some sound renamings are refused, or slow: [bug 174](174-sound-renamings-are-refused.md).

The mending has had no second reader.

**Cost.** A few more readings for each renamed field, however many items have it, until the value is written again.
A renamed field whose own code converts it, as by `deserialize_with`, is now refused, like one that keeps its name.
