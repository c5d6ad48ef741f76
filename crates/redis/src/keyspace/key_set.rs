//! The keys that a transaction declares.

use harbor::Mode;
use harbor::collections::raw::PartId;
use std::collections::BTreeMap;

/// Each key once, in the strongest mode in which it was added.
#[derive(Clone, Debug, Default)]
pub struct KeySet {
    keys: BTreeMap<Vec<u8>, Mode>,
    /// What their collections are likely to need. One may be here more than once.
    pub parts: Vec<(PartId, Mode)>,
}

/// One of the objects that a transaction declares.
pub enum Declared<'a> {
    Key(&'a [u8]),
    Part(PartId),
}

impl<'a> FromIterator<(&'a [u8], Mode)> for KeySet {
    fn from_iter<I: IntoIterator<Item = (&'a [u8], Mode)>>(keys: I) -> KeySet {
        let mut set = KeySet::default();
        keys.into_iter().for_each(|(key, mode)| set.add(key, mode));
        set
    }
}

impl KeySet {
    pub fn add(&mut self, key: &[u8], mode: Mode) {
        match self.keys.get_mut(key) {
            Some(old) => *old = mode.max(*old),
            None => drop(self.keys.insert(key.to_vec(), mode)),
        }
    }

    pub fn add_all(&mut self, other: &KeySet) {
        other.keys.iter().for_each(|(key, &mode)| self.add(key, mode));
    }

    pub fn len(&self) -> usize {
        self.keys.len()
    }

    /// The memory that it takes, roughly.
    pub fn weight(&self) -> usize {
        self.keys.keys().map(|key| KeySet::weight_of(key)).sum()
    }

    pub fn weight_of(key: &[u8]) -> usize {
        key.len() + 64
    }

    pub fn contains(&self, key: &[u8]) -> bool {
        self.keys.contains_key(key)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&[u8], Mode)> {
        self.keys.iter().map(|(key, &mode)| (&key[..], mode))
    }

    pub fn objects(&self) -> impl Iterator<Item = (Declared<'_>, Mode)> {
        let keys = self.iter().map(|(key, mode)| (Declared::Key(key), mode));
        keys.chain(self.parts.iter().map(|&(part, mode)| (Declared::Part(part), mode)))
    }

    /// Whether it has all of those, each in that mode at least.
    pub fn covers(&self, other: &KeySet) -> bool {
        other.iter().all(|(key, mode)| self.keys.get(key).is_some_and(|&own| own >= mode))
    }

    pub fn overlaps(&self, other: &KeySet) -> bool {
        self.keys.keys().any(|key| other.contains(key))
    }
}
