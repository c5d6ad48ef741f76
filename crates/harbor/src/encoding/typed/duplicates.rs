//! Noticing that a set has dropped a duplicate in an entry that has no partner, and so is compared with nothing.
//!
//! Outside serde's buffer, the reader sees the set. Within it, only a list that turns up in the value can tell.

use super::outline::parts;
use super::pairing::{distinct, identity};
use super::rereading::{Edit, Edits, MapEntry, Rereading, Spent, Supplies};
use ciborium::Value;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::ptr::from_ref;

/// The key of a `lost` entry in which one of the reader's [`sets`](super::reader::Notes::sets) took an item twice.
pub fn dropped_by_a_set<'a>(cbor: &[u8], sets: &[Range<usize>], lost: &[&'a MapEntry]) -> Option<&'a Value> {
    let suspects = Vec::from_iter(lost.iter().filter(|entry| !sets.is_empty() && has_duplicates(&entry.1)));
    if suspects.is_empty() {
        return None;
    }
    let sets = BTreeSet::from_iter(sets.iter().map(|place| {
        let mut bytes = cbor.get(place.clone()).unwrap_or_default();
        identity(&Value::Array(std::iter::from_fn(|| ciborium::from_reader(&mut bytes).ok()).collect()))
    }));
    let is_set = |list: &Value| sets.contains(&identity(list));
    suspects.into_iter().find(|entry| lists_with_duplicates(&entry.1).any(is_set)).map(|entry| &entry.0)
}

/// The key of a `converted` entry with a list that turns up without its duplicates, and makes the same value with more.
/// Each comes with the class of its map.
///
/// A sound upgrade may panic at a list that is longer or empty. So it finds nothing where a panic cannot be caught.
pub fn dropped_by_an_upgrade<'a>(
    stored: &Value,
    converted: impl Iterator<Item = (u64, &'a MapEntry)>,
    rereading: &mut Rereading,
) -> Result<Option<&'a Value>, Spent> {
    let converted = Vec::from_iter(converted.filter(|(_, entry)| has_duplicates(&entry.1)));
    if converted.is_empty() || !cfg!(panic = "unwind") {
        return Ok(None);
    }
    let written = count_lists_without_duplicates(&rereading.outline.tree);
    let turns_up = |list: &Value| items_of(list).is_some_and(|items| written.contains_key(&items));
    let mut fields = BTreeMap::<_, (Vec<_>, Vec<_>)>::new();
    for (class, entry) in converted {
        let own = Vec::from_iter(lists_with_duplicates(&entry.1).filter(|list| turns_up(list)));
        if !own.is_empty() {
            let (entries, lists) = fields.entry((class, identity(&entry.0))).or_default();
            entries.push(entry);
            lists.extend(own);
        }
    }
    for (entries, lists) in fields.into_values() {
        let places = BTreeSet::from_iter(lists.iter().copied().map(from_ref));
        let mut read_with = |change: fn(&[Value]) -> Vec<Value>| {
            let values = Vec::from_iter(entries.iter().map(|entry| changed(&entry.1, &places, change)));
            let edits =
                entries.iter().zip(&values).map(|(&entry, new)| (from_ref(entry), Edit::Replace(new)));
            let outline = rereading.read(stored, &Edits::from_iter(edits), &Supplies::new())?;
            Ok(outline.map(|outline| (rereading.are_same(&outline, rereading.outline), outline)))
        };
        let Some((true, _)) = read_with(|items| [&items[..1], items, &items[items.len() - 1..]].concat())?
        else {
            continue;
        };
        // A list that is like it by chance is still there once this one is empty.
        let Some((_, emptied)) = read_with(|_| Vec::new())? else { continue };
        let left = count_lists_without_duplicates(&emptied.tree);
        if lists.into_iter().filter_map(items_of).any(|items| left.get(&items) < written.get(&items)) {
            return Ok(Some(&entries[0].0));
        }
    }
    Ok(None)
}

fn items_of(list: &Value) -> Option<BTreeSet<u64>> {
    list.as_array().map(|items| distinct(items))
}

fn lists_with_duplicates(tree: &Value) -> impl Iterator<Item = &Value> {
    let repeats = |items: &Vec<Value>| distinct(items).len() < items.len();
    parts(tree).into_iter().filter(move |part| part.as_array().is_some_and(repeats))
}

fn has_duplicates(tree: &Value) -> bool {
    lists_with_duplicates(tree).next().is_some()
}

/// By their items.
fn count_lists_without_duplicates(tree: &Value) -> BTreeMap<BTreeSet<u64>, usize> {
    let mut counts = BTreeMap::new();
    for list in parts(tree).into_iter().filter_map(Value::as_array) {
        let items = distinct(list);
        if items.len() == list.len() {
            *counts.entry(items).or_default() += 1;
        }
    }
    counts
}

/// A copy, in which the lists at these `places` have other items.
fn changed(part: &Value, places: &BTreeSet<*const Value>, change: fn(&[Value]) -> Vec<Value>) -> Value {
    let copy = |part| changed(part, places, change);
    match part {
        Value::Array(items) if places.contains(&from_ref(part)) => Value::Array(change(items)),
        Value::Array(items) => Value::Array(items.iter().map(copy).collect()),
        Value::Map(entries) => {
            Value::Map(entries.iter().map(|(key, value)| (key.clone(), copy(value))).collect())
        }
        _ => part.clone(),
    }
}
