//! Noticing that a value was changed to fit the type that read it.
//!
//! Serde rounds a number to fit an `f32`, and fills a struct from a list by position. Within a tagged, untagged or
//! flattened type it does so where no format can stop it. So we compare what was stored with what the value that
//! was read would store. Fields may come and go, but **a place that both have must hold the same in both**.
//!
//! A *place* is a path of field names, and of positions in tuples. All the items of any other list share one, because
//! a set may reorder them. What that leaves in doubt is for [`merging`](super::merging) and [`excerpts`](super::excerpts).

use super::excerpts::Excerpts;
use super::fingerprint::hash;
use super::merging::{Rereading, members};
use super::outline::{Form, Outline};
use super::{Checked, from_cbor, to_cbor};
use ciborium::Value;
use serde::Serialize;
use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};

/// If all doubts can be settled within the whole value by reading about so much, they are. That is exact.
const CHEAP_BYTES: usize = 1 << 20;
/// The readings of all excerpts may come to about so many bytes.
const MOST_EXCERPT_BYTES: usize = 32 << 20;

/// `read` reads other data as the value's type.
pub fn check(cbor: &[u8], value: &impl Serialize, read: fn(&[u8]) -> Option<Outline>) -> Checked<()> {
    if cbor == to_cbor(value)? {
        return Ok(());
    }
    let (stored, outline) = (from_cbor(cbor)?, Outline::of(value)?);
    let rereading = Rereading::new(&stored, cbor.len(), &outline, &read);
    let mut again = Positions::of_value(&outline, BTreeSet::new());
    let mut before = again.alike(&stored);
    let new_places = again.places.iter().filter(|(path, _)| !before.places.contains_key(path));
    let new: BTreeSet<Content> = new_places.flat_map(|(_, place)| place.contents.iter().copied()).collect();
    let mut doubts = Vec::new();
    for (&path, place) in &mut before.places {
        let changed = match again.places.get_mut(&path) {
            Some(other) => {
                doubts.extend(place.doubtful_parts(other).map(|part| (path, part)));
                place.is_changed(other, &rereading)
            }
            // The field was dropped, or is now read under another name.
            None => place
                .contents
                .iter()
                .flat_map(|content| content.roundings())
                .any(|found| new.contains(&found)),
        };
        if changed {
            return Err(place.complaint());
        }
    }
    if doubts.is_empty() || rereading.is_unchanged() {
        return Ok(());
    }
    let has_no_tuple = |place: &Position| place.lists.iter().all(|list| list.1 != Some(Form::Tuple));
    let loose = before.places.iter().filter(|(path, _)| again.places.get(path).is_some_and(has_no_tuple));
    let excerpts = Excerpts::new(&stored, loose.flat_map(|(_, place)| &place.lists).map(|list| list.0));
    let is_cheap =
        doubts.iter().map(|(_, part)| members(part).len()).sum::<usize>() * cbor.len() <= CHEAP_BYTES;
    let bytes_read = Cell::new(0);
    let read_excerpt = |cbor: &[u8]| {
        bytes_read.set(bytes_read.get() + cbor.len());
        read(cbor)
    };
    for (path, part) in doubts {
        let in_whole = || rereading.merges_within(part);
        let in_excerpt = || {
            let mut each = excerpts.of(part).take_while(|_| bytes_read.get() < MOST_EXCERPT_BYTES);
            each.find_map(|excerpt| is_changed_at(path, &excerpt, &again.loose, &read_excerpt))
        };
        let is_changed =
            if is_cheap { in_whole().or_else(in_excerpt) } else { in_excerpt().or_else(in_whole) };
        // What stays in doubt counts as changed.
        if is_changed != Some(false) {
            return Err(before.places[&path].complaint());
        }
    }
    Ok(())
}

/// `None` if the type cannot read the excerpt.
fn is_changed_at(
    path: u64,
    excerpt: &Value,
    loose: &BTreeSet<u64>,
    read: &dyn Fn(&[u8]) -> Option<Outline>,
) -> Option<bool> {
    let cbor = to_cbor(excerpt).ok()?;
    let outline = read(&cbor)?;
    let mut again = Positions::of_value(&outline, loose.clone());
    let mut before = again.alike(excerpt);
    let places = before.places.get_mut(&path).zip(again.places.get_mut(&path));
    let rereading = Rereading::new(excerpt, cbor.len(), &outline, read);
    Some(places.is_some_and(|(place, other)| place.is_changed(other, &rereading)))
}

#[derive(Default)]
struct Positions<'a> {
    /// By the hash of the path.
    places: BTreeMap<u64, Position<'a>>,
    /// The paths at which the value has a list that is no tuple.
    loose: BTreeSet<u64>,
    /// Of the lists and keys that are yet to be added. Stored data has none.
    forms: Option<std::slice::Iter<'a, Form>>,
}

#[derive(Default)]
struct Position<'a> {
    /// The last name on its path.
    field: Option<&'a str>,
    parts: Vec<&'a Value>,
    /// Of each of those, until they are sorted.
    contents: Vec<Content>,
    lists: Vec<(&'a Value, Option<Form>)>,
    /// Of all the maps here.
    keys: Vec<(&'a Value, Option<Form>)>,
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
    Map,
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
    fn of_value(Outline { tree, forms }: &'a Outline, mut loose: BTreeSet<u64>) -> Positions<'a> {
        loop {
            let known = loose.len();
            let mut positions = Positions { loose, forms: Some(forms.iter()), ..Positions::default() };
            positions.add(0, None, tree);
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

    fn next_form(&mut self) -> Option<Form> {
        self.forms.as_mut()?.next().copied()
    }

    fn place(&mut self, path: u64, field: Option<&'a str>) -> &mut Position<'a> {
        self.places.entry(path).or_insert_with(|| Position { field, ..Position::default() })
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
                let form = self.next_form();
                if form.is_some_and(|form| form != Form::Tuple) {
                    self.loose.insert(path);
                }
                self.place(path, field).lists.push((value, form));
                let is_rigid = !self.loose.contains(&path);
                for (position, item) in items.iter().enumerate() {
                    self.add(hash((path, "item", is_rigid.then_some(position))), field, item);
                }
                Content::List { length: items.len() }
            }
            Value::Map(entries) => {
                for (key, value) in entries {
                    let form = self.next_form();
                    self.place(path, field).keys.push((key, form));
                    self.add(hash((path, "key")), field, key);
                    self.add(hash((path, "value", key.as_text())), key.as_text().or(field), value);
                }
                Content::Map
            }
            _ => Content::Null,
        };
        let place = self.place(path, field);
        place.parts.push(value);
        place.contents.push(content);
    }
}

impl<'a> Position<'a> {
    fn is_changed(&mut self, again: &mut Position, rereading: &Rereading) -> bool {
        !self.agrees_with(again)
            || rereading.merges_keys(&self.keys, &again.keys)
            || rereading.merges_items(&self.lists, &again.lists)
    }

    fn complaint(&self) -> String {
        let what = self.field.map_or("it".to_owned(), |field| format!("`{field}`"));
        format!("{what} would be changed to fit the type")
    }

    /// Those whose change another item could hide: by a default, by a field that it drops, or by one of the same name.
    fn doubtful_parts(&self, again: &Position) -> impl Iterator<Item = &'a Value> {
        let is_unpaired = self.parts.len() != again.parts.len();
        let keys =
            |place: &Position| place.keys.iter().map(|key| hash(to_cbor(key.0))).fold(0, u64::wrapping_add);
        let may_merge_keys = again.keys.iter().any(|key| key.1 == Some(Form::Key))
            && (is_unpaired || self.parts.len() > 1 && keys(self) != keys(again));
        // As many items may have gained the field as have dropped it.
        let items = |place: &Position| {
            let of_list = |list| {
                hash(members(list).into_iter().map(|item| hash(to_cbor(item))).fold(0, u64::wrapping_add))
            };
            place.lists.iter().map(|list| of_list(list.0)).fold(0, u64::wrapping_add)
        };
        let may_merge_items =
            again.lists.iter().any(|list| matches!(list.1, Some(Form::Set | Form::Collection)))
                && (is_unpaired || self.parts.len() > 1 && items(self) != items(again));
        let floats = again.parts.iter().filter_map(|part| part.as_float()).map(Content::number);
        let numbers = BTreeSet::from_iter(floats.take_while(|_| is_unpaired || self.parts.len() > 1));
        let is_doubtful = move |(part, content): &(&&Value, &Content)| match part {
            Value::Map(entries) => may_merge_keys && entries.len() > 1,
            Value::Array(items) => may_merge_items && items.len() > 1,
            _ => content.roundings().any(|rounded| numbers.contains(&rounded)),
        };
        self.parts.iter().zip(&self.contents).filter(is_doubtful).map(|(part, _)| *part)
    }

    /// One may have fewer contents than the other, where some items of a list leave a field out.
    fn agrees_with(&mut self, other: &mut Position) -> bool {
        let mut both = [&mut self.contents, &mut other.contents];
        both.iter_mut().for_each(|contents| contents.sort_unstable());
        both.sort_by_key(|contents| contents.len());
        let mut longer = both[1].iter();
        both[0].iter().all(|content| longer.any(|other| other == content))
    }
}
