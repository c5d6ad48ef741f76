//! Whether a value would store the very data that it was read from, but for the order of its sets and maps.

use super::fingerprint::fingerprint;
use super::outline::{Form, Forms};
use super::variants::Probes;
use ciborium::Value;
use serde::Serialize;
use std::collections::BTreeMap;

pub fn is_reordering(stored: &Value, again: &Value, forms: &Forms) -> bool {
    let is_same = |stored: &Value, again: &Value| is_reordering(stored, again, forms);
    match (stored, again) {
        (Value::Array(old), Value::Array(new)) if forms.of_list(again) == Form::Tuple => {
            old.len() == new.len() && old.iter().zip(new).all(|(old, new)| is_same(old, new))
        }
        (Value::Array(old), Value::Array(new)) => pair_up(old, new, is_same),
        (Value::Map(old), Value::Map(new)) => {
            pair_up(old, new, |old, new| is_same(&old.0, &new.0) && is_same(&old.1, &new.1))
        }
        (Value::Tag(old_tag, old), Value::Tag(new_tag, new)) => old_tag == new_tag && is_same(old, new),
        _ => unordered(stored) == unordered(again),
    }
}

/// Whether each has a partner of its own.
fn pair_up<T: Serialize>(old: &[T], new: &[T], is_same: impl Fn(&T, &T) -> bool) -> bool {
    let mut unpaired = BTreeMap::<_, Vec<&T>>::new();
    // Backwards, so that those still in order are each found at once.
    new.iter().rev().for_each(|new| unpaired.entry(unordered(new)).or_default().push(new));
    old.len() == new.len()
        && old.iter().all(|old| {
            let alike = unpaired.entry(unordered(old)).or_default();
            alike.iter().rposition(|new| is_same(old, new)).map(|partner| alike.remove(partner)).is_some()
        })
}

fn unordered(value: &impl Serialize) -> Option<u64> {
    fingerprint(value, &Probes::default()).ok()
}
