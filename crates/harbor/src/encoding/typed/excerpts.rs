//! Stored data, cut down so that one of its parts has its place to itself.
//!
//! The items of a list share their places, so one item can hide what happens to another. An *excerpt* keeps, of each
//! such list round a part, only the item that holds it. All else is read again with each excerpt, so whatever is long is cut
//! short, unless the type then refuses it.

use super::outline::parts;
use ciborium::Value;
use std::collections::{BTreeMap, BTreeSet};
use std::ptr::from_ref;

/// No tuple or array that serde knows is longer, and hardly a struct.
const LONG: usize = 32;
const LONG_STRING: usize = 256;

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

    /// The short one first.
    pub fn of(&self, part: &'a Value) -> impl Iterator<Item = Value> {
        [true, false].into_iter().map(move |is_short| self.cut(part, is_short))
    }

    fn cut(&self, mut part: &'a Value, is_short: bool) -> Value {
        let mut excerpt = part.clone();
        while let Some(&(parent, index)) = self.parents.get(&from_ref(part)) {
            let mut copy = |child: &Value| match std::ptr::eq(child, part) {
                true => std::mem::replace(&mut excerpt, Value::Null),
                false if is_short => shortened(child),
                false => child.clone(),
            };
            let whole = match parent {
                Value::Tag(tag, tagged) => Value::Tag(*tag, Box::new(copy(tagged))),
                Value::Array(_) if self.lists.contains(&from_ref(parent)) => Value::Array(vec![copy(part)]),
                Value::Array(items) => Value::Array(items.iter().map(copy).collect()),
                Value::Map(entries) => {
                    // Only a key of text gives its value a place of its own.
                    let keeps_all = entries[index].0.is_text() && !(is_short && entries.len() > LONG);
                    let kept = if keeps_all { entries } else { &entries[index..=index] };
                    Value::Map(kept.iter().map(|(key, value)| (copy(key), copy(value))).collect())
                }
                _ => unreachable!("nothing else holds a part"),
            };
            (part, excerpt) = (parent, whole);
        }
        excerpt
    }
}

fn shortened(value: &Value) -> Value {
    let kept = |length| if length > LONG { 1 } else { length };
    match value {
        Value::Tag(tag, tagged) => Value::Tag(*tag, Box::new(shortened(tagged))),
        Value::Array(items) => Value::Array(items.iter().take(kept(items.len())).map(shortened).collect()),
        Value::Map(entries) => {
            let entries = entries.iter().take(kept(entries.len()));
            Value::Map(entries.map(|(key, value)| (key.clone(), shortened(value))).collect())
        }
        Value::Text(text) => Value::Text(text.chars().take(LONG_STRING).collect()),
        Value::Bytes(bytes) => Value::Bytes(bytes.iter().copied().take(LONG_STRING).collect()),
        _ => value.clone(),
    }
}
