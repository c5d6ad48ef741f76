# 25. Some Rust values read back changed, and a committed token is called unapplied

**Status:** fixed

**Found by.** A reader of the libraries, at 86b2857.

**How it showed.** In four ways. The untagged `Debit(5)` committed, and read as `Credit(5)`. `(52u8, 50u8)` read as the `i64` 42. `(u8, u8)` to `(u16, u16)`, `Vec<u8>` to `Vec<u16>` and `u32` to `f64` all failed, though each value fits.
And a token that had committed, sent again with another type of result, gave `Encoding`, which says that nothing changed. A sibling: the bytes `[1, 1]` read as a set of one.

**Cause.** The check of `set` saw only what a value tells serde. Any list of `u8` was stored as text is. Integers and floats were kept apart. The token's error was of the wrong kind.

**Tried.** All of that is fixed, in `crates/harbor/src/encoding/typed`:
- `set` compares the variant of the whole value, and of each untagged enum that is a field, an item, a newtype's field, or a map's key or value, at any depth (`variants.rs`).
- Tuples, arrays and sets of `u8` are CBOR. A `Vec<u8>` has the new `Kind::Bytes`, which is a string to Redis clients, and reads as a list of any numbers. No set drops one of a string's bytes.
- Integers and floats read as each other if they fit, also within a tagged, untagged or flattened type (`floats.rs`). The token gives `UnreadableResult`.

One case remains: **an untagged enum directly in an `Option`, a `Box` or a transparent wrapper, or within a tagged, untagged or flattened type.** Only `mem::discriminant` or `PartialEq` can tell its variants apart.
Serde never names such an enum to us as a `Sized` type, which the first needs. The second would be a bound on every stored type, since generic code cannot use a trait only where it is there.

*The attempt.* If the value cannot be told, the type might be. Each variant that fails to read makes an error of our type, which says what it expected.
[`experiments/twins`](../../experiments/twins/twins.rs) spoils each leaf of the data in turn, and refuses a value if two variants expect the same at all of them. That takes one reading for each leaf. Each of these was in an `Option`:

| Value | Of | Reads back | Verdict |
|---|---|---|---|
| `Debit(5)` | `Credit(u32)`, `Debit(u32)` | as another | Refused, rightly |
| `Credit(5)` | The same | rightly | **Refused** |
| `Flat(1, 2)` | `Flat(i32, i32)`, `Solid(i32, i32, i32)` | rightly | **Refused** |
| `Dry(Coal)` | `Dry(Dry)`, `Wet(Wet)`, two plain enums | rightly | **Refused** |
| `Other("late")` | `Known(String)`, `Other(serde_json::Value)` | as another | **Stored** |
| `Count(5)` | `Code(NonZeroU32)`, `Count(u32)` | as another | **Stored** |

So it refuses ordinary types, and the bug stays. It was not kept.

*Why no better check exists.* Take `enum E { A(Small), B(P) }`, where both hold a bare number, and `Small` takes only those under 10. Let `P` take any number in one program, and only those from 10 up in another.
Serde asks `B` only if `A` has failed, so the two programs read all data alike. And `Some(B(5))` of the first makes the very calls of a serializer that `Some(A(5))` of the second makes.
The first must be refused. In the second, every value reads back. So any check that goes through serde either stores a wrong value, or refuses a type that has no fault.
All that is left is the value's memory, where a tag cannot be told from padding or a pointer without knowing the type. A fix needs a new bound in the API, which programs that compile today would not meet.

*Refusing the write.* `set` could refuse every untagged enum that it cannot see, since the reader knows when serde starts to buffer. But it does not know what for: a tagged enum does the same, and within the buffer nothing is seen.
So that would refuse each `Option` of an untagged enum and, to be safe, each tagged, untagged or flattened type. Those are ordinary, and `ordinary_values_that_choose_their_own_shape_are_stored` stores them.

**Test.** In `crates/harbor/tests/library/values.rs`, these fail without the fixes: `a_variant_that_would_read_back_as_another_is_refused`, `so_is_such_a_variant_within_a_value`, `small_numbers_in_a_tuple_an_array_or_a_set_are_not_digits`, `integers_and_floats_read_as_each_other_if_they_fit`,
`a_list_of_bytes_reads_as_one_of_wider_numbers`, `a_set_drops_none_of_a_strings_bytes` and `a_float_reads_as_an_integer_within_a_tagged_type_and_only_where_it_must`.
`a_list_of_bytes_is_a_string_to_redis_clients_of_either_build` in `crates/cli/tests/operate/upgrade.rs` checks that the new kind waits for its format.
`and_one_that_serde_does_not_hand_over_by_itself` is expected to fail. The first reproduction no longer shows.
Two old tests expected the bug, and now expect its fix. `a_token_returns_its_first_result_or_an_error` wants `UnreadableResult` in place of `Encoding`.
`strings_and_integers_are_stored_as_redis_stores_them` wants `[u8; 3]` as CBOR and a `Vec<u8>` as `Kind::Bytes`, and still reads their old forms.

**Review.** Run. The first fix refused a `Cow::Borrowed`, which reads back owned. That is mended: `a_borrowed_cow_is_the_same_as_an_owned_one` failed before. The check of fields and items is the second reader's own.
A third read its two `unsafe` blocks, and found them sound: equal ids mean types that differ in lifetimes at most, and so have one layout. Miri was not run.
`ordinary_values_that_choose_their_own_shape_are_stored` tries untagged, tagged, flattened and JSON values, and none is refused.
A fourth found that `set` gave each type with a list some bytes of its own making, to tell a list from a set. A digest that takes only its own length then panicked.
That is mended: `a_list_of_bytes_is_given_no_data_but_its_own` failed before. Newtypes and `floats.rs` were read, and nothing found.
So was each place that writes or looks at a kind: objects, items, receipts, procedures, backups and the Redis commands. None lets `Kind::Bytes` into format 27, or takes it for other than a string.
The test beside 86b2857 and the first reproduction were run. **The proof holds:** no check through serde is exact. It does not rule out one that is wrong less often than the attempt.

**Cost.** A tuple, array or set of `u8` is no longer a string to Redis clients or to `get_raw`, and takes up to two bytes for each. Old values still read, and older builds read the new form.
Python reads it as a list, and no longer as `bytes`. `Kind::Bytes` needs format 28, and 4 bytes of envelope. A `Vec<u8>` that was stored before cannot be told from text, and so does not read as wider numbers.
`set` goes once more over a string, an integer, or a value that holds a tagged or untagged enum or a `serde_json::Value`, and once for each kind of newtype that holds one. Not measured. There is one more dependency, `typeid`.
Within a tagged type, each float that must become an integer takes up to two more readings of the value. After 64 MiB of those, `get` fails with `Encoding`.

**Fix.** All the above is of a mechanism that has gone, with its tests. [Two rules](../typed-values.md) took its place. `set` compares by `==`, which every stored type must have. The twin is refused in an `Option`, a `Box`, a tagged and a flattened type, and beside a NaN. `a_variant_that_would_read_back_as_another_is_refused_within_a_value` in `tests/library/values.rs` has the case that was expected to fail.
