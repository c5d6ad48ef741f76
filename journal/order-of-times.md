# The order of times in an index

**Decision.** Each field of a stored index says how its text is sorted, and that alone decides an entry's bytes. A handle's type only chooses for a new index, and tells when an old one is in doubt.
The code is in `crates/harbor/src/encoding/fields.rs`, `crates/harbor/src/encoding/moment.rs` and `crates/harbor/src/tree/table/misorder.rs`.

## The problem
A time is stored as text. A field was a time if the row's description said so, and otherwise text. So wherever the description said nothing, times sorted wrongly in silence ([3051](bugs/3051-times-sort-as-text-in-rust.md), [3052](bugs/3052-times-sort-as-text-in-pydantic-models.md)). So did far dates ([3057](bugs/3057-last-date-sorts-first.md)).

## A field whose type is hidden
| Option | Verdict |
|---|---|
| See further | Done where it can be: past `flatten`, and through all of a Pydantic model. Serde buffers a `tag` or `untagged` enum before it asks for any field, so no probe gets there |
| Read the type from serde's errors | `untagged` swallows them, and a flattened field is reached only after all others have been made up |
| Refuse the index, or its first time | It shuts out the writers of tables that exist |
| Sort all text that spells a time by its instant | Two different strings would be equal, in a field that is known to hold strings |
| **Do that only where the type is hidden, or mixes times with other text** | A time is spelled in UTC with nine digits, and stays among the text. So other text and usual dates keep their bytes, and a prefix of a date still works |

The price is that a hidden string which spells a time is taken for one.

We first counted every type that reads text with code of its own as hidden. The seeded test then showed a `transparent` wrapper of a `String` in the order of time. Now only a field with `with` is.

A field has four states. *Plain* and *unsaid* have the same bytes. They differ for a Redis client, which has no type, and must know whether anybody has said that the field holds no time.

## An index that is stored in the wrong order
It agrees with its rows, so its writers go on. Until it is built again, a unique one still takes one instant in two zones.

| Option | Verdict |
|---|---|
| Refuse every query of a field that may hold times | All indexes of dates, and of strings beside `OtherFields`, would stop at the upgrade, though nearly all are right |
| **Refuse a query that meets a value which belongs elsewhere** | In a bound, in the row that it goes on after, or in an entry that it found. Far dates lie apart, so it also reads the first entry that begins with a sign |

That costs one more leaf for each range, and a parse of each entry, only while the index is in doubt.

`build_indexes` adds a second index of the same name, which writers keep too. The transaction that makes it ready drops the first. If the rows have duplicates, it names them and leaves the first. A build that is content with the first [drops an unfinished second](bugs/4134-killed-rebuild-refuses-rows-for-good.md).
An index of dates, or of a hidden field, is so built again once, at the first `build_indexes` after the upgrade. A handle that knows of no time takes the mixed order as it is, so two programs do not rebuild in turns.

## Entries of rows that are gone
[One bug](bugs/4100-remove-all-leaves-entries.md) left such entries. A query that reads rows now checks each against its entry, and fails with the cure. To skip them would have hidden damage that `keys` and `count` still show.
`remove_all` of a missing row looks for its entry in the order by key, which costs such a call one more trip.
