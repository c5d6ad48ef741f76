//! Asking the type a question: with these edits to the stored data, would it read the same value?

use super::fingerprint::hash;
use super::outline::{Form, Forms, Outline};
use super::pairing::{blank, surface};
use super::runaway::with_errors;
use super::to_cbor;
use ciborium::Value;
use std::collections::{BTreeMap, BTreeSet};
use std::panic::catch_unwind;
use std::ptr::from_ref;
use std::rc::Rc;

/// A value is read again so many times at most, or more if that comes to no more than so many bytes.
const MOST_READINGS: usize = 256;
const MOST_BYTES_READ: usize = 8 << 20;
/// A random default may come out the same by chance. So it is drawn so many times, within so many bytes.
const MOST_DRAWS: usize = 40;
const MOST_BYTES_DRAWN: usize = 64 << 10;

pub type MapEntry = (Value, Value);

#[derive(Clone, Copy)]
pub enum Edit<'a> {
    Rename(&'a Value),
    /// Gives it a value that hardly a type can read.
    Spoil,
    /// Both renames and spoils it.
    SpoilAs(&'a Value),
    /// Gives it this value.
    Replace(&'a Value),
    Remove,
    /// Leaves it, and gives its map the [`Supplies`].
    Supply,
    Repeat,
}

/// By the addresses of the entries.
pub type Edits<'a> = BTreeMap<*const MapEntry, Edit<'a>>;

/// For an entry, the fields that its map gains if it is taken away. The type's own code may need the one or the others.
pub type Supplies<'a> = BTreeMap<*const MapEntry, Rc<[&'a MapEntry]>>;

pub fn edits<'a, 'b>(entries: impl IntoIterator<Item = &'b MapEntry>, edit: Edit<'a>) -> Edits<'a> {
    entries.into_iter().map(|entry| (from_ref(entry), edit)).collect()
}

/// No reading is left.
pub struct Spent;

pub struct Rereading<'a> {
    cbor: &'a [u8],
    /// Of the value that `cbor` was read as.
    pub outline: &'a Outline,
    read: fn(&[u8]) -> Option<Outline>,
    readings_left: usize,
    /// Whether serde swallowed an error in the first reading.
    pub had_errors: bool,
    /// The data without those new names that the type reads only beside its [`Supplies`].
    original: Option<Value>,
    /// Fields that differ from one reading to the next, such as one whose default is the time. They are not compared.
    volatile: BTreeSet<u64>,
    /// Each old name that has proved to have a new one somewhere.
    pub aliases: BTreeMap<String, Value>,
}

impl<'a> Rereading<'a> {
    pub fn new(
        cbor: &'a [u8],
        outline: &'a Outline,
        had_errors: bool,
        read: fn(&[u8]) -> Option<Outline>,
    ) -> Self {
        let readings_left = MOST_READINGS.max(MOST_BYTES_READ / cbor.len());
        let (volatile, aliases) = Default::default();
        Rereading { cbor, outline, read, readings_left, had_errors, original: None, volatile, aliases }
    }

    /// Whether the value stays the same.
    pub fn allows(&mut self, stored: &Value, edits: &Edits, supplies: &Supplies) -> Result<bool, Spent> {
        if edits.is_empty() {
            return Ok(true);
        }
        let Some(outline) = self.read(stored, edits, supplies)? else { return Ok(false) };
        Ok(self.are_same(&outline, self.outline))
    }

    /// Whether it does so but for the fields of these names.
    pub fn allows_apart_from(
        &mut self,
        names: &BTreeSet<u64>,
        stored: &Value,
        edits: &Edits,
        supplies: &Supplies,
    ) -> Result<bool, Spent> {
        let added = Vec::from_iter(names.iter().filter(|name| self.volatile.insert(**name)));
        let allows = self.allows(stored, edits, supplies);
        added.into_iter().for_each(|name| _ = self.volatile.remove(name));
        allows
    }

    /// The data with these new names, about which all further questions will be. The type goes on getting the old name of
    /// an entry that is not among the `aliases`.
    pub fn rename(&mut self, stored: &Value, renamings: &Edits, aliases: &Edits) -> Value {
        let none = Supplies::new();
        if self.original.is_some() || aliases.len() < renamings.len() {
            self.original = Some(edited(stored, self.original.as_ref().unwrap_or(stored), aliases, &none));
        }
        edited(stored, stored, renamings, &none)
    }

    /// Whether the type reads any value.
    pub fn takes(&mut self, stored: &Value, edits: &Edits) -> Result<bool, Spent> {
        Ok(edits.is_empty() || self.read(stored, edits, &Supplies::new())?.is_some())
    }

    /// Whether both give a value, and the same.
    pub fn agree(
        &mut self,
        stored: &Value,
        one: &Edits,
        other: &Edits,
        supplies: &Supplies,
    ) -> Result<bool, Spent> {
        let both = self.read(stored, one, supplies)?.zip(self.read(stored, other, supplies)?);
        Ok(both.is_some_and(|(one, other)| self.are_same(&one, &other)))
    }

    /// Of `parts` that the value does not depend on: whether something reads one of their entries, and fails.
    pub fn are_read_in_vain(&mut self, stored: &Value, parts: &[Vec<&MapEntry>]) -> Result<bool, Spent> {
        let (spoiled, unknown) = (spoiled(), Value::from("\0"));
        let (spoil, disguise) = (Edit::Replace(&spoiled), Edit::SpoilAs(&unknown));
        let all = parts.concat();
        let mut errors = |entries: &[&MapEntry], edit| {
            let mut edited = edits(all.iter().copied(), Edit::Remove);
            edited.extend(edits(entries.iter().copied(), edit));
            let (outline, errors) = with_errors(|| self.read(stored, &edited, &Supplies::new()));
            outline.map(|_| errors)
        };
        let (with, without) = (errors(&all, spoil)?, errors(&all, Edit::Remove)?);
        if with == without {
            return Ok(false);
        }
        // A blank that adds an error only once it is spoiled was read well, and is not written.
        let others = Vec::from_iter(all.iter().copied().filter(|entry| blank(&entry.1).is_none()));
        if without.are_among(&with)
            && without == errors(&all, Edit::Supply)?
            && (others.is_empty() || without == errors(&others, spoil)?)
        {
            return Ok(false);
        }
        // A map reads any name. If it fails at an entry without these too, it is in another variant of an untagged enum.
        if without.count() < with.count() || without.at_entries < with.at_entries {
            return Ok(true);
        }
        if with != errors(&all, disguise)? {
            return Ok(true);
        }
        // What denies one entry does not get to the next.
        for part in parts.iter().filter(|_| parts.len() > 1) {
            if errors(part, spoil)? != errors(part, disguise)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether these edits to what the value would store leave it the same. Unless they are `in_order`, they may be in the
    /// wrong items of a set. Then it is enough that the same [`leaves`] are in the same fields.
    pub fn allows_in_own_data(&mut self, edits: &Edits, in_order: bool) -> Result<bool, Spent> {
        let tree = &self.outline.tree;
        let Some(outline) = self.read_data(&edited(tree, tree, edits, &Supplies::new()))? else {
            return Ok(false);
        };
        if in_order {
            return Ok(self.are_same(&outline, self.outline));
        }
        self.finds_volatile_fields();
        Ok(leaves(&outline, &self.volatile) == leaves(self.outline, &self.volatile))
    }

    pub fn read(
        &mut self,
        stored: &Value,
        edits: &Edits,
        supplies: &Supplies,
    ) -> Result<Option<Outline>, Spent> {
        self.read_data(&edited(stored, self.original.as_ref().unwrap_or(stored), edits, supplies))
    }

    fn read_data(&mut self, data: &Value) -> Result<Option<Outline>, Spent> {
        self.readings_left = self.readings_left.checked_sub(1).ok_or(Spent)?;
        let Ok(cbor) = to_cbor(data) else { return Ok(None) };
        // The type's own code may panic at data that nobody would store.
        Ok(catch_unwind(|| (self.read)(&cbor)).ok().flatten())
    }

    pub fn are_same(&mut self, one: &Outline, other: &Outline) -> bool {
        let are_same = |volatile: &BTreeSet<u64>| {
            let known = |outline| {
                digest(outline, &mut |field, leaf| if volatile.contains(&field) { 0 } else { leaf })
            };
            known(one) == known(other)
        };
        let frame = |outline| digest(outline, &mut |_, _| 0);
        let draws = (MOST_BYTES_DRAWN / self.cbor.len()).clamp(1, MOST_DRAWS);
        are_same(&self.volatile)
            || frame(one) == frame(other)
                && (0..draws).any(|_| self.finds_volatile_fields() && are_same(&self.volatile))
    }

    fn finds_volatile_fields(&mut self) -> bool {
        let Some(again) = (self.read)(self.cbor) else { return false };
        let mut differences = BTreeMap::<u64, u64>::new();
        for (outline, sign) in [(self.outline, 1), (&again, u64::MAX)] {
            digest(outline, &mut |field, leaf| {
                let sum = differences.entry(field).or_default();
                *sum = sum.wrapping_add(leaf.wrapping_mul(sign));
                leaf
            });
        }
        let known = self.volatile.len();
        self.volatile.extend(differences.into_iter().filter(|(_, sum)| *sum != 0).map(|(field, _)| field));
        self.volatile.len() > known
    }
}

/// A hash in which only tuples have an order. `leaf` may replace that of a leaf, and is told its nearest field.
fn digest(outline: &Outline, leaf: &mut impl FnMut(u64, u64) -> u64) -> u64 {
    fn of(
        part: &Value,
        field: u64,
        forms: &mut std::slice::Iter<Form>,
        leaf: &mut impl FnMut(u64, u64) -> u64,
    ) -> u64 {
        let within = match part {
            Value::Tag(_, tagged) => of(tagged, field, forms, leaf),
            Value::Array(items) => {
                let is_tuple = forms.next() == Some(&Form::Tuple);
                let item = |(index, item)| hash((is_tuple.then_some(index), of(item, field, forms, leaf)));
                items.iter().enumerate().map(item).fold(0, u64::wrapping_add)
            }
            Value::Map(entries) => {
                let entry = |(key, value): &MapEntry| {
                    forms.next();
                    hash((of(key, 0, forms, leaf), of(value, surface(key), forms, leaf)))
                };
                entries.iter().map(entry).fold(0, u64::wrapping_add)
            }
            _ => return leaf(field, surface(part)),
        };
        hash((surface(part), within))
    }
    of(&outline.tree, 0, &mut outline.forms.iter(), leaf)
}

/// A hash of each largest part that has no map in it, with the way to it, but for those under a `volatile` field.
fn leaves(outline: &Outline, volatile: &BTreeSet<u64>) -> BTreeSet<u64> {
    fn whole(part: &Value, forms: &Forms) -> Option<u64> {
        match part {
            Value::Tag(_, tagged) => whole(tagged, forms),
            Value::Array(items) => items.iter().enumerate().try_fold(surface(part), |sum, (index, item)| {
                let place = (forms.of_list(part) == Form::Tuple).then_some(index);
                Some(sum.wrapping_add(hash((place, whole(item, forms)?))))
            }),
            Value::Map(_) => None,
            _ => Some(surface(part)),
        }
    }
    let forms = outline.forms_by_part();
    let (mut found, mut pending) = (BTreeSet::new(), vec![(&outline.tree, 0)]);
    while let Some((part, path)) = pending.pop() {
        match (part, whole(part, &forms)) {
            (Value::Tag(_, tagged), None) => pending.push((tagged, path)),
            (Value::Array(items), None) => {
                // With the wrong partners, two items of a set may become one.
                let place = |index| match forms.of_list(part) {
                    Form::Tuple => index,
                    Form::List => items.len(),
                    _ => 0,
                };
                pending.extend(items.iter().enumerate().map(|(at, item)| (item, hash((path, place(at))))));
            }
            (Value::Map(entries), _) => {
                for (key, value) in entries.iter().filter(|(key, _)| !volatile.contains(&surface(key))) {
                    pending.extend([(key, path), (value, hash((path, surface(key))))]);
                }
            }
            (_, leaf) => _ = found.insert(hash((path, leaf))),
        }
    }
    found
}

/// What hardly a type can read.
pub fn spoiled() -> Value {
    Value::Map(vec![(Value::Null, Value::Null)])
}

/// `original` differs from `value` only in some names. A map has those, unless it is supplied.
fn edited(value: &Value, original: &Value, edits: &Edits, supplies: &Supplies) -> Value {
    let copy = |value, original| edited(value, original, edits, supplies);
    match (value, original) {
        (Value::Tag(tag, tagged), Value::Tag(_, original)) => {
            Value::Tag(*tag, Box::new(copy(tagged, original)))
        }
        (Value::Array(items), Value::Array(originals)) => {
            Value::Array(items.iter().zip(originals).map(|(item, original)| copy(item, original)).collect())
        }
        (Value::Map(entries), Value::Map(originals)) => {
            let supply = entries.iter().map(from_ref).find_map(|entry| match edits.get(&entry)? {
                Edit::Spoil | Edit::Replace(_) | Edit::Repeat => None,
                _ => supplies.get(&entry).map(|fields| &fields[..]),
            });
            let (mut kept, mut last) = (Vec::with_capacity(entries.len()), Vec::new());
            for (entry, original) in entries.iter().zip(originals) {
                let key = || if supply.is_some() { entry.0.clone() } else { copy(&entry.0, &original.0) };
                let value = || copy(&entry.1, &original.1);
                match edits.get(&from_ref(entry)) {
                    None | Some(Edit::Supply) => kept.push((key(), value())),
                    Some(&Edit::Rename(name)) => kept.push((name.clone(), value())),
                    // It also comes last, where no other key can overwrite it.
                    Some(Edit::Spoil) => {
                        kept.push((key(), spoiled()));
                        last.push((key(), spoiled()));
                    }
                    Some(&Edit::SpoilAs(name)) => kept.push((name.clone(), spoiled())),
                    Some(&Edit::Replace(value)) => kept.push((key(), value.clone())),
                    Some(Edit::Remove) => {}
                    Some(Edit::Repeat) => kept.extend(vec![(key(), value()); 2]),
                }
            }
            let is_missing = |field: &&&MapEntry| kept.iter().all(|(key, _)| *key != field.0);
            last.extend(supply.into_iter().flatten().filter(is_missing).map(|&field| field.clone()));
            kept.append(&mut last);
            Value::Map(kept)
        }
        _ => original.clone(),
    }
}
