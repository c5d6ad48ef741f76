# 161. Adding an `Option` field makes a sound value unreadable

**Status:** fixed

**Found by.** A tester of the fixes for typed values.

**How it showed.** A struct gained an `Option`. Then 40 series of 100 Unix times (37 kB) failed with `Encoding`, and 500 berths with sets of ships ran past the body's time limit. Smaller values took 100 times as long.
It came with the first fix of [bug 134](134-a-key-that-is-a-field-elsewhere.md), and was in no release.

**Cause.** The check of a typed `get` judged all the items of a list together, and then read an excerpt of the data for each part that this left in doubt.
Nearly every such time was in doubt, and every set whose items had gained a field. An excerpt could be nearly the whole value.

**Fix.** The excerpts are gone, and so is the judging of items together. The check walks the stored data beside the value, and compares each item with the one that it became (`encoding/typed/coercion.rs`).
The items of a set are first lined up by what they hold (`pairing.rs`). A value that has only gained fields is read once.

**Test.** `the_usual_changes_of_type_are_read_at_any_size_with_few_readings` in `encoding/typed/tests.rs` counts readings, and fails without the fix. The tester's programs pass.
So did 1,500 random sets of nested enums, maps and sets, of up to 5,000 items, read by types with added, dropped and renamed fields (run once, by hand).

**Review.** A tester read the code, and ran some 60 cases through the public library, both here and at 9c169ae. None panicked.
Trees 120 deep, and sets of up to 16,000 enums, routes, segments or arrays, were read after gaining a field. What broke:
- A set with both `{give: {a: 1}, take: {b: 1}}` and its mirror image was refused once its items gained an `Option`. Mended: a mark now also goes with its whole path.
  `items_of_a_set_that_mirror_each_other_gain_a_field` failed before. Since then, 400 random sets of such items within lists and sets have been read, with and without the field (run once, by hand).
- A large set of arrays was too slow to read, with no change of type: [bug 173](173-a-set-of-arrays-is-too-slow-to-read.md), mended.
- Of the refusals below, the first and the third were seen: [bug 174](174-sound-renamings-are-refused.md).

The mending has had no second reader.

**Cost.** In a release build on a loaded machine, the 37 kB take about 1 ms, the berths 20 ms, and 20,000 ships with sets (680 kB) 0.3 to 1 s. That lasts until the value is written again.
A struct that both loses and gains a field costs one more reading, and each `alias` some more ([bug 162](162-a-change-under-an-alias.md)).
A `get` fails with `Encoding`, though the value may be sound, in these cases, of which the second and the last were only reasoned:
- It takes over 256 readings, and over 8 MiB of them.
- A set has thousands of items that differ only in how the same numbers are spread over renamed fields.
- Two items of a set differ only under renamed fields or keys, and the first partner that fits one was the other's only one.
- One item of a set drops a string, and another gains the same string by default, in a field of the same name.
