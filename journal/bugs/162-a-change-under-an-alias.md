# 162. Under an `alias`, keys merge and a set's duplicates go

**Status:** fixed

**Found by.** A tester of the fixes for typed values.

**How it showed.** In Rust, `{old: [1, 1, 2]}` read as the set `{1, 2}` with no error, if the field or variant was now `new`, with `#[serde(alias = "old")]`. Two keys of a map likewise became one `#[serde(other)]`.

**Cause.** The check of a typed `get` never paired the old name with the new one. It only looked for rounded numbers beneath them.

**Fix.** Where a struct has lost one name and gained another, the check adds the new field to the stored data, and reads that. Serde refuses a field that it has twice, so this fails only for an alias.
Renaming each lost field in turn then shows which it was (`encoding/typed/rereading.rs`), and the two are compared as any others. A variant is compared with what it became, whatever its name.

**Test.** `nothing_is_changed_under_an_alias` and `nothing_is_changed_under_its_alias_either` in `encoding/typed/tests.rs` fail without the fix. The tester's program passes.

**Review.** None yet.

**Cost.** A few more readings for each renamed field, however many items have it, until the value is written again.
A renamed field whose own code converts it, as by `deserialize_with`, is now refused, like one that keeps its name.
By reading only: so is a value in which one struct renames `a` to `b`, while another drops `a` and gains an unrelated `b`. And so is a type that converts from old fields to new ones, and refuses to have both.
