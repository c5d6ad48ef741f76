# How a Rust value is stored

**Decision.** Integers, strings and byte strings are stored as Redis stores them. All else is CBOR, with named fields. Two rules hold on every typed path:
1. A `get` succeeds only if writing the value back would keep all that is stored.
2. A `set` succeeds only if a `get` would return an equal value.

Any other change of type is declared, with `upgrade_from` or `or_unchecked`. The code is in `crates/harbor/src/encoding/typed`.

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

## The first checks, and why they went
At first a stored field was allowed to vanish if the type "meant" it: by an `alias`, a `from`, or just by lacking it. Serde does not say what a type meant, so `get` edited the data and read it again to find out.
`set` compared a hash of what a value tells serde, so as to need no `PartialEq`. Each mend of those guesses bred another case, until they took 3,251 lines, with two `unsafe` blocks.
Seven bugs were still open: [25](bugs/25-typed-values.md), [172](bugs/172-a-type-that-takes-both-names.md), [174](bugs/174-sound-renamings-are-refused.md), [217](bugs/217-a-flattened-option-hides-an-error.md), [239](bugs/239-a-variant-reads-as-a-smaller-one.md), [240](bugs/240-an-upgrade-is-given-invented-data.md) and [247](bugs/247-field-that-is-only-read.md).
Two of them have proofs that no exact check exists. And in any rolling deploy, an older program erased a newer one's fields.

The fault was in the promise. Once no loss is allowed without a declaration, there is nothing to guess. A stored fingerprint of the type was no way out: serde has no schema for untagged or flattened types, and old values, Python and Redis have none.

## Reading
The value is written again. Equal bytes end the matter, as they do for most values. Otherwise the two are compared, part by part, on the bytes themselves (`keeping.rs`).
Maps may gain entries, and tuples fields. A list's items may move, since a `HashSet` has another order each time, and CBOR does not say which lists were sets.

Finding each item a partner is the only hard part. A hash says where to look, and the full comparison decides, so a bad hash can only cause a refusal.

| Option | Outcome |
|---|---|
| Build a tree of each side, and group items by an outline with all lists sorted (a prototype) | A `HashMap` of 100 took 420 µs to `set`, where it had taken 98. By reasoning, a set of `[bool; 20]` falls into 21 groups, and takes quadratic time |
| Keep the items that matched in place, and search only for the rest | Wrong, by reasoning: `{a}` is kept by `{a, b}`, and so takes its partner. A type would be refused its own value, now and then |
| **Three rounds: the same bytes; the same stored fields in order; the same in any order** | A type's own values end in the first, unless they have sets within sets |
| Those rounds with a table of buckets | A set of a million `u64` took 1.01 s to `set`, and 0.77 s to `get`. **By sorting,** 0.69 and 0.66 s, on a loaded machine |
| Outlines that count null fields | The generator soon found sets that were refused because some items had an `Option` that others gained. **Nulls are left out** |
| A fourth round that tries every pair | Not built: each read by `upgrade_from` begins with a refusal, and would pay for it |

A round that keeps the order of tuples alone has since come before the last ([bug 326](bugs/326-alike-items-are-refused.md)). Only those two can meet many wrong partners: the items must have a list that their type sorts, and differ only in the order of a tuple, at a place where another has a list. So wasted work has a budget, in proportion to the value. Beyond it the value is refused until its old type is declared.
With a budget of 64 times the bytes, such a refusal of 10,000 items took 3 s. With 8 times, it takes 0.08 s.

## Our own reader and writer
`ciborium` cannot say which lists are tuples, and its writer has no limit on depth. A check of the stack in its sink misses `struct N(Option<Box<N>>)`, which writes no byte on its way down.
Its reader needed a relay of 420 lines round it, for depth and numbers, and still let a short tuple run into its neighbour. A reader and a writer on `ciborium-ll` are hardly longer than relays, are faster, and give each error its path.
The bytes are the same, which the generator checks for every value. Decoding one-byte heads by hand took a small struct's `get` from about 470 to 240 ns, and the `set` of a `HashMap` of 100 from 134 to 82 µs, in runs at different loads.
The whole takes 1,400 lines, where we had hoped for 1,000. The two rules and the upgrades are under 400 of them; the rest is what serde asks of any format.

## NaN
`==` cannot judge a value that holds a NaN, for it is not equal even to itself.

| Option | Outcome |
|---|---|
| Refuse it | Sound. But a program that has stored floats for months fails on the day that one is a NaN |
| Compare the encodings, or the calls to serde | Unsound: `(NAN, Some(Debit(5)))` and `(NAN, Some(Credit(5)))` make the same calls, and so do two values that differ in a skipped field. One NaN would bring bug 25 back |
| The same, but only if the reading never asked for "any" form | Refuses every tagged and flattened type, and still misses skipped fields |
| **Compare the `Debug` forms, with maps and sets in any order** | A derived `Debug` shows every variant and field that a derived `==` sees, and prints all NaNs alike |

So stored types need `Debug` too, which comes in the same step as `PartialEq`, and lets a refusal quote what would differ. Rule 1 is checked as well, so the stored data is whole in any case.
A hand-written `Debug` is trusted as a hand-written `==` is: beside a NaN, a twin or a skipped field that it hides is not seen, [nor can it be](bugs/332-debug-hides-a-difference-beside-a-nan.md). A value with a NaN costs about four times as much to `set`.

## What it costs
The best of up to 41 batches, in a release build, on 32 cores with a load of 60 to 80, so a figure may be off by half. [`experiments/typed-values`](../experiments/typed-values/timing.rs) has the program.
Each cell is the time at 7147bca1, and now. The old `set` did not prove that a `get` would succeed.

| | `set` | `get` |
|---|--:|--:|
| An `i64` | 366, 202 ns | 208, 96 ns |
| A struct of six fields | 1.14, 0.50 µs | 0.99, 0.39 µs |
| The same, read with a field added | | 6.1, 0.79 µs |
| The same, beside a NaN | 1.7, **6.5** µs | 1.07, 0.43 µs |
| A `Vec<u8>` of 100 kB | 20, 12 ms | 80, 73 µs |
| A `Vec` of 100 structs | 95, 47 µs | 75, 37 µs |
| A `HashMap` of 100 | 97, 67 µs | 402, 57 µs |
| A `HashMap` of 10,000 | 37, 36 ms | 116, 16 ms |
| A `HashSet` of 10,000 `u64` | 1.2, **2.4** ms | 9.3, 1.7 ms |
| A `HashSet` of 10,000 `[bool; 20]` | 12.7, 8.5 ms | 59, 5.0 ms |
| A `HashSet` of 10,000 structs, read with a field added | | 611, 51 ms |
| 10,000 items that are too alike | | 2.3 s, **refused** in 0.08 s |
| 10,000 floats, one a NaN | 0.78, **3.1** ms | 0.72, 0.38 ms |

An object holds 1 MiB at most, but a million items show how the work grows. These are from several runs. The peak is of the whole process, with the value and its copies.

| A million | Bytes | `set` | `get` | Peak, now |
|---|--:|--:|--:|--:|
| Structs in a `Vec` | 60 MB | 1.0, 0.57 s | 0.86, 0.53 s | 351 MB |
| Structs in a `HashMap` | 67 MB | 3.7, 3.0 s | 12.6, 2.9 s | |
| `u64` in a `HashSet` | 4.9 MB | 0.35, **0.69** s | 5.4, 0.66 s | 231 MB |
| `[bool; 20]` in a `HashSet` | 21 MB | 1.3, 1.7 s | 10.1, 1.1 s | |
| Structs in a `HashSet`, with a field added | 60 MB | | Not ended in five minutes; 5.0 s | 546 MB |
| Items that are too alike | 25 MB | | Not run; refused in 21 s | 306 MB |

Of 2 million generated values, none that would lose something was read, each sound one was read with `or_unchecked`, and each was read by its own type, also with its fields shuffled and an `Option` added.

## Strings
To serde a `Vec<u8>` is a list like any other, and a `serde_json::Value` may be 42 or "42". So `set` tries the form of a string, and keeps it only
if it reads back the same; and [the envelope](envelope.md) says whether digits were written as a number.
It says too whether bytes were written as a list, and only then do they read as wider numbers.
Only a `Vec<u8>` or a slice of bytes is such a list. A tuple, an array, a set or any other list of `u8` is stored as CBOR, since only the names of types could tell those from a set.

## What is not caught
- The same data with a new meaning, such as seconds that become milliseconds.
- The order of a list that is read as a set.
- As in Redis, the text "7" is also the integer 7, and the byte 55, unless a declared type [fits better](bugs/331-digits-hide-an-upgrade.md).
- A `set` with no `get` before it replaces whatever was there, as it should.
- A type that holds nothing but itself, such as `struct N(Option<Box<N>>)`, recurses without end if it reads from serde's buffer ([bug 102](bugs/102-endless-type-in-serdes-buffer.md)).
