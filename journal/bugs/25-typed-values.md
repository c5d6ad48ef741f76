# 25. Some Rust values read back changed, and a committed token is called unapplied

**Status:** open

**How it showed.** In four ways. The untagged `Debit(5)` committed, and read as `Credit(5)`. `(52u8, 50u8)` read as the `i64` 42. `(u8, u8)` to `(u16, u16)`, `Vec<u8>` to `Vec<u16>` and `u32` to `f64` all failed, though each value fits.
And a token that had committed, sent again with another type of result, gave `Encoding`, which says that nothing changed.

**Cause.** The check of `set` saw only what a value tells serde. Any list of `u8` was stored as a string. Integers and floats were kept apart. The token's error was of the wrong kind.

**Tried.** These are fixed. `set` compares the variant of the whole value, and of each untagged enum that is a field, an item, or a map's key or value, at any depth (`encoding/typed/variants.rs`).
Tuples, arrays and sets of `u8` are CBOR. Integers and floats read as each other if they fit. The token gives `UnreadableResult`. Three things remain:
- **An untagged enum directly in an `Option`, a `Box` or a newtype, or within a tagged, untagged or flattened type.** Both variants make the very same calls of the serializer.
  So only `mem::discriminant` can tell them apart, which must be given the enum's type as a `Sized` one. A serializer gets all parts as `?Sized`, and a reader learns only the types that it is asked for as fields and items.
  `Option<E>` asks it for no `E`. With `Box<E>`, or one untagged enum in another, the serializer is not given an `E` either: serde passes both straight through. Comparing memory would read padding and pointers.
  To refuse every such type would refuse `Option<serde_json::Value>`. So the rest needs a change of the API: **`PartialEq` as a bound of every stored type.**
  That breaks programs whose types lack it, and would refuse a NaN, and a field that `#[serde(skip)]` drops on purpose. It has not been made.
- **`Vec<u8>` to `Vec<u16>` fails with `Encoding`.** It is stored as text is, and text must not read as a list of numbers. The fix left to try is a `Kind` for bytes, which needs a new format.
- **A float does not read as an integer within a tagged, untagged or flattened type,** where serde does the reading. It fails with `Encoding`.

**Test.** In `crates/harbor/tests/library/values.rs`, these fail without the fixes: `a_variant_that_would_read_back_as_another_is_refused`, `so_is_such_a_variant_within_a_value`, `small_numbers_in_a_tuple_an_array_or_a_set_are_not_digits` and `integers_and_floats_read_as_each_other_if_they_fit`.
`and_one_that_serde_does_not_hand_over_by_itself` and `a_list_of_bytes_reads_as_one_of_wider_numbers` are expected to fail. Of the first reproduction, only `Vec<u8>` to `Vec<u16>` still shows.
Two old tests expected the bug, and now expect its fix. `a_token_returns_its_first_result_or_an_error` wants `UnreadableResult` in place of `Encoding`.
`strings_and_integers_are_stored_as_redis_stores_them` wants `[u8; 3]` as CBOR, and still reads its old form.

**Review.** Run. The first fix refused a `Cow::Borrowed`, which reads back owned. That is mended: `a_borrowed_cow_is_the_same_as_an_owned_one` failed before. The check of fields and items is the second reader's own.
A third read its two `unsafe` blocks, and found them sound: equal ids mean types that differ in lifetimes at most, and so have one layout. Miri was not run.
`ordinary_values_that_choose_their_own_shape_are_stored` tries untagged, tagged, flattened and JSON values, and none is refused.

**Cost.** A tuple, array or set of `u8` is no longer a string to Redis clients or to `get_raw`, and takes up to two bytes for each. Old values still read, and older builds read the new form.
Python reads it as a list, and no longer as `bytes`. `set` goes once more over a value that holds a tagged or untagged enum, or a `serde_json::Value`. Not measured. There is one more dependency, `typeid`.

**Known issue.** An untagged enum with two variants of the same shape reads back as the first, with no error, if it is directly in an `Option`, a `Box` or a newtype, or within a tagged, untagged or flattened type: give such an enum a tag. A `Vec<u8>` cannot be read as a list of wider numbers: read it as it is, and convert it.
