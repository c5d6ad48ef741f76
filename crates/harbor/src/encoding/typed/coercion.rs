//! Noticing that a value was changed to fit the type that read it.
//!
//! Serde rounds a number to fit an `f32`, and fills a struct from a list by position. Within a tagged, untagged or
//! flattened type it does so where no format can stop it. So we walk what was stored beside what the value that
//! was read would store. Fields may come and go, but **a part that both have must hold the same in both**.
//!
//! Entries are paired by their keys, and items by their order, or else by [`pairing`](super::pairing). A stored key
//! that the value lacks may have been skipped, renamed or merged with another: [`rereading`](super::rereading) tells which.

use super::outline::{Form, Forms, Outline, parts};
use super::pairing::{Content, line_up};
use super::reordering::is_reordering;
use super::rereading::{Leftovers, MapEntry, Rereading};
use super::{Checked, from_cbor, to_cbor};
use ciborium::Value;
use serde::Serialize;
use std::collections::BTreeMap;

/// The search for the partners of items ends after so many comparisons, and so many more for each stored byte.
const COMPARISONS: usize = 1 << 20;
const COMPARISONS_PER_BYTE: usize = 16;

/// `read` reads other data as the value's type.
pub fn check(cbor: &[u8], value: &impl Serialize, read: fn(&[u8]) -> Option<Outline>) -> Checked<()> {
    if cbor == to_cbor(value)? {
        return Ok(());
    }
    let (stored, outline) = (from_cbor(cbor)?, Outline::of(value)?);
    let forms = outline.forms_by_part();
    if is_reordering(&stored, &outline.tree, &forms) {
        return Ok(());
    }
    let rereading = Rereading::new(&stored, cbor.len(), &outline, read);
    let mut walk =
        Walk { forms, aliases: Vec::new(), absorbed: Vec::new(), comparisons_left: 0, doubts: Vec::new() };
    // What becomes of a key bears on which items are partners, so it begins again whenever it has learned more.
    loop {
        let known = walk.aliases.len() + walk.absorbed.len();
        walk.comparisons_left = COMPARISONS + COMPARISONS_PER_BYTE * cbor.len();
        let verdict = walk.compare(&stored, &outline.tree).and_then(|()| walk.settle(&rereading));
        if let Err(Changed(field)) = verdict {
            let what = field.map_or("it".to_owned(), |field| format!("`{field}`"));
            return Err(format!("{what} would be changed to fit the type"));
        }
        if walk.aliases.len() + walk.absorbed.len() == known {
            return Ok(());
        }
    }
}

/// With the name of the nearest field.
struct Changed<'a>(Option<&'a str>);

type Verdict<'a> = Result<(), Changed<'a>>;

struct Walk<'a> {
    forms: Forms,
    /// Each old name, and its new one.
    aliases: Vec<(&'a Value, &'a Value)>,
    /// Keys that a map is known to read as others.
    absorbed: Vec<&'a Value>,
    comparisons_left: usize,
    doubts: Vec<Leftovers<'a>>,
}

impl<'a> Walk<'a> {
    fn compare(&mut self, stored: &'a Value, again: &'a Value) -> Verdict<'a> {
        self.comparisons_left = self.comparisons_left.checked_sub(1).ok_or(Changed(None))?;
        match (stored, again) {
            _ if Content::of(stored) != Content::of(again) => Err(Changed(None)),
            (Value::Tag(_, stored), Value::Tag(_, again)) => self.compare(stored, again),
            (Value::Map(old), Value::Map(new)) => self.compare_maps(stored, old, new),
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
        for (stored, mut again) in line_up(stored, again).ok_or(Changed(None))? {
            for old in stored.into_iter().rev() {
                let partner = again.iter().rposition(|new| {
                    self.attempt(|walk| old.iter().zip(new).try_for_each(|(a, b)| walk.compare(a, b))).is_ok()
                });
                again.remove(partner.ok_or(Changed(None))?);
            }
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

    fn compare_maps(&mut self, map: &'a Value, stored: &'a [MapEntry], again: &'a [MapEntry]) -> Verdict<'a> {
        if let ([old], [new]) = (stored, again)
            && self.forms.of_key(&new.0) == Form::Variant
        {
            return self.compare(&old.0, &new.0).and_then(|()| self.compare_values(old, new));
        }
        let same = stored.iter().zip(again).take_while(|(old, new)| old.0 == new.0).count();
        stored.iter().zip(again).take(same).try_for_each(|(old, new)| self.compare_values(old, new))?;
        let mut new = BTreeMap::from_iter(again[same..].iter().map(|entry| (to_cbor(&entry.0), entry)));
        let (mut unmatched, mut lost, mut renamed) = (Vec::new(), Vec::new(), Vec::new());
        for entry in &stored[same..] {
            match new.remove(&to_cbor(&entry.0)) {
                Some(partner) => self.compare_values(entry, partner)?,
                None => unmatched.push(entry),
            }
        }
        for entry in unmatched {
            let mut aliases = self.aliases.iter().filter(|alias| *alias.0 == entry.0);
            match aliases.find_map(|alias| new.remove(&to_cbor(alias.1))) {
                Some(partner) => renamed.push((entry, partner)),
                None => lost.push(entry),
            }
        }
        renamed.iter().try_for_each(|(old, new)| self.compare_values(old, new))?;
        // Bytes may be read as text, and a float as an integer. Then even a name may stand for two keys.
        let is_loose = lost.iter().any(|entry| entry.0.is_bytes() || entry.0.is_float());
        let is_name = |entry: &MapEntry| self.forms.of_key(&entry.0) != Form::Key && !is_loose;
        let may_merge = !again.iter().all(is_name);
        let (new_names, new_keys): (Vec<_>, Vec<_>) = new.into_values().partition(|entry| is_name(entry));
        let is_settled = lost.is_empty()
            || !may_merge && new_names.is_empty() && renamed.is_empty()
            || lost.len() == new_keys.len()
                && self.attempt(|walk| walk.compare_entries(&lost, &new_keys)).is_ok();
        if !is_settled {
            if may_merge && lost.iter().all(|entry| self.absorbed.contains(&&entry.0)) {
                return Err(Changed(lost[0].0.as_text()));
            }
            self.doubts.push(Leftovers { map, renamed, lost, new_names, new_keys, may_merge });
        }
        Ok(())
    }

    /// Stops early if it learns what bears on the walk. What lies under a new key may raise further doubts.
    fn settle(&mut self, rereading: &Rereading) -> Verdict<'a> {
        while !self.doubts.is_empty() {
            let doubts = std::mem::take(&mut self.doubts);
            let in_doubt = |key: &'a Value| Changed(key.as_text());
            let aliases = rereading.aliases(&doubts).map_err(in_doubt)?;
            if !aliases.is_empty() {
                self.aliases.extend(aliases);
                break;
            }
            if let Some(key) = rounded_key(&doubts) {
                return Err(in_doubt(key));
            }
            let absorbed = rereading.absorbed(&doubts).map_err(in_doubt)?;
            for mut doubt in doubts.into_iter().filter(|doubt| doubt.may_merge) {
                let mut keys = doubt.lost.clone();
                keys.retain(|entry| absorbed.contains(&std::ptr::from_ref(*entry)));
                if let Some((key, _)) = keys.first() {
                    if self.compare_entries(&keys, &doubt.new_keys).is_err() {
                        // The map may lie in an item that was given the wrong partner.
                        let mut keys = keys.iter().map(|entry| &entry.0);
                        self.absorbed
                            .push(keys.find(|key| !self.absorbed.contains(key)).ok_or(in_doubt(key))?);
                        self.doubts.clear();
                        return Ok(());
                    }
                } else if !doubt.new_keys.is_empty() {
                    // It is a struct that is written as a map, or a map that refuses a key twice.
                    doubt.new_names.append(&mut doubt.new_keys);
                    self.doubts.push(Leftovers { may_merge: false, ..doubt });
                }
            }
        }
        Ok(())
    }
}

/// A lost key with a number that turns up rounded under a new name.
/// Rereading finds no alias in a type that takes both names at once, as a flattened enum does.
fn rounded_key<'a>(doubts: &[Leftovers<'a>]) -> Option<&'a Value> {
    let contents = |entry: &'a MapEntry| parts(&entry.1).into_iter().map(Content::of);
    let mut lost = doubts.iter().flat_map(|doubt| doubt.lost.iter().copied());
    let new = doubts.iter().flat_map(|doubt| doubt.new_names.iter().chain(&doubt.new_keys).copied());
    let mut gained = BTreeMap::<Content, isize>::new();
    new.flat_map(contents).for_each(|content| *gained.entry(content).or_default() += 1);
    lost.clone().flat_map(contents).for_each(|content| *gained.entry(content).or_default() -= 1);
    let is_gained = |content| gained.get(&content).is_some_and(|count| *count > 0);
    lost.find(|entry| contents(entry).flat_map(Content::roundings).any(is_gained)).map(|(key, _)| key)
}
