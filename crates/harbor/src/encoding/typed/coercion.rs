//! Noticing that a value was changed to fit the type that read it.
//!
//! Serde rounds a number to fit an `f32`, drops a set's duplicates, and fills a struct from a list by position. Within a
//! tagged, untagged or flattened type it does so where no format can stop it. So we walk what was stored beside what
//! the value that was read would store. The rule is that **each stored part has a partner of its own there, which holds
//! the same, unless a reading shows why it has none**.
//!
//! Entries are paired by their keys, and items by their order, or else by [`pairing`](super::pairing). An entry that
//! is left over is in [doubt](super::doubts). If it proves to be renamed, the walk begins again with its new name.

use super::doubts::{Doubt, Finding, Misfits, settle, shape};
use super::duplicates::dropped_by_a_set;
use super::fingerprint::hash;
use super::outline::{Form, Forms, Outline};
use super::pairing::{Content, identity, line_up, pair_all};
use super::reader::Notes;
use super::reordering::is_reordering;
use super::rereading::{MapEntry, Rereading};
use super::{Checked, from_cbor, to_cbor};
use ciborium::Value;
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};

/// The search for the partners of items ends after so many comparisons, and so many more for each stored byte.
const COMPARISONS: usize = 1 << 20;
const COMPARISONS_PER_BYTE: usize = 16;
/// All walks together may take as many as this number of the longest.
const LONGEST_WALKS: usize = 3;

/// `had_errors` is whether any were swallowed while the `value` was read, and the `notes` were taken then.
/// `read` reads other data as the value's type.
pub fn check(
    cbor: &[u8],
    value: &impl Serialize,
    had_errors: bool,
    notes: &Notes,
    read: fn(&[u8]) -> Option<Outline>,
) -> Checked<()> {
    if cbor == to_cbor(value)? {
        return Ok(());
    }
    let (mut stored, outline) = (from_cbor(cbor)?, Outline::of(value)?);
    let forms = outline.forms_by_part();
    if is_reordering(&stored, &outline.tree, &forms) {
        return Ok(());
    }
    let refusal = |field: Option<&str>| {
        let what = field.map_or("it".to_owned(), |field| format!("`{field}`"));
        format!("{what} would be changed to fit the type")
    };
    let mut rereading = Rereading::new(cbor, &outline, had_errors, read);
    let has_unflattened = notes.flat_structs.get() > outline.flat_structs();
    let (mut misfits, mut namings) = (Misfits::default(), BTreeSet::new());
    let most_comparisons = COMPARISONS + COMPARISONS_PER_BYTE * cbor.len();
    let mut left_in_all = most_comparisons * LONGEST_WALKS;
    loop {
        let mut walk = |is_choosy| {
            let (forms, misfits, comparisons_left) = (&forms, &misfits, most_comparisons.min(left_in_all));
            let doubts = Vec::new();
            let mut walk = Walk {
                forms,
                misfits,
                has_unflattened,
                is_choosy,
                comparisons_left,
                depth: 0,
                is_guessing: false,
                doubts,
            };
            let verdict = walk.compare(&stored, &outline.tree);
            left_in_all -= comparisons_left - walk.comparisons_left;
            verdict.map(|()| walk.doubts)
        };
        let doubts = walk(true).or_else(|_| walk(false)).map_err(|Changed(field)| refusal(field))?;
        match settle(&stored, &doubts, &forms, &mut rereading).map_err(|key| refusal(key.as_text()))? {
            Finding::Sound => {
                let lost = Vec::from_iter(doubts.iter().flat_map(|doubt| doubt.lost.iter().copied()));
                return dropped_by_a_set(cbor, &notes.sets.borrow(), &lost)
                    .map_or(Ok(()), |key| Err(refusal(key.as_text())));
            }
            // A map that reads any name as the same key lets the wrong partners trade names for ever.
            Finding::Renamed(renamed) if !namings.insert(identity(&renamed)) => return Err(refusal(None)),
            Finding::Renamed(renamed) => (stored, misfits) = (renamed, Misfits::default()),
            Finding::Mispaired(more) => misfits.extend(more),
            Finding::Swallowed => {
                return Err("a flattened field cannot read its part, which would be lost".into());
            }
        }
    }
}

/// Of numbers that the reader saw rounded. The type's own code may restore them, as when it writes an `f32` with two
/// decimals. Then the value has each as often as it was stored and not skipped. A field that is only read has none.
pub fn check_rounded(cbor: &[u8], value: &impl Serialize, notes: &Notes) -> Checked<()> {
    let (rounded, skipped) = (notes.rounded.borrow(), notes.skipped.borrow());
    if rounded.is_empty() {
        return Ok(());
    }
    let again = to_cbor(value)?;
    if cbor == again {
        return Ok(());
    }
    let (stored, again) = (count_contents(&from_cbor(cbor)?), count_contents(&from_cbor(&again)?));
    let is_kept = |number| {
        let skipped = skipped.get(number).unwrap_or(&0);
        again.get(number).is_some_and(|again| Some(&(again + skipped)) >= stored.get(number))
    };
    if rounded.iter().all(is_kept) {
        Ok(())
    } else {
        Err("it holds a number that the type would round".into())
    }
}

fn count_contents(whole: &Value) -> BTreeMap<Content, usize> {
    let (mut counts, mut parts) = (BTreeMap::new(), vec![whole]);
    while let Some(part) = parts.pop() {
        *counts.entry(Content::of(part)).or_default() += 1;
        match part {
            Value::Array(items) => parts.extend(items),
            Value::Map(entries) => parts.extend(entries.iter().flat_map(|(key, value)| [key, value])),
            Value::Tag(_, inner) => parts.push(inner),
            _ => {}
        }
    }
    counts
}

/// With the name of the nearest field.
struct Changed<'a>(Option<&'a str>);

type Verdict<'a> = Result<(), Changed<'a>>;

struct Walk<'a> {
    forms: &'a Forms,
    misfits: &'a Misfits,
    /// Whether some struct was read with a flattened field, and is written with none.
    has_unflattened: bool,
    /// Whether an item shuns a partner that lacks a key which others of its class have.
    is_choosy: bool,
    comparisons_left: usize,
    /// In maps.
    depth: usize,
    /// Whether it is within an item that has several possible partners.
    is_guessing: bool,
    doubts: Vec<Doubt<'a>>,
}

impl<'a> Walk<'a> {
    fn compare(&mut self, stored: &'a Value, again: &'a Value) -> Verdict<'a> {
        self.comparisons_left = self.comparisons_left.checked_sub(1).ok_or(Changed(None))?;
        match (stored, again) {
            _ if Content::of(stored) != Content::of(again) => Err(Changed(None)),
            (Value::Tag(_, stored), Value::Tag(_, again)) => self.compare(stored, again),
            (Value::Map(old), Value::Map(new)) => {
                self.depth += 1;
                let verdict = self.compare_maps(old, new, again);
                self.depth -= 1;
                verdict
            }
            (Value::Array(old), Value::Array(new)) => {
                let in_order =
                    |walk: &mut Self| old.iter().zip(new).try_for_each(|(a, b)| walk.compare(a, b));
                let in_any_order = |walk: &mut Self| {
                    let alone = |items: &'a [Value]| items.iter().map(|item| [item]).collect();
                    walk.compare_in_any_order(alone(old), alone(new))
                };
                match self.forms.of_list(again) {
                    Form::Tuple => in_order(self),
                    // The type's own code may have sorted it.
                    Form::List => self.attempt(in_order).or_else(|why| in_any_order(self).map_err(|_| why)),
                    _ => in_any_order(self),
                }
            }
            _ => Ok(()),
        }
    }

    /// One that fails leaves no doubts behind.
    fn attempt(&mut self, compare: impl FnOnce(&mut Self) -> Verdict<'a>) -> Verdict<'a> {
        let known = self.doubts.len();
        compare(self).inspect_err(|_| self.doubts.truncate(known))
    }

    /// Of items, or of keys with their values. Each must have a partner of its own.
    fn compare_in_any_order<const N: usize>(
        &mut self,
        stored: Vec<[&'a Value; N]>,
        again: Vec<[&'a Value; N]>,
    ) -> Verdict<'a> {
        for (stored, again) in line_up(stored, again) {
            let (known, was_guessing) = (self.doubts.len(), self.is_guessing);
            self.is_guessing |= stored.len() > 1;
            let doubts = pair_all(stored.len(), |old, new| {
                let verdict = stored[old].iter().zip(again[new]).try_for_each(|(a, b)| self.compare(a, b));
                Some(self.doubts.split_off(known)).filter(|_| verdict.is_ok())
            });
            self.is_guessing = was_guessing;
            self.doubts.extend(doubts.ok_or(Changed(None))?.into_iter().flatten());
        }
        Ok(())
    }

    fn compare_values(&mut self, stored: &'a MapEntry, again: &'a MapEntry) -> Verdict<'a> {
        self.compare(&stored.1, &again.1).map_err(|Changed(field)| Changed(field.or(stored.0.as_text())))
    }

    fn compare_entries(&mut self, stored: &[&'a MapEntry], again: &[&'a MapEntry]) -> Verdict<'a> {
        let both = |entries: &[&'a MapEntry]| entries.iter().map(|(key, value)| [key, value]).collect();
        self.compare_in_any_order(both(stored), both(again))
    }

    fn compare_maps(&mut self, stored: &'a [MapEntry], again: &'a [MapEntry], map: &Value) -> Verdict<'a> {
        if let ([old], [new]) = (stored, again)
            && self.forms.of_key(&new.0) == Form::Variant
        {
            return self.compare(&old.0, &new.0).and_then(|()| self.compare_values(old, new));
        }
        let same = stored.iter().zip(again).take_while(|(old, new)| old.0 == new.0).count();
        let mut pairs = Vec::from_iter(stored.iter().zip(again).take(same));
        let mut unpaired = BTreeMap::from_iter((same..again.len()).map(|at| (to_cbor(&again[at].0), at)));
        let mut lost = Vec::new();
        for entry in &stored[same..] {
            match unpaired.remove(&to_cbor(&entry.0)) {
                Some(at) => pairs.push((entry, &again[at])),
                None => lost.push(entry),
            }
        }
        pairs.iter().try_for_each(|(old, new)| self.compare_values(old, new))?;
        if lost.is_empty() {
            return Ok(());
        }
        let new = BTreeSet::from_iter(unpaired.into_values()).into_iter().map(|at| &again[at]).collect();
        self.compare_leftovers(map, pairs, lost, new)
    }

    /// Of the value's `map`, in which `lost` stored entries and `new` ones have no partner with the same key.
    fn compare_leftovers(
        &mut self,
        map: &Value,
        pairs: Vec<(&'a MapEntry, &'a MapEntry)>,
        lost: Vec<&'a MapEntry>,
        new: Vec<&'a MapEntry>,
    ) -> Verdict<'a> {
        let changed = Err(Changed(lost[0].0.as_text()));
        let origin = self.forms.of_map(map);
        // Bytes may be read as text, and a float as an integer. Then even a name may stand for two keys.
        let is_loose = lost.iter().any(|(key, _)| key.is_bytes() || key.is_float());
        let forms = self.forms;
        let is_key = |entry: &MapEntry| is_loose || forms.of_key(&entry.0) == Form::Key;
        // Each new key comes of a lost one. So if they are as many, none has merged.
        let new_keys =
            Vec::from_iter(new.iter().copied().filter(|entry| origin.is_collection || is_key(entry)));
        if lost.len() == new_keys.len() && self.attempt(|walk| walk.compare_entries(&lost, &new_keys)).is_ok()
        {
            return Ok(());
        }
        let kept = BTreeSet::from_iter(pairs.iter().map(|(old, _)| identity(&old.0)));
        let is_repeated = |entry: &&MapEntry| kept.contains(&identity(&entry.0));
        let is_missed = |entry: &&MapEntry| forms.writes(origin, entry);
        let is_misfit = || origin.is_collection || self.is_choosy && lost.iter().any(is_missed);
        let is_no_field = |(key, _): &&MapEntry| origin.is_collection && (key.is_map() || key.is_array());
        if lost.iter().any(|entry| is_repeated(entry) || is_no_field(entry))
            || self.is_guessing && is_misfit()
        {
            return changed;
        }
        let keys = Vec::from_iter(pairs.into_iter().filter(|(_, new)| is_key(new)).map(|(old, _)| old));
        let keys = (!keys.is_empty() || new.iter().any(|entry| is_key(entry))).then_some(keys);
        let doubt = Doubt {
            shape: shape(&lost).wrapping_add(shape(&new)),
            new_fields: new.iter().copied().filter(|entry| !is_key(entry)).collect(),
            // With no new field, its flattened one is retired, and has not moved.
            may_flatten: origin.may_flatten || self.has_unflattened && !new.is_empty(),
            lost,
            new,
            class: hash((origin.class, origin.first_field, keys.is_some().then_some(self.depth))),
            is_guess: self.is_guessing && !forms.is_uniform(map),
            is_in_order: !self.is_guessing,
            keys,
        };
        if doubt.lost.iter().any(|entry| self.misfits.contains(&doubt.misfit(entry))) {
            return changed;
        }
        self.doubts.push(doubt);
        Ok(())
    }
}
