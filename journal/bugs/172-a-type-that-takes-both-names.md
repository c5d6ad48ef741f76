# 172. A type that takes both an old name and its new one can change what is under them

**Status:** fixed

**Found by.** A tester of the fix of [bug 162](162-a-change-under-an-alias.md).

**How it showed.** In Rust, `{id: 1, Old: 16777217}` read as `New(16777216.0)` with no error, if `New(f32)` is a variant of a flattened enum, with `#[serde(alias = "Old")]`.
Numbers were rounded too by an untagged enum that falls back to the old name, by one of versions behind `#[serde(from)]`, and under `rename(deserialize)`. 9c169ae refused all four.
In the flattened enum, `[1, 1]` also reads as the set `{1}`, as it did at 9c169ae.

**Cause.** The check of a typed `get` knows an alias by the type's refusing to have both names. These types take both, so the old field passes for a dropped one, and the new for a default.

**Tried.** The check no longer asks what a type refuses. A stored entry with no partner needs an explanation, which is an edit after which the type reads the very same value (`encoding/typed/doubts.rs`).
It is skipped if it can be spoiled. It is renamed if it can be given the new name, and then the two are compared as any others.
Where the type takes its old fields and its new ones together, it is supplied with the new ones whenever an old one is taken away. So a renaming is found beside a conversion, and the type's own code has the one or the others.

An entry that passes neither test is read by the type's own code. Its value is then put under each likely new name in *what the value itself would store*. If that reads the same, the upgrade only carries the field over, and the two are compared.
This needs nothing of the old version, so it also works where versions have a tag, or refuse each other's fields. Nor does it need the right partner in a set: there it asks only for the same numbers, strings and whole lists in the same fields.
It also goes before a renaming of only some items of a set, which could leave the others with the wrong partners. To leave all renamings in sets to it was tried, and missed more.
What is not carried over is converted on purpose, as from `secs` to `millis`, or moved. Its value is read, unless a lost part turns up rounded, or as a set without its duplicates.
If nothing can be supplied, it is also refused if a part turns up as a smaller set or map. Those checks go by likeness, and are not exact.

Two more checks look for a lost duplicate (`encoding/typed/duplicates.rs`). Outside serde's buffer the reader sees a set take its items, whatever the upgrade then does ([bug 247](247-field-that-is-only-read.md)).
Within it, a list is refused if it turns up as any list without its duplicates, if more duplicates give the same value, and if that list goes once the stored one is empty. So a set that is made a `Vec` is noticed, and a list that is split is read.
A first version repeated only the first item, and asked only that the empty list change the value. It refused an upgrade that keeps the last two items, and one that takes the largest beside a default of `[1]`.
A build with `panic = "abort"` leaves this second check out, since a sound upgrade may panic at the lists that it is given.

**What is left, and why no check can be exact.** The old version may declare a field with a type that loses something, which the upgrade then computes with.
Say that `[1, 1]` is stored. In one program the old version has `ids: BTreeSet<u8>`, and the upgrade takes `ids.len()`. In another it has `ids: Vec<u8>`, as was stored, and the upgrade counts the distinct ones.
Behind serde's buffer both make the same calls and the same errors, and give the same value for all data. The first has lost an item, and the second has no fault.
So a check that misses no lost duplicate must refuse some sound upgrades. Whether other losses have such a pair has not been shown.
Nor does it show that no fix is possible, since the promise allows a refusal. To refuse every upgrade that computes with a list would be one. This is a trade-off, in favour of reading those.
Outside serde's buffer, as with a plain struct for the old version, the reader is asked for the float itself. There a rounded number is refused unless the value has it again, by the mend of [bug 247](247-field-that-is-only-read.md) (`a_number_that_an_upgrade_reads_by_itself_is_not_rounded`).

Python has no sibling: it walks the declared type, and has no aliases. 20,000 random types and values, 3,180 of them lossy, were all judged rightly there (run once, by hand).

**Test.** In `encoding/typed/tests.rs`, `a_set_drops_no_duplicate_under_the_alias_of_a_flattened_variant` and `an_upgrade_between_versions_may_convert_a_field_and_drops_no_duplicate` fail without the fix.
`no_number_is_rounded_on_its_way_to_a_new_name` failed without an earlier mend.
`a_random_type_reads_its_older_data_unless_it_would_lose_some` in `tests/generated.rs` there builds types of 21 sorts, with data whose losses are known. Of its 20,000 values, the old check let 125 lose something, and refused 375 sound ones.
The new one errs in none. In 3 million more it let none lose anything, and refused one sound value ([bug 174](174-sound-renamings-are-refused.md)).
`upgraded_items_of_a_set_that_are_much_alike_lose_nothing` there fails without the check of what is carried over. So do `nothing_is_changed_on_its_way_from_a_strict_or_a_tagged_version` and `nor_on_its_way_into_another_struct` in `tests/migrations.rs`.
By hand, the random types were made mostly of upgrades within sets. Of 15,000 values, 3 lost something before this check. With it, 1 of 160,000 did, where only some items had been renamed. That is mended (`nor_do_upgrades_within_such_items` failed before), and then none of 100,000 did. That is no proof: in a set, the check rests on a guess of partners. With `deny_unknown_fields` on the versions, 434 of 15,000 did before, and none with it.
`a_set_that_an_upgrade_reads_by_itself_drops_no_duplicate` and `nor_does_one_that_is_made_a_vec` fail without the two checks of duplicates.
`nor_before_an_upgrade_computes_with_it` and `nor_is_a_number_rounded_before_that` are expected to fail.

**Review.** A tester ran some 200 cases through the public library, before the first fix and after it. The flattened variants held, in each setting tried. But that fix had caused four faults, and left one:
- Under an `alias`, bytes could lose items, and a `Saturating` number was clamped, with no error. Such a field now needs an explanation.
- A `Vec` of 600 structs was refused once its fields had `skip_serializing_if`. A struct's field now needs none if the struct has no new one, and fields are not split by what their neighbours lack.
- Eight small, sound changes of type were refused, one of them at random. Supplying the new fields mends most. A name that the type does not read is no longer a new name, and a random default is drawn up to 40 times.
- An upgrade was given data with neither its old field nor its new one. It panicked, which ends a process built with `panic = "abort"`.
- A dropped list hid a lost duplicate in an upgrade between versions.

The tester also found [bug 217](217-a-flattened-option-hides-an-error.md). All those cases are in `encoding/typed/tests/migrations.rs`, where nine tests fail without the mending.
So does `also_if_it_clamps_retires_or_converts_a_field`, which adds four sorts to the random types: the first fix erred in 390 of its first 3,000 values.

A second tester attacked the check of what is carried over, beside 32882645. It refused two sorts of sound upgrade. Both are mended, with tests that failed before:
- A tuple or list that is rearranged in the items of a set passed for carried over: 101 of 150 random small sets were refused. Lists are now compared whole, and a field needs no comparison if each old value is among the new ones (`an_upgrade_may_rearrange_a_list_in_the_items_of_a_set`).
- Any new list passed for a set that had lost duplicates, as when `[1, 2, 1]` is split into its last item and the others. Now a `Vec` or a tuple does not (`an_upgrade_may_split_a_list_that_has_duplicates`). A set in the old version that is made a `Vec` then went unnoticed, until the checks of duplicates.

Another tester attacked those mends, and reran the last one's programs and 2,700 random values. Beyond the known issues, nothing was lost or changed, and no unchanged type was refused. That tester found two refusals of sound values, which are in [bug 174](174-sound-renamings-are-refused.md): an upgrade from a flattened version, and a float with two decimals beside a dropped field.
A later tester attacked the two checks of duplicates, and found that of sets sound. The other had two faults, for values that had been read before:
- It ended a process with `panic = "abort"`, where an upgrade takes a list's first and last item, or expects three. It is now left out there. No test covers that, since tests always unwind.
- It refuses by chance, as when `[5, 5, 7]` becomes its least and greatest. That is open in [bug 174](174-sound-renamings-are-refused.md).

That tester also reran seven earlier testers' programs, and found no unchanged type refused.

**Cost.** The check is some 650 lines longer. A dropped field takes one more reading if its struct has gained another, until the value is written again.
A list that is converted to a list takes about ten, and some 2.5 times as long as before the first fix. A set whose items have a struct that is no longer written took 3 to 6 times as long.
An upgrade takes one to three more readings for each name that a field may be carried over to. 3,000 tagged versions took about twice as long.
A type's own code is given data that nobody stored, which is [bug 240](240-an-upgrade-is-given-invented-data.md).
A conversion that does just what serde would, such as making a set of a list with duplicates, is refused. So is one that leaves them out of a `Vec`, on purpose or by chance ([bug 174](174-sound-renamings-are-refused.md)).
So is a retired list that would become its neighbour's default in that way.

**Fix.** All the above is of a mechanism that has gone, with its tests. [Two rules](../typed-values.md) took its place. A stored field that the type would not write again is refused, whatever its own code made of it. The old type of a declared upgrade must keep all that is stored. See `no_change_hides_under_a_new_name_or_in_an_upgrade` in `encoding/typed/tests/changes.rs`, and `an_old_type_must_keep_all_that_is_stored_too`.
