//! Noticing that two keys or two items have become one, where counting them cannot tell.
//!
//! A key may be gone because it was a field's, and a set that shrank may share its place with a tuple that grew. So we
//! change the stored data, and read it again. Only a map or a set *absorbs* a part: it is no larger for having it twice,
//! and yet it reads it, which a struct does not do with a field that it lacks.

use super::fingerprint::hash;
use super::outline::{Form, Outline, parts};
use super::reordering::is_reordering;
use super::to_cbor;
use ciborium::Value;
use std::cell::{Cell, OnceCell};
use std::collections::{BTreeMap, BTreeSet};

/// Further readings of one value may come to about so many bytes. What is in doubt after that counts as merged.
const MOST_BYTES_READ: usize = 8 << 20;

pub struct Rereading<'a> {
    stored: &'a Value,
    /// Of the value that `stored` was read as.
    outline: &'a Outline,
    read: &'a dyn Fn(&[u8]) -> Option<Outline>,
    /// How many more parts may be tried.
    tries: Cell<usize>,
    is_unchanged: OnceCell<bool>,
}

/// One key, in all the maps at one place.
#[derive(Default)]
struct StoredKey<'a> {
    places: Vec<&'a Value>,
    /// How many of them the value lacks.
    lost: usize,
    /// How many it has, other than as a name.
    kept: usize,
}

#[derive(Clone, Copy)]
enum Edit {
    Repeat,
    /// Repeats it last, with a value that hardly a type can read.
    Spoil,
    Remove,
}

impl<'a> Rereading<'a> {
    pub fn new(
        stored: &'a Value,
        bytes: usize,
        outline: &'a Outline,
        read: &'a dyn Fn(&[u8]) -> Option<Outline>,
    ) -> Self {
        let tries = Cell::new((MOST_BYTES_READ / bytes).max(4));
        Rereading { stored, outline, read, tries, is_unchanged: OnceCell::new() }
    }

    /// Given the keys of all maps at one place: whether these have lost more entries than they have under new keys.
    pub fn merges_keys(&self, stored: &[(&Value, Option<Form>)], again: &[(&Value, Option<Form>)]) -> bool {
        // Bytes may be read as text, and a float as an integer. Then even a name may stand for two keys.
        let is_loose = stored.iter().any(|key| key.0.is_bytes() || key.0.is_float());
        let is_name = |key: &&(&Value, Option<Form>)| key.1 == Some(Form::Name) && !is_loose;
        if !(1..stored.len()).contains(&again.iter().filter(|key| !is_name(key)).count()) {
            return false;
        }
        let mut keys = BTreeMap::<_, StoredKey>::new();
        for (key, _) in stored {
            let found = keys.entry(to_cbor(key)).or_default();
            found.places.push(key);
            found.lost += 1;
        }
        let mut new = 0;
        for key in again.iter().filter(is_name).chain(again.iter().filter(|key| !is_name(key))) {
            let entries = usize::from(!is_name(&key));
            match keys.get_mut(&to_cbor(key.0)).filter(|found| found.lost > 0) {
                Some(found) => (found.lost, found.kept) = (found.lost - 1, found.kept + entries),
                None => new += entries,
            }
        }
        let (mut least, mut most) = (0, keys.values().map(|key| key.lost).sum::<usize>());
        for key in keys.values().filter(|key| key.lost > 0) {
            if most <= new || least > new {
                break;
            }
            let entries = self.lost_entries(key);
            (least, most) = (least + entries, most - (key.lost - entries));
        }
        most > new
    }

    /// How often a map has lost it, and not a struct.
    fn lost_entries(&self, StoredKey { places, lost, kept }: &StoredKey) -> usize {
        if self.may_try(1) && !self.absorbs(places) {
            return 0;
        }
        // The others may lie in a field that one variant has dropped.
        if *kept > 0 && self.may_try(places.len()) {
            let read = places.iter().filter(|place| self.absorbs(&[place])).count();
            return read.saturating_sub(*kept).min(*lost);
        }
        *lost
    }

    /// Given all lists at one place, whose lengths agree: whether a set has shrunk from the length that a tuple grew to.
    pub fn merges_items(&self, stored: &[(&Value, Option<Form>)], again: &[(&Value, Option<Form>)]) -> bool {
        let lengths = |forms: &'static [Form]| {
            let lists = again.iter().filter(move |list| list.1.is_some_and(|form| forms.contains(&form)));
            lists.map(|list| items(list.0).len()).filter(|&length| length > 0)
        };
        let Some(shortest) = lengths(&[Form::Set, Form::Collection]).min() else { return false };
        let longer: BTreeSet<usize> = lengths(&[Form::Tuple]).filter(|&length| length > shortest).collect();
        let lists = stored.iter().map(|list| items(list.0));
        let doubtful: Vec<_> =
            lists.filter(|items| longer.contains(&items.len()) && !are_distinct_numbers(items)).collect();
        if doubtful.is_empty() || self.is_unchanged() {
            return false;
        }
        !self.may_try(doubtful.len())
            || doubtful.into_iter().any(|items| {
                self.absorbs(&[&items[0]]) && items.iter().any(|item| self.is_as_large(&[item], Edit::Remove))
            })
    }

    /// Whether this one map or list has a key or an item that is absorbed, and would not be missed. `None` if it is
    /// neither, or has too many to try.
    pub fn merges_within(&self, part: &Value) -> Option<bool> {
        let members = members(part);
        let is_lost = |member: &&Value| self.is_as_large(&[member], Edit::Remove) && self.absorbs(&[member]);
        (!members.is_empty() && self.may_try(members.len())).then(|| members.iter().any(is_lost))
    }

    /// Whether the value would store the same again, in some order.
    pub fn is_unchanged(&self) -> bool {
        *self.is_unchanged.get_or_init(|| is_reordering(self.stored, self.outline))
    }

    fn may_try(&self, parts: usize) -> bool {
        self.tries.get().checked_sub(parts).map(|left| self.tries.set(left)).is_some()
    }

    /// `parts` are keys or items within the stored data.
    fn absorbs(&self, parts: &[&Value]) -> bool {
        self.is_as_large(parts, Edit::Repeat) && !self.is_as_large(parts, Edit::Spoil)
    }

    /// Sizes are compared, and not values, since a field's default may differ from one reading to the next.
    fn is_as_large(&self, chosen: &[&Value], edit: Edit) -> bool {
        let size = |outline: &Outline| {
            (parts(&outline.tree).len(), outline.forms.iter().map(hash).fold(0, u64::wrapping_add))
        };
        let chosen = chosen.iter().map(|part| std::ptr::from_ref(*part)).collect();
        let read = to_cbor(&edited(self.stored, &chosen, edit)).ok().and_then(|cbor| (self.read)(&cbor));
        read.is_some_and(|outline| size(&outline) == size(self.outline))
    }
}

/// The keys of a map, or the items of a list.
pub fn members(part: &Value) -> Vec<&Value> {
    part.as_map().into_iter().flatten().map(|(key, _)| key).chain(items(part)).collect()
}

fn items(list: &Value) -> &[Value] {
    list.as_array().map_or(&[], Vec::as_slice)
}

/// Even as an `f32`, so that no set would drop one.
fn are_distinct_numbers(items: &[Value]) -> bool {
    let number = |item: &Value| item.as_float().or(item.as_integer().map(|whole| i128::from(whole) as f64));
    let numbers = items.iter().filter_map(number).filter(|number| !number.is_nan());
    // Adding 0 makes -0 the same.
    numbers.map(|number| (number as f32 + 0.0).to_bits()).collect::<BTreeSet<_>>().len() == items.len()
}

fn edited(value: &Value, chosen: &BTreeSet<*const Value>, edit: Edit) -> Value {
    let copy = |value| edited(value, chosen, edit);
    let is_chosen = |part: &Value| chosen.contains(&std::ptr::from_ref(part));
    let spoiled = || Value::Map(vec![(Value::Null, Value::Null)]);
    match value {
        Value::Tag(tag, tagged) => Value::Tag(*tag, Box::new(copy(tagged))),
        Value::Array(items) => {
            Value::Array(edit.apply(items.iter().map(|item| (is_chosen(item), copy(item))), |_| spoiled()))
        }
        Value::Map(entries) => {
            let entries = entries.iter().map(|(key, value)| (is_chosen(key), (copy(key), copy(value))));
            Value::Map(edit.apply(entries, |(key, _)| (key, spoiled())))
        }
        _ => value.clone(),
    }
}

impl Edit {
    /// To those parts that come with `true`.
    fn apply<T: Clone>(self, parts: impl Iterator<Item = (bool, T)>, spoil: impl Fn(T) -> T) -> Vec<T> {
        let (mut all, mut last) = (Vec::new(), Vec::new());
        for (is_chosen, part) in parts {
            match self {
                _ if !is_chosen => {}
                Edit::Repeat => all.push(part.clone()),
                Edit::Spoil => last.push(spoil(part.clone())),
                Edit::Remove => continue,
            }
            all.push(part);
        }
        all.extend(last);
        all
    }
}
