//! Whether a value would store the very data that it was read from, but for the order of its sets and maps.

use super::fingerprint::fingerprint;
use super::outline::{Form, Forms};
use super::to_cbor;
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
    let (old, new) = without_twins(old, new);
    let mut unpaired = BTreeMap::<_, Vec<&T>>::new();
    // Backwards, so that those still in order are each found at once.
    new.iter().rev().for_each(|new| unpaired.entry(unordered(new)).or_default().push(new));
    old.len() == new.len()
        && old.iter().all(|old| {
            let alike = unpaired.entry(unordered(old)).or_default();
            alike.iter().rposition(|new| is_same(old, new)).map(|partner| alike.remove(partner)).is_some()
        })
}

/// Leaves out each two that are the same as they stand. Many arrays may differ only in the order of their items.
fn without_twins<'a, T: Serialize>(old: &'a [T], new: &'a [T]) -> (Vec<&'a T>, Vec<&'a T>) {
    let mut by_bytes = BTreeMap::<_, Vec<usize>>::new();
    new.iter().enumerate().for_each(|(index, new)| by_bytes.entry(to_cbor(new)).or_default().push(index));
    let mut new = Vec::from_iter(new.iter().map(Some));
    let mut take_twin = |old: &T| new[by_bytes.get_mut(&to_cbor(old))?.pop()?].take();
    let old = old.iter().filter(|old| take_twin(old).is_none()).collect();
    (old, new.into_iter().flatten().collect())
}

fn unordered(value: &impl Serialize) -> Option<u64> {
    fingerprint(value, &Probes::default()).ok()
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::cell::Cell;

    #[test]
    fn arrays_of_the_same_items_are_paired_with_no_search() {
        let old = Vec::from_iter((0..1024).map(|n| std::array::from_fn::<_, 10, _>(|bit| n >> bit & 1)));
        let old = Vec::from_iter(old.iter().map(|bits| Value::serialized(bits).unwrap()));
        let new = Vec::from_iter(old.iter().rev().cloned());
        let comparisons = Cell::new(0);
        assert!(pair_up(&old, &new, |old, new| {
            comparisons.set(comparisons.get() + 1);
            old == new
        }));
        assert!(comparisons.get() <= old.len(), "{} comparisons", comparisons.get());
    }
}
