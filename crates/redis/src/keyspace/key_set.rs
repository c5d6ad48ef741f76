//! The keys that a transaction declares.

use harbor::Mode;
use std::collections::BTreeMap;

/// Each key once, in the strongest mode in which it was added.
#[derive(Clone, Debug, Default)]
pub struct KeySet(BTreeMap<Vec<u8>, Mode>);

impl KeySet {
    pub fn add(&mut self, key: &[u8], mode: Mode) {
        match self.0.get_mut(key) {
            Some(old) => *old = mode.max(*old),
            None => drop(self.0.insert(key.to_vec(), mode)),
        }
    }

    pub fn add_all(&mut self, other: &KeySet) {
        other.0.iter().for_each(|(key, &mode)| self.add(key, mode));
    }

    pub fn remove(&mut self, key: &[u8]) {
        self.0.remove(key);
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// The memory that it takes, roughly.
    pub fn weight(&self) -> usize {
        self.0.keys().map(|key| key.len() + 64).sum()
    }

    pub fn contains(&self, key: &[u8]) -> bool {
        self.0.contains_key(key)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&[u8], Mode)> {
        self.0.iter().map(|(key, &mode)| (&key[..], mode))
    }

    pub fn overlaps(&self, other: &KeySet) -> bool {
        self.0.keys().any(|key| other.contains(key))
    }
}
