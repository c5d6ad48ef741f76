//! Learning what became of a stored key that the value lacks, by changing the stored data and reading it again.
//!
//! A struct refuses a field that it has twice, under whichever names. Only a map *absorbs* a key: it is no larger for
//! having it twice, and yet it reads it, which a struct does not do with a field that it lacks.
//! Each key is tried in all its maps at once, so that the readings depend on the type, and not on the value's size.

use super::fingerprint::hash;
use super::outline::{Outline, parts};
use super::to_cbor;
use ciborium::Value;
use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::ptr::from_ref;

/// A value is read again so many times at most, or more if that comes to no more than so many bytes.
const MOST_READINGS: usize = 256;
const MOST_BYTES_READ: usize = 8 << 20;

pub type MapEntry = (Value, Value);

/// The entries of one map that have no partner with the same key.
pub struct Leftovers<'a> {
    /// As it was stored.
    pub map: &'a Value,
    /// By aliases that are known.
    pub renamed: Vec<(&'a MapEntry, &'a MapEntry)>,
    pub lost: Vec<&'a MapEntry>,
    pub new_names: Vec<&'a MapEntry>,
    pub new_keys: Vec<&'a MapEntry>,
    /// Whether the value has a key there that is no name.
    pub may_merge: bool,
}

pub struct Rereading<'a> {
    stored: &'a Value,
    /// Of the value that `stored` was read as.
    outline: &'a Outline,
    read: fn(&[u8]) -> Option<Outline>,
    readings_left: Cell<usize>,
}

/// To one stored map.
#[derive(Default)]
struct Edit<'a> {
    remove: Vec<*const MapEntry>,
    append: Vec<(&'a Value, &'a Value)>,
}

/// An entry, and the index of its map among the doubts.
type Occurrence<'a> = (usize, &'a MapEntry);

/// The errors of its methods are a key that stays in doubt.
impl<'a> Rereading<'a> {
    pub fn new(
        stored: &'a Value,
        bytes: usize,
        outline: &'a Outline,
        read: fn(&[u8]) -> Option<Outline>,
    ) -> Self {
        Rereading {
            stored,
            outline,
            read,
            readings_left: Cell::new(MOST_READINGS.max(MOST_BYTES_READ / bytes)),
        }
    }

    /// Each lost key that was read under a new name, and that name.
    pub fn aliases<'b>(&self, doubts: &[Leftovers<'b>]) -> Result<Vec<(&'b Value, &'b Value)>, &'b Value> {
        // Renames an old entry, or else adds the new one.
        let put = |index: usize, old: Option<&'b MapEntry>, new: &'b MapEntry| {
            (doubts[index].map, old, (&new.0, &old.unwrap_or(new).1))
        };
        let are_defaults =
            |news: &[Occurrence<'b>]| self.reads_with(news.iter().map(|&(at, new)| put(at, None, new)));
        let names = by_key(doubts.iter().enumerate().flat_map(|(at, doubt)| places(at, &doubt.new_names)));
        // The same name may be an alias in one struct, and not in another.
        let known = doubts
            .iter()
            .enumerate()
            .flat_map(|(at, doubt)| doubt.renamed.iter().map(move |&(old, new)| put(at, Some(old), new)));
        if self.reads_with(known.chain(names.concat().into_iter().map(|(at, new)| put(at, None, new))))? {
            return Ok(Vec::new());
        }
        let mut aliases = Vec::<(&Value, &Value)>::new();
        for news in &names {
            if names.len() > 1 && are_defaults(news)? {
                continue;
            }
            let new_at = BTreeMap::from_iter(news.iter().copied());
            let mut candidates = by_key(new_at.keys().flat_map(|&at| places(at, &doubts[at].lost)));
            // One that already holds the same is the likeliest, unless it is another name's alias.
            candidates.sort_by_cached_key(|olds| {
                let is_taken = aliases.iter().any(|(old, _)| **old == olds[0].1.0);
                (olds.iter().any(|(at, old)| old.1 != new_at[at].1), is_taken)
            });
            for olds in candidates {
                let news = Vec::from_iter(olds.iter().map(|(at, _)| (*at, new_at[at])));
                let renamings = olds.iter().map(|&(at, old)| put(at, Some(old), new_at[&at]));
                if self.reads_with(renamings)? && !are_defaults(&news)? {
                    aliases.push((&olds[0].1.0, &news[0].1.0));
                    break;
                }
            }
        }
        if aliases.is_empty() { Err(&doubts[0].lost[0].0) } else { Ok(aliases) }
    }

    /// Those lost entries that a map has read.
    pub fn absorbed<'b>(&self, doubts: &[Leftovers<'b>]) -> Result<BTreeSet<*const MapEntry>, &'b Value> {
        // Hardly a type can read this.
        let spoiled = Value::Map(vec![(Value::Null, Value::Null)]);
        let of_maps = doubts.iter().enumerate().filter(|(_, doubt)| doubt.may_merge);
        let mut absorbed = BTreeSet::new();
        for places in by_key(of_maps.flat_map(|(index, doubt)| places(index, &doubt.lost))) {
            let reads_twice = |is_spoiled: bool| {
                let repeats = places.iter().map(|&(index, (key, value))| {
                    (doubts[index].map, None, (key, if is_spoiled { &spoiled } else { value }))
                });
                self.reads_with(repeats).map_err(|_| &places[0].1.0)
            };
            if !reads_twice(true)? && reads_twice(false)? {
                absorbed.extend(places.iter().map(|(_, entry)| from_ref(*entry)));
            }
        }
        Ok(absorbed)
    }

    /// Whether the type makes as much of the data if each of these maps gains an entry, and perhaps loses one.
    /// Sizes are compared, and not values, since a field's default may differ from one reading to the next.
    fn reads_with<'b>(
        &self,
        changes: impl Iterator<Item = (&'b Value, Option<&'b MapEntry>, (&'b Value, &'b Value))>,
    ) -> Result<bool, &'b Value> {
        let mut edits = BTreeMap::<_, Edit>::new();
        for (map, remove, (key, value)) in changes {
            if self.readings_left.get() == 0 {
                return Err(key);
            }
            let edit = edits.entry(from_ref(map)).or_default();
            edit.remove.extend(remove.map(from_ref));
            edit.append.push((key, value));
        }
        if edits.is_empty() {
            return Ok(true);
        }
        self.readings_left.set(self.readings_left.get() - 1);
        let size = |outline: &Outline| {
            (parts(&outline.tree).len(), outline.forms.iter().map(hash).fold(0, u64::wrapping_add))
        };
        let read = to_cbor(&edited(self.stored, &edits)).ok().and_then(|cbor| (self.read)(&cbor));
        Ok(read.is_some_and(|outline| size(&outline) == size(self.outline)))
    }
}

fn places<'a>(index: usize, entries: &[&'a MapEntry]) -> impl Iterator<Item = Occurrence<'a>> {
    entries.iter().map(move |entry| (index, *entry))
}

fn by_key<'a>(places: impl Iterator<Item = Occurrence<'a>>) -> Vec<Vec<Occurrence<'a>>> {
    let mut keys = BTreeMap::<_, Vec<_>>::new();
    places.for_each(|place| keys.entry(to_cbor(&place.1.0)).or_default().push(place));
    keys.into_values().collect()
}

fn edited(value: &Value, edits: &BTreeMap<*const Value, Edit>) -> Value {
    let copy = |value| edited(value, edits);
    match value {
        Value::Tag(tag, tagged) => Value::Tag(*tag, Box::new(copy(tagged))),
        Value::Array(items) => Value::Array(items.iter().map(copy).collect()),
        Value::Map(entries) => {
            let none = Edit::default();
            let Edit { remove, append } = edits.get(&from_ref(value)).unwrap_or(&none);
            let kept = entries.iter().filter(|entry| !remove.contains(&from_ref(*entry)));
            let appended = append.iter().map(|&(key, value)| (key.clone(), value.clone()));
            Value::Map(kept.map(|(key, value)| (copy(key), copy(value))).chain(appended).collect())
        }
        _ => value.clone(),
    }
}
