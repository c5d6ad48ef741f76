# How a Rust value is stored

**Decision.** Integers, strings and byte strings are stored as Redis stores them. All else is CBOR, by `ciborium`, with named fields.
`set` reads its bytes back, and `get` writes its value out again; either fails if the value changed on the way.
The results of idempotency tokens go the same way. The code is in `crates/harbor/src/encoding/typed`.

## The problem
Values were `postcard`, which names nothing. Reordering two fields swapped them, and `u32` to `i32` turned 199 into -100, with no error.
`serde_json::Value` and tagged enums committed, and could never be read. Every test read a value with the type that wrote it, and all those types were plain.

## The formats
A struct of six fields; median ns (worst of seven), release build, on a 32-core Xeon loaded by other work. Each format was also given
16 changed types, and 12 awkward values to read back unchanged. The table has what came back **wrong with no error**.

| Crate | Bytes | Write | Read | Wrong after a change of type | Wrong with no change |
|---|--:|--:|--:|---|---|
| `postcard` | 24 | 138 (140) | 58 (60) | Order of fields and variants, signs, and more: 8 cases | None, but 6 values fail |
| **`ciborium`** (CBOR) | 70 | 127 (143) | 507 (513) | `f64` to `f32`; a shorter tuple | `Some(None)`, `Some(())` |
| `cbor4ii` (CBOR) | 70 | 70 (70) | 204 (206) | None | `Some(None)`; JSON's `null` becomes `[]` |
| `minicbor-serde` (CBOR) | 70 | 302 (308) | 200 (205) | None | The same |
| `rmp-serde` (MessagePack) | 70 | 241 (243) | 176 (185) | `f64` to `f32`; `u64` to `f64`; tuple or numbered map to struct; number to variant | `Some(None)`, `Some(())` |
| `serde_json` | 97 | 143 (145) | 286 (303) | `f64` to `f32`; `u64` to `f64`; tuple to struct | The same |
| `ron` | 83 | 714 (722) | 1,821 (1,847) | `f64` to `f32`; `u64` to `f64` | None |
| `pot` | 78 | 335 (339) | 480 (483) | `None` to 0; number to `bool` | `Some(None)` |

We had expected to pick the one that is safe. None is. The two strict CBOR crates cannot hold `serde_json::Value`, and no format can be strict
inside a tagged, untagged or flattened type: there serde buffers the data and converts it by its own rules.
So we check for ourselves, and chose the crate that stores the most, in a standard that Python can read. It is not the fastest.

## The two checks
- **`set`** compares a hash of all that the value tells serde, before and after. Comparing bytes would not do: `Some(None)` and `None` have the same,
  and a `HashSet` has other bytes each time. The hash also stops at 256 levels, before the writer can overflow the stack.
  An untagged enum tells serde no variant, so the hash takes that from the value itself, where the reader has learned its type (`variants.rs`).
- **`get`** compares the stored bytes with those that the value would store. If they differ, it compares them field by field.
  Fields may come and go, but one that both have must hold the same. A strict deserializer of our own would be cheaper, but cannot see into serde's buffer.
  Each stored item is compared with the one that it became, which in a set must first be found (`pairing.rs`).
  Where a stored key is gone, it spoils, renames or removes the entry in the data, and reads that too. If the value is the same, the field was skipped, has an `alias`, or is not written (`doubts.rs`).

So both need `Serialize` and `Deserialize`. One call on a `Tx`, in ns, before and after; the middle of three runs, of which the worst took up to 1.8 times as long:

| | Bytes in the bucket | `set` | `get` |
|---|--:|--:|--:|
| An `i64` | 13 → 20 | 106 → 235 | 68 → 181 |
| The struct | 34 → 84 | 168 → 886 | 115 → 710 |
| The same, read by a type with one more field | | | an error → 5,337 |
| 100 of them | 2,412 → 7,017 | 3,101 → 72,868 | 8,864 → 65,031 |
| A `Vec<u8>` of 100 kB | 100,015 → 100,012 | 83,986 → 3,519,929 | 110,201 → 145,939 |

A small struct costs under a microsecond more each way, but a large one costs 23 times as much to write, and 7 times to read. Long byte strings belong in `set_raw`.

## Strings
To serde a `Vec<u8>` is a list like any other, and a `serde_json::Value` may be 42 or "42". So `set` tries the form of a string, and keeps it only
if it reads back the same; and [the envelope](envelope.md) says whether digits were written as a number.
It says too whether bytes were written as a list, and only then do they read as wider numbers.
A tuple, an array or a set of `u8` is no string, and is stored as CBOR.

## What is not caught
- Serde skips a stored field that the type lacks. Renaming an optional field with no `alias` therefore reads `None`.
- `#[serde(skip)]` fields look the same to both checks.
  So do untagged variants that hold the same type, if the enum is directly in an option or a box, or in serde's buffer ([bug 25](bugs/25-typed-values.md)).
- Keys of plain text, or integers, that a type's own code drops or merges look like fields that it lacks.
- A field that a type's own code computes with, or moves to another struct, is checked only for a part that turns up rounded or smaller ([bug 172](bugs/172-a-type-that-takes-both-names.md)).
- A flattened `Option` that fails before it looks at any stored field reads as `None`. So may one that fails at a field which another part keeps, or that only an old version has, in serde's buffer ([bug 217](bugs/217-a-flattened-option-hides-an-error.md)).
- A variant of an untagged enum that no longer fits may read as a later one with fewer fields ([bug 239](bugs/239-a-variant-reads-as-a-smaller-one.md)).
- As in Redis, the text "7" is also the integer 7, and the byte 55.
- A type that holds nothing but itself, such as `struct N(Option<Box<N>>)`, recurses without end if it reads from serde's buffer ([bug 102](bugs/102-endless-type-in-serdes-buffer.md)).
