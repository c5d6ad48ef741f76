# Records: types as data, for clients that have only JSON

**Decision.** A table stores a description of its keys' and rows' types, and a program may share one for a prefix of plain keys. JSON is turned into stored data by that description, and refused if it does not fit.
What a description cannot state is marked *checked*, and can only stay as it is. The code is in `crates/harbor/src/encoding/value_type/`, `crates/harbor/src/records/` and `python/harbor/_types.py`.

## The problem
The first `TABLE.SET` and `JSON.SET` went by the shape of the old value. That was wrong both ways.
- It took `"Refer"` for an enum, -1 for a `u32`, `"noon"` for a time and 0.1 for an `f32`. Each read of that row, and each query that met it, then failed.
- It refused a string in the place of a `null`, and any item for an empty list.

And a query for `"7"` in an index of integers found nothing, in silence.

## Options
| Option | Verdict |
|---|---|
| Learn from the values that libraries write | Safe, but it never knows a variant that has not been stored, and every write pays |
| A type's name or hash in each value | Every key pays, for a feature that few use |
| JSON Schema, by `schemars` and `msgspec.json.schema` | Each Rust type would need another derive. It describes the readable form, and not the stored one. And it only judges: it cannot round an `f32`, or spell a time |
| `serde-reflection` | It makes up values, and stops at the first type that refuses one. Made-up data had already made a user's code panic ([240](bugs/240-an-upgrade-is-given-invented-data.md)) |
| **Our own probes, and `msgspec.inspect`** | A probe leads `Deserialize` down one path, notes what it asks for, and fails. So it needs no value |

A record with no shared type cannot be written at all. No edit of one is certain to be safe, and the error says what to call.

## What reflection does not show
A library reads a value only if writing it back would keep all of it. So a description must give the very form that the type writes, and not all that it would accept.

| | Found by |
|---|---|
| Whether a type takes all that it asks for | Its name. `#[serde(try_from = "u8")]` asks for a `u8`, but is not named so. A derived visitor is named `__Visitor`. If serde renames that, all becomes checked, which is safe, and a test fails |
| An alias, which serde lists as one more field | Two names give the same discriminant |
| `skip_serializing_if`: a stored `null` would be dropped, and so cannot be read | A record of empty values is read and written once. That is done only if no part of it is checked. Otherwise no field may be emptied |
| A tuple's later items | Numbers, flags and strings are made up for those before. The tuple is never finished |
| A time's spelling | A list: `chrono` writes 0, 3, 6 or 9 digits, `msgspec` 0 or 6, and a Python key 6 |
| A set with two items that its program takes for equal | Only items that have one spelling may change |

A `skip_serializing_if` for a default that is not empty, and a `Serialize` that tidies a value, are found by [a few more values](bugs/3059-redis-client-stores-what-its-program-cannot-read.md). [Not always](bugs/4130-skipped-default-beside-a-checked-part.md).

We first let any unchanged part stay, whatever its type. A row of an older type could then be half changed, into one that neither type reads. Now a changed row must fit as a whole.

## Whose type
There is one for a table: that of its maker, or of the last `build_indexes`. A client can then store no more than that program could. If each write stored its type, two programs would take turns at the root, which everybody reads.
No library's write is checked by it, so a rolling change of type works as before. A query goes by its own handle's type, and by the stored one only if it has none.

The description follows the indexes in the root, as CBOR, and is parsed only for JSON and such queries. CBOR's reader has a limit of depth, which postcard's lacks.

## How we know
In each language a test puts a few dozen awkward values in each place of a row that has every kind of part. Whatever is taken must then be read typed. Python's goes through a real Redis port, and also finds the row in its index.

## Exports and imports
| Question | Options | Chosen, and why |
|---|---|---|
| Where the work is done | In a node, over the operator's port; in the command, as a guest | **As a guest.** A large table is then in the command's memory and not in a node's, and it needs no new request. The price is a password where the cluster has users |
| Values that JSON cannot tell apart | A JSON with a mark for every kind; bytes beside the JSON | **Bytes, only where needed.** The export converts each value back, and adds them if it differs. So no list of odd cases has to be complete, and the usual line is plain |
| A bad line | Skip it; stop there; check all first | **Check all first.** The file is then in memory, which also lets it come from a pipe, and be sorted |
| A key that exists | Replace; skip; refuse | **Refuse, unless it is equal.** So nothing newer is lost by default, and an import that was cut short can be repeated |
| One transaction for all | | No. It would need a table that is built aside and then renamed, which the feed cannot describe |
| Redis's hashes and sets | | Left out. Their layout belongs to the Redis layer, which a guest does not have |

[Loads](loads.md) says how the batches are written.

### Stored bytes
They were first trusted wherever they went ([3078](bugs/3078-an-import-skips-its-checks-of-types.md)). But to check them all would refuse a table's own older rows. So they pass unchecked only into a place of the type that they came from. A CSV file has no definition to show that, so a line that does not fit its own type carries a digest of it.

### CSV
The delimiter was first the one that gave the widest header. Values with bars in them then made a row of data pass for the header, in silence. Next the earliest header won, and titles passed for it ([3076](bugs/3076-a-title-is-taken-for-the-header.md)). Shape alone cannot tell. Now the names of the key and the fields do, and without those a doubt is an error.

| Question | Options | Chosen, and why |
|---|---|---|
| `7.10`, with no type | A number; a refusal; text | **Text.** A number loses a digit for good. A refusal would stop each list of prices, with no cure but a program. `2,50` is still a number |
| `01/02/2030` | Refuse; a flag; go by the file | **The file's other dates,** if all that show an order show the same. Most files of Excel have one |
| `1.250` | By the delimiter; by the other numbers | **Both.** It is never read as a thousand, and is a decimal only where nothing suggests decimal commas |
| A table's export, in a cluster that lacks its type | The types in a heading, or in one row; `$exact` | **`$exact`,** for each row that would be misread. It needs no new form, and outlasts sorting and deleting rows. It costs a long last cell in each row with a text of digits, or a `None` for a text |

We imported one small file in 82 forms of CSV and 59 of JSON lines, as people and spreadsheets save them. Into a table with a type, each gave the same rows, or was refused with its line or column named.
Of 450 drawn exports of format 31, in JSON lines, CSV and TSV, each gives its rows again.
With no type, five forms of CSV were stored as they were written, and so differed: a date as a serial number, full-width digits, a currency sign, other headings, and a further column. Nothing in such a file tells those from data.
