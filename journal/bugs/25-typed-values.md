# 25. Some Rust values read back changed, and a committed token is called unapplied

**Status:** open

**How it showed.** In four ways. The untagged `Debit(5)` committed, and read as `Credit(5)`. `(52u8, 50u8)` read as the `i64` 42. `(u8, u8)` to `(u16, u16)`, `Vec<u8>` to `Vec<u16>` and `u32` to `f64` all failed, though each value fits.
And a token that had committed, sent again with another type of result, gave `Encoding`, which says that nothing changed.

**Cause.** The check of `set` saw only what a value tells serde. Any list of `u8` was stored as a string. Integers and floats were kept apart. The token's error was of the wrong kind.

**Tried.** These are fixed: `set` compares the variant of the whole value too. Tuples, arrays and sets of `u8` are CBOR. Integers and floats read as each other if they fit. The token gives `UnreadableResult`. Three things remain:
- **An untagged enum within a value.** Both variants make the very same calls of the serializer, and `mem::discriminant` cannot be used on the unsized parts that serde hands over. So no check can tell them apart with the bounds that `set` has.
  The fix left to try is to ask `PartialEq` of every stored type. That changes every typed call, and would also refuse a field that `#[serde(skip)]` drops on purpose.
- **`Vec<u8>` to `Vec<u16>` fails with `Encoding`.** It is stored as text is, and text must not read as a list of numbers. The fix left to try is a `Kind` for bytes, which needs a new format.
- **A float does not read as an integer within a tagged, untagged or flattened type,** where serde does the reading. It fails with `Encoding`.

**Test.** In `crates/harbor/tests/library/values.rs`, these fail without the fixes: `a_variant_that_would_read_back_as_another_is_refused`, `small_numbers_in_a_tuple_an_array_or_a_set_are_not_digits` and `integers_and_floats_read_as_each_other_if_they_fit`.
`so_is_such_a_variant_within_a_value` and `a_list_of_bytes_reads_as_one_of_wider_numbers` are expected to fail. Of the first reproduction, only `Vec<u8>` to `Vec<u16>` still shows.
Two old tests expected the bug, and now expect its fix. `a_token_returns_its_first_result_or_an_error` wants `UnreadableResult` in place of `Encoding`.
`strings_and_integers_are_stored_as_redis_stores_them` wants `[u8; 3]` as CBOR, and still reads its old form.

**Cost.** A tuple, array or set of `u8` is no longer a string to Redis clients or to `get_raw`, and takes up to two bytes for each. Old values still read, and older builds read the new form.

**Known issue.** Within a value, an untagged enum with two variants of the same shape reads back as the first, with no error: give such an enum a tag. A `Vec<u8>` cannot be read as a list of wider numbers: read it as it is, and convert it.
