//! Noticing that a value was changed to fit the type that read it.
//!
//! Serde rounds a number to fit an `f32`, and fills a struct from a list by position. Within a tagged, untagged or
//! flattened type it does so where no format can stop it. So we compare what was stored with what the value that
//! was read would store. Fields may come and go, but **a place that both have must hold the same in both**.
//!
//! A *place* is a path of field names, and of positions in tuples. All the items of any other list share one, because
//! a set may reorder them.

use super::fingerprint::{Form, forms, hash};
use super::{Checked, from_cbor, to_cbor};
use ciborium::Value;
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};

pub fn check(stored: &[u8], value: &impl Serialize) -> Checked<()> {
    let again = to_cbor(value)?;
    if stored == again {
        return Ok(());
    }
    let (stored, again) = (from_cbor(stored)?, from_cbor(&again)?);
    let forms = forms(value);
    let mut again = Positions::of_value(&again, &forms);
    let stored = again.alike(&stored);
    let new_places = again.places.iter().filter(|(path, _)| !stored.places.contains_key(path));
    let new: BTreeSet<Content> = new_places.flat_map(|(_, place)| place.contents.iter().copied()).collect();
    for (path, mut place) in stored.places {
        let changed = match again.places.get_mut(&path) {
            Some(other) => !place.agrees_with(other),
            // The field was dropped, or is now read under another name.
            None => place
                .contents
                .iter()
                .flat_map(|content| content.roundings())
                .any(|found| new.contains(&found)),
        };
        if changed {
            let what = place.field.map_or("it".to_owned(), |field| format!("`{field}`"));
            return Err(format!("{what} would be changed to fit the type"));
        }
    }
    Ok(())
}

#[derive(Default)]
struct Positions<'a> {
    /// By the hash of the path.
    places: BTreeMap<u64, Position<'a>>,
    /// The paths at which the value has a list or a map that is [`Form::Loose`].
    loose: BTreeSet<u64>,
    /// Of the lists and maps that are yet to be added. Stored data has none.
    forms: Option<std::slice::Iter<'a, Form>>,
}

struct Position<'a> {
    /// The last name on its path.
    field: Option<&'a str>,
    contents: Vec<Content>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Content {
    Null,
    Bool(bool),
    /// Also a float with no fraction.
    Integer(i128),
    Float {
        bits: u64,
    },
    /// Serde changes a string only when told to, as by an `alias`.
    String,
    List {
        length: usize,
    },
    /// A struct's entries are not counted.
    Map {
        length: Option<usize>,
    },
    /// A very large integer, or something of another program's.
    Tag(u64),
}

impl Content {
    fn number(float: f64) -> Content {
        match float.fract() == 0.0 && float.abs() < 1e38 {
            true => Content::Integer(float as i128),
            false => Content::Float { bits: if float.is_nan() { f64::NAN } else { float }.to_bits() },
        }
    }

    /// What a number would become as an `f32` or an `f64`, where that is not itself.
    fn roundings(self) -> impl Iterator<Item = Content> {
        let floats = match self {
            Content::Integer(integer) => Some([integer as f64, (integer as f32).into()]),
            Content::Float { bits } => Some([f64::from_bits(bits), (f64::from_bits(bits) as f32).into()]),
            _ => None,
        };
        floats.into_iter().flatten().map(Content::number).filter(move |rounded| *rounded != self)
    }
}

impl<'a> Positions<'a> {
    /// A path may turn out to be loose after a tuple has been found there. Then it begins again.
    fn of_value(value: &'a Value, forms: &'a [Form]) -> Positions<'a> {
        let mut loose = BTreeSet::new();
        loop {
            let known = loose.len();
            let mut positions = Positions { loose, forms: Some(forms.iter()), ..Positions::default() };
            positions.add(0, None, value);
            if positions.loose.len() == known {
                return positions;
            }
            loose = positions.loose;
        }
    }

    /// Of stored data, with the same paths.
    fn alike<'b>(&self, stored: &'b Value) -> Positions<'b> {
        let mut positions = Positions { loose: self.loose.clone(), ..Positions::default() };
        positions.add(0, None, stored);
        positions
    }

    /// For the next list or map.
    fn is_rigid(&mut self, path: u64) -> bool {
        if self.forms.as_mut().is_some_and(|forms| forms.next() != Some(&Form::Rigid)) {
            self.loose.insert(path);
        }
        !self.loose.contains(&path)
    }

    fn add(&mut self, path: u64, field: Option<&'a str>, value: &'a Value) {
        let content = match value {
            Value::Bool(bool) => Content::Bool(*bool),
            Value::Integer(integer) => Content::Integer((*integer).into()),
            Value::Float(float) => Content::number(*float),
            Value::Text(_) | Value::Bytes(_) => Content::String,
            Value::Tag(tag, tagged) => {
                self.add(hash((path, "tagged")), field, tagged);
                Content::Tag(*tag)
            }
            Value::Array(items) => {
                let is_rigid = self.is_rigid(path);
                for (position, item) in items.iter().enumerate() {
                    self.add(hash((path, "item", is_rigid.then_some(position))), field, item);
                }
                Content::List { length: items.len() }
            }
            Value::Map(entries) => {
                let length = self.is_rigid(path).then_some(entries.len());
                for (key, value) in entries {
                    self.add(hash((path, "key")), field, key);
                    self.add(hash((path, "value", key.as_text())), key.as_text().or(field), value);
                }
                Content::Map { length }
            }
            _ => Content::Null,
        };
        self.places.entry(path).or_insert(Position { field, contents: Vec::new() }).contents.push(content);
    }
}

impl Position<'_> {
    /// One may have fewer contents than the other, where some items of a list leave a field out.
    fn agrees_with(&mut self, other: &mut Position) -> bool {
        let mut both = [&mut self.contents, &mut other.contents];
        both.iter_mut().for_each(|contents| contents.sort_unstable());
        both.sort_by_key(|contents| contents.len());
        let mut longer = both[1].iter();
        both[0].iter().all(|content| longer.any(|other| other == content))
    }
}
