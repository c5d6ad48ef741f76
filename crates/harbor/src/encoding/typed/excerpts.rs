//! Stored data, cut down so that one of its parts has its place to itself.
//!
//! The items of a list share their places, so one item can hide what happens to another. An *excerpt* keeps, of each
//! such list round a part, only the item that holds it. All else stays, so that it still reads as the same type.

use super::outline::parts;
use ciborium::Value;
use std::collections::{BTreeMap, BTreeSet};
use std::ptr::from_ref;

pub struct Excerpts<'a> {
    /// What holds each part, and in which item or entry.
    parents: BTreeMap<*const Value, (&'a Value, usize)>,
    /// The lists that may have any length.
    lists: BTreeSet<*const Value>,
}

impl<'a> Excerpts<'a> {
    pub fn new(stored: &'a Value, lists: impl Iterator<Item = &'a Value>) -> Self {
        let mut parents = BTreeMap::new();
        for parent in parts(stored) {
            let mut add = |index, part| _ = parents.insert(from_ref(part), (parent, index));
            match parent {
                Value::Tag(_, tagged) => add(0, &**tagged),
                Value::Array(items) => items.iter().enumerate().for_each(|(index, item)| add(index, item)),
                Value::Map(entries) => entries.iter().enumerate().for_each(|(index, (key, value))| {
                    add(index, key);
                    add(index, value);
                }),
                _ => {}
            }
        }
        Excerpts { parents, lists: lists.map(from_ref).collect() }
    }

    pub fn of(&self, mut part: &'a Value) -> Value {
        let mut excerpt = part.clone();
        while let Some(&(parent, index)) = self.parents.get(&from_ref(part)) {
            let mut copy = |child: &Value| match std::ptr::eq(child, part) {
                true => std::mem::replace(&mut excerpt, Value::Null),
                false => child.clone(),
            };
            let whole = match parent {
                Value::Tag(tag, tagged) => Value::Tag(*tag, Box::new(copy(tagged))),
                Value::Array(_) if self.lists.contains(&from_ref(parent)) => Value::Array(vec![copy(part)]),
                Value::Array(items) => Value::Array(items.iter().map(copy).collect()),
                Value::Map(entries) => {
                    // Only a key of text gives its value a place of its own.
                    let kept = if entries[index].0.is_text() { entries } else { &entries[index..=index] };
                    Value::Map(kept.iter().map(|(key, value)| (copy(key), copy(value))).collect())
                }
                _ => unreachable!("nothing else holds a part"),
            };
            (part, excerpt) = (parent, whole);
        }
        excerpt
    }
}
