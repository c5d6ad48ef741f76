//! Finding each stored item of a set again in the value, which has another order and may have other fields.
//!
//! An item is known by its *marks*: the numbers, strings and keys within it. Only those marks count that the items
//! have as often before as after, which leaves out what a default has added or the type has dropped.

use super::fingerprint::hash;
use ciborium::Value;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// What must be the same in two parts, apart from what lies within them.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Content {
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
    pub fn of(part: &Value) -> Content {
        match *part {
            Value::Bool(bool) => Content::Bool(bool),
            Value::Integer(integer) => Content::Integer(integer.into()),
            Value::Float(float) if float.fract() == 0.0 && float.abs() < 1e38 => {
                Content::Integer(float as i128)
            }
            Value::Float(float) => {
                Content::Float { bits: if float.is_nan() { f64::NAN } else { float }.to_bits() }
            }
            Value::Text(_) | Value::Bytes(_) => Content::String,
            Value::Array(ref items) => Content::List { length: items.len() },
            Value::Map(_) => Content::Map,
            Value::Tag(tag, _) => Content::Tag(tag),
            _ => Content::Null,
        }
    }

    /// What a number would become as an `f64` or an `f32`, where that is not itself.
    pub fn roundings(self) -> impl Iterator<Item = Content> {
        let floats = match self {
            Content::Integer(integer) => Some([integer as f64, (integer as f32).into()]),
            Content::Float { bits } => Some([f64::from_bits(bits), (f64::from_bits(bits) as f32).into()]),
            _ => None,
        };
        floats.into_iter().flatten().map(|float| Content::of(&float.into())).filter(move |new| *new != self)
    }

    /// Whether it is a number that some type of number cannot hold.
    pub fn may_not_fit(self) -> bool {
        matches!(self, Content::Integer(..0 | 128..)) || self.roundings().next().is_some()
    }

    /// Whether this integer would become `new` in a `Saturating` one that is too small for it.
    pub fn saturates_to(self, new: Content) -> bool {
        let (Content::Integer(old), Content::Integer(new)) = (self, new) else { return false };
        let ranges = |bits: u32| [(0, (1 << bits) - 1), (-1 << (bits - 1), (1 << (bits - 1)) - 1)];
        old != new
            && [8, 16, 32, 64].into_iter().flat_map(ranges).any(|(min, max)| old.clamp(min, max) == new)
    }
}

/// A hash of a part, apart from what lies within it.
pub fn surface(part: &Value) -> u64 {
    hash((Content::of(part), part.as_text().map(str::as_bytes).or(part.as_bytes().map(Vec::as_slice))))
}

/// A hash of a part and all within it, in order.
pub fn identity(part: &Value) -> u64 {
    match part {
        Value::Array(_) | Value::Map(_) | Value::Tag(..) => hash(super::to_cbor(part)),
        _ => surface(part),
    }
}

/// The [`identity`] of each item, once.
pub fn distinct(items: &[Value]) -> BTreeSet<u64> {
    items.iter().map(identity).collect()
}

/// Its content, if it is of the sort that is often not written.
pub fn blank(value: &Value) -> Option<Content> {
    let content = Content::of(value);
    let is_empty = value.as_text() == Some("") || value.as_map().is_some_and(Vec::is_empty);
    let blanks = [Content::Null, Content::Bool(false), Content::Integer(0), Content::List { length: 0 }];
    (is_empty || blanks.contains(&content)).then_some(content)
}

/// Stored items, and as many of the value's. Likely partners have the same index.
type Alike<T> = (Vec<T>, Vec<T>);

/// Groups the items by their fields' strings, since those tell one variant from another.
/// If the groups do not tally, a string has misled it, and all are one group.
pub fn line_up<'a, const N: usize>(
    stored: Vec<[&'a Value; N]>,
    again: Vec<[&'a Value; N]>,
) -> Vec<Alike<[&'a Value; N]>> {
    let marked = |item: [&'a Value; N]| {
        let mut marks = Marks::default();
        item.iter().enumerate().for_each(|(index, part)| marks.add(part, [None; 2], 0, hash(index)));
        (marks, item)
    };
    let both = [stored, again].map(|items| Vec::from_iter(items.into_iter().map(marked)));
    let mut surplus = BTreeMap::<u64, isize>::new();
    for (items, sign) in both.iter().zip([1, -1]) {
        for mark in items
            .iter()
            .flat_map(|(marks, _)| [&marks.strings, &marks.named, &marks.bare, &marks.placed])
            .flatten()
        {
            *surplus.entry(*mark).or_default() += sign;
        }
    }
    let sum =
        |marks: &[u64]| marks.iter().copied().filter(|mark| surplus[mark] == 0).fold(0, u64::wrapping_add);
    let mut groups = BTreeMap::<u64, [Vec<_>; 2]>::new();
    let mut all = [Vec::new(), Vec::new()];
    for (side, mut items) in both.into_iter().enumerate() {
        items.sort_by_cached_key(|(marks, _)| (sum(&marks.named), sum(&marks.bare), sum(&marks.placed)));
        for (marks, item) in items {
            groups.entry(sum(&marks.strings)).or_default()[side].push(item);
            all[side].push(item);
        }
    }
    match groups.values().all(|[stored, again]| stored.len() == again.len()) {
        true => groups.into_values().map(Alike::from).collect(),
        false => vec![all.into()],
    }
}

/// Gives each of so many items a partner of its own, and returns what `fit` said of those pairs. It tries equal indexes
/// first. If all that fit an item are taken, it looks for a chain of items that can each move to another.
pub fn pair_all<T>(count: usize, mut fit: impl FnMut(usize, usize) -> Option<T>) -> Option<Vec<T>> {
    let (mut free, mut taken) = (Vec::from_iter(0..count), BTreeMap::<usize, (usize, T)>::new());
    for first in (0..count).rev() {
        // For each item that is asked to move: its partner, the item that wants that, and their fit.
        let mut asked = BTreeMap::new();
        let mut queue = VecDeque::from([first]);
        let mut step = loop {
            let item = queue.pop_front()?;
            if let Some((at, found)) = (0..free.len()).rev().find_map(|at| Some((at, fit(item, free[at])?))) {
                break Some((free.remove(at), item, found));
            }
            for (&partner, &(holder, _)) in &taken {
                if !asked.contains_key(&holder)
                    && let Some(found) = fit(item, partner)
                {
                    asked.insert(holder, (partner, item, found));
                    queue.push_back(holder);
                }
            }
        };
        while let Some((partner, item, found)) = step {
            taken.insert(partner, (item, found));
            step = asked.remove(&item);
        }
    }
    Some(taken.into_values().map(|(_, found)| found).collect())
}

/// The most telling kind first.
#[derive(Default)]
struct Marks {
    /// Each with its whole path.
    strings: Vec<u64>,
    /// All else, likewise, and the names themselves. Then each of these, and each string, with only the last name.
    named: Vec<u64>,
    /// Without the name, which an `alias` may change.
    bare: Vec<u64>,
    /// With the position, which a set within the item may change.
    placed: Vec<u64>,
}

impl Marks {
    /// `names` are the last two on the way to the part, `path` is a hash of them all, and `position` one of the indexes.
    fn add(&mut self, part: &Value, names: [Option<&str>; 2], path: u64, position: u64) {
        let [outer, field] = names;
        match part {
            Value::Tag(_, tagged) => self.add(tagged, names, path, position),
            Value::Array(items) => items
                .iter()
                .enumerate()
                .for_each(|(index, item)| self.add(item, names, path, hash((position, index)))),
            Value::Map(entries) => entries.iter().for_each(|(key, value)| {
                if let Some(name) = key.as_text() {
                    let path = hash((path, name));
                    self.named.extend([hash(("key", name)), path]);
                    self.add(value, [field, Some(name)], path, position);
                } else {
                    self.add(key, names, path, position);
                    self.add(value, names, path, position);
                }
            }),
            _ => {
                let leaf = surface(part);
                self.named.push(hash((leaf, field)));
                let kind =
                    if Content::of(part) == Content::String { &mut self.strings } else { &mut self.named };
                kind.push(hash((leaf, path)));
                self.bare.extend([leaf, hash((leaf, "within", outer))]);
                self.placed.extend([hash((leaf, position)), hash((leaf, position, field))]);
            }
        }
    }
}
