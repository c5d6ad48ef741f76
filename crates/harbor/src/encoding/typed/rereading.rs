//! Asking the type a question: with these edits to the stored data, would it read the same value?

use super::fingerprint::hash;
use super::outline::{Form, Outline};
use super::pairing::surface;
use super::to_cbor;
use ciborium::Value;
use std::collections::{BTreeMap, BTreeSet};
use std::panic::catch_unwind;
use std::ptr::from_ref;

/// A value is read again so many times at most, or more if that comes to no more than so many bytes.
const MOST_READINGS: usize = 256;
const MOST_BYTES_READ: usize = 8 << 20;

pub type MapEntry = (Value, Value);

#[derive(Clone, Copy)]
pub enum Edit<'a> {
    Rename(&'a Value),
    /// Gives it a value that hardly a type can read.
    Spoil,
    Remove,
    Repeat,
}

/// By the addresses of the entries.
pub type Edits<'a> = BTreeMap<*const MapEntry, Edit<'a>>;

pub fn edits<'a, 'b>(entries: impl IntoIterator<Item = &'b MapEntry>, edit: Edit<'a>) -> Edits<'a> {
    entries.into_iter().map(|entry| (from_ref(entry), edit)).collect()
}

/// No reading is left.
pub struct Spent;

pub struct Rereading<'a> {
    cbor: &'a [u8],
    /// Of the value that `cbor` was read as.
    outline: &'a Outline,
    read: fn(&[u8]) -> Option<Outline>,
    readings_left: usize,
    /// Fields that differ from one reading to the next, such as one whose default is the time. They are not compared.
    volatile: BTreeSet<u64>,
    /// Each old name that has proved to have a new one somewhere.
    pub aliases: BTreeMap<String, Value>,
}

impl<'a> Rereading<'a> {
    pub fn new(cbor: &'a [u8], outline: &'a Outline, read: fn(&[u8]) -> Option<Outline>) -> Self {
        let readings_left = MOST_READINGS.max(MOST_BYTES_READ / cbor.len());
        Rereading { cbor, outline, read, readings_left, volatile: BTreeSet::new(), aliases: BTreeMap::new() }
    }

    /// Whether the value stays the same.
    pub fn allows(&mut self, stored: &Value, edits: &Edits) -> Result<bool, Spent> {
        if edits.is_empty() {
            return Ok(true);
        }
        let Some(outline) = self.read(stored, edits)? else { return Ok(false) };
        Ok(self.are_same(&outline, self.outline))
    }

    /// Whether both give a value, and the same.
    pub fn agree(&mut self, stored: &Value, one: &Edits, other: &Edits) -> Result<bool, Spent> {
        let both = self.read(stored, one)?.zip(self.read(stored, other)?);
        Ok(both.is_some_and(|(one, other)| self.are_same(&one, &other)))
    }

    fn read(&mut self, stored: &Value, edits: &Edits) -> Result<Option<Outline>, Spent> {
        self.readings_left = self.readings_left.checked_sub(1).ok_or(Spent)?;
        let Ok(cbor) = to_cbor(&edited(stored, edits)) else { return Ok(None) };
        // The type's own code may count on a field that an edit has taken away.
        Ok(catch_unwind(|| (self.read)(&cbor)).ok().flatten())
    }

    fn are_same(&mut self, one: &Outline, other: &Outline) -> bool {
        let are_same = |volatile: &BTreeSet<u64>| {
            let known = |outline| {
                digest(outline, &mut |field, leaf| if volatile.contains(&field) { 0 } else { leaf })
            };
            known(one) == known(other)
        };
        are_same(&self.volatile) || self.finds_volatile_fields() && are_same(&self.volatile)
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

pub fn edited(value: &Value, edits: &Edits) -> Value {
    let copy = |value| edited(value, edits);
    match value {
        Value::Tag(tag, tagged) => Value::Tag(*tag, Box::new(copy(tagged))),
        Value::Array(items) => Value::Array(items.iter().map(copy).collect()),
        Value::Map(entries) => {
            let (mut kept, mut last) = (Vec::with_capacity(entries.len()), Vec::new());
            for entry @ (key, value) in entries {
                match edits.get(&from_ref(entry)) {
                    None => kept.push((copy(key), copy(value))),
                    Some(&Edit::Rename(name)) => kept.push((name.clone(), copy(value))),
                    // It also comes last, where no other key can overwrite it.
                    Some(Edit::Spoil) => [&mut kept, &mut last].into_iter().for_each(|entries| {
                        entries.push((copy(key), Value::Map(vec![(Value::Null, Value::Null)])));
                    }),
                    Some(Edit::Remove) => {}
                    Some(Edit::Repeat) => kept.extend(vec![(copy(key), copy(value)); 2]),
                }
            }
            kept.append(&mut last);
            Value::Map(kept)
        }
        _ => value.clone(),
    }
}
