//! Finding a flattened `Option` that fails for a missing field before it looks at any stored entry.
//!
//! Serde names the field, but not its type. So a stored map is given that field, with one guess after another. If the
//! value then has all that it had, and an entry that seemed skipped as well, that entry would be lost.

use super::outline::{Form, Outline, parts};
use super::pairing::surface;
use super::rereading::{Edit, Edits, MapEntry, Rereading, Supplies};
use super::runaway::{Errors, with_errors};
use ciborium::Value;
use std::collections::BTreeMap;
use std::ptr::from_ref;

/// A value is read with so many guesses at most, and a large one with fewer.
const MOST_GUESSES: usize = 128;
const FEWEST_GUESSES: usize = 12;
const MOST_BYTES_GUESSED: usize = 512 << 10;
/// So many of a map's entries are asked whether two variants need them.
const MOST_SHARED: usize = 16;

/// A stored map that may hold the fields of such an `Option`.
pub struct Suspect<'a> {
    /// Its entries that the value does not depend on. There is at least one.
    pub unused: Vec<&'a MapEntry>,
    /// Those that the value has too.
    pub kept: &'a [&'a MapEntry],
}

/// Whether some guess shows that an unused entry is a field of the type.
pub fn finds_a_loss(stored: &Value, maps: &[Suspect], rereading: &mut Rereading) -> bool {
    // The type's own code may panic at a guess, which must not end the process.
    if maps.is_empty() || cfg!(not(panic = "unwind")) {
        return false;
    }
    let errors = rereading.errors;
    let guesses_left = (MOST_BYTES_GUESSED / rereading.cbor.len()).clamp(FEWEST_GUESSES, MOST_GUESSES);
    let mut search = Search { stored, fields: count_fields(rereading.outline), rereading, guesses_left };
    maps.iter().any(|map| search.completes(map, &[], &Errors::default(), errors))
}

struct Search<'a, 'v> {
    stored: &'a Value,
    rereading: &'a mut Rereading<'v>,
    /// Those of the value.
    fields: BTreeMap<u64, usize>,
    /// To run out of them is no reason to refuse a value.
    guesses_left: usize,
}

impl Search<'_, '_> {
    /// With the fields that are `given`, the reading has these `errors`. It had those `before` without the last.
    fn completes(&mut self, map: &Suspect, given: &[MapEntry], before: &Errors, errors: &Errors) -> bool {
        for name in errors.missing_since(before) {
            // The last comes first.
            let mut guesses =
                vec![Value::Map(Vec::new()), Value::Array(Vec::new()), false.into(), "a".into(), 1.into()];
            while let Some(guess) = guesses.pop().filter(|_| self.guesses_left > 0) {
                self.guesses_left -= 1;
                let given = [given, &[(name.into(), guess)]].concat();
                let (outline, after) = self.read(map.unused[0], Edit::Supply, &given);
                if outline.is_some_and(|outline| self.has_gained(&outline, map, &given)) {
                    return !self.is_another_variant(map, &given, &after);
                }
                if self.completes(map, &given, errors, &after) {
                    return true;
                }
                if after.count_but_missing() <= errors.count_but_missing() {
                    break;
                }
                guesses.extend(after.variant_since(errors).map(Value::from));
            }
        }
        false
    }

    /// Whether it has every field of the value, and has read an unused entry by its name.
    fn has_gained(&mut self, outline: &Outline, map: &Suspect, given: &[MapEntry]) -> bool {
        let fields = count_fields(outline);
        if self.fields.iter().any(|(name, count)| fields.get(name) < Some(count)) {
            return false;
        }
        let is_gained = |name: u64| fields.get(&name) > self.fields.get(&name);
        let Some(entry) = map.unused.iter().find(|entry| is_gained(surface(&entry.0))) else { return false };
        // A flattened map would take any field that is dropped, under any name.
        let other = Value::from("\0");
        let (renamed, _) = self.read(entry, Edit::Rename(&other), given);
        renamed.is_some_and(|renamed| {
            !count_fields(&renamed).contains_key(&surface(&other))
                && !self.rereading.are_same(&renamed, outline)
        })
    }

    /// Whether the guesses chose an earlier variant of an untagged enum, whose field the later one may have dropped.
    /// Then some entry is missed by both, where one beside an `Option` is missed once.
    fn is_another_variant(&self, map: &Suspect, given: &[MapEntry], errors: &Errors) -> bool {
        map.kept.iter().take(MOST_SHARED).any(|entry| {
            let name = entry.0.as_text().unwrap_or_default();
            let (outline, without) = self.read(entry, Edit::Remove, given);
            // What cannot be read is tried again, with integers for its floats.
            let readings = if outline.is_some() { 1 } else { 2 };
            without.times_missing(name) / readings > errors.times_missing(name) + 1
        })
    }

    /// The entry's map gains the fields that are `given`.
    fn read(&self, entry: &MapEntry, edit: Edit, given: &[MapEntry]) -> (Option<Outline>, Errors) {
        let edits = Edits::from([(from_ref(entry), edit)]);
        let supplies = Supplies::from([(from_ref(entry), given.iter().collect())]);
        with_errors(|| self.rereading.read_uncounted(self.stored, &edits, &supplies))
    }
}

/// How often each name occurs, at any depth.
fn count_fields(outline: &Outline) -> BTreeMap<u64, usize> {
    let (mut counts, forms) = (BTreeMap::new(), outline.forms_by_part());
    let entries = parts(&outline.tree).into_iter().filter_map(Value::as_map).flatten();
    for (name, _) in entries.filter(|(key, _)| key.is_text() && forms.of_key(key) == Form::Name) {
        *counts.entry(surface(name)).or_default() += 1;
    }
    counts
}
