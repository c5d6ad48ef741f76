# 239. A variant of an untagged enum that no longer fits reads as a smaller one

**Status:** fixed

**Found by.** A developer, by looking for siblings of [bug 217](217-a-flattened-option-hides-an-error.md). It is older than that mend.

**How it showed.** In Rust, an untagged enum has `Full { id, name }` and then `Ref { id }`, and `Full` gains a field with no default. A stored `Full` read as `Ref`, with no error, so the next `set` lost its `name`.

**Cause.** Serde swallows the error of `Full`, and tries the next variant. `name` then passes for a field that the type lacks.

**Tried.** Bug 217's check was run on every struct, and not only on those with a flattened field. The doubtful entries were put last, so that only a variant which had taken all the others would reach them.
That refused this value. But it also refused `Circle { name, r }` and `Rect { w, h }` once `Rect` had dropped its `name`, and one sound value of the random types' test. And each field that is dropped beside any untagged enum took three more readings.
It would still have missed a variant that fails at a field which the later one takes. It was undone.

A narrower refusal was then built on bug 217's guesses, which have since been undone too. Every map with a skipped entry was given the fields that serde missed.
The value was refused only if it then kept all its fields and gained the skipped one.
It refused this value, and read `Circle` and `Rect`. No case of the testers' programs changed. It still missed a variant whose field has another type now, or for which no guess fits.
But it refused a later variant that drops a field, wherever an earlier one needs more and has all the later one's old fields. That is the usual order of an untagged enum, and `Object` allows the change. So it was undone.

*Why no check can be exact, and what was chosen.* Let the old type be `Full { id, name, added }` and `Ref { id, name }`, and let `Ref` drop its `name`, which `Object` allows.
A stored `Ref` is then the very same bytes as above, read by the very same type, and `Ref` is the right answer. Only a stored variant could tell the two apart, and serde does not name it to a serializer.
Every loss of this sort has such a twin: let the later variant once have had all the stored fields. So each refusal that stops a loss also refuses a dropped field.
The promise allows a refusal, so this is a trade-off: a dropped field stays readable, and this loss stays possible.

**Test.** `a_variant_that_gains_a_field_does_not_read_as_a_smaller_one` in `encoding/typed/tests/migrations.rs` is expected to fail. So is `nor_does_one_whose_field_no_longer_fits`.

**Review.** A tester read the argument, and found that it rules out an exact check, and not a fix. The advice to use `deny_unknown_fields` led to a false refusal, which is mended ([bug 217](217-a-flattened-option-hides-an-error.md)).

**Cost.** None.

**Fix.** All the above is of a mechanism that has gone, with its tests. [Two rules](../typed-values.md) took its place. The smaller variant would drop a stored field, so it is refused. So is its twin, the field that was dropped on purpose, until that is declared. See `a_variant_does_not_read_as_a_smaller_one` in `encoding/typed/tests/changes.rs`.
