//! Hash tables whose iteration order depends only on what was done to them, so that a seed replays.

use crate::ObjectId;

pub(crate) type Map<K, V> = rustc_hash::FxHashMap<K, V>;
pub(crate) type Set<K> = rustc_hash::FxHashSet<K>;

const PARTS: usize = 256;

/// A table of millions of objects. It grows one part at a time, so that it never stalls the node.
pub(crate) struct Table<V> {
    parts: Vec<Map<ObjectId, V>>,
}

impl<V> Default for Table<V> {
    fn default() -> Self {
        Table { parts: (0..PARTS).map(|_| Map::default()).collect() }
    }
}

impl<V> Table<V> {
    fn part_of(object: ObjectId) -> usize {
        object.0 as usize % PARTS
    }

    pub fn get(&self, object: ObjectId) -> Option<&V> {
        self.parts[Self::part_of(object)].get(&object)
    }

    /// Brings an entry into the cache. A run of these overlaps its misses, which real work between them would not.
    pub fn warm(&self, object: ObjectId) {
        std::hint::black_box(self.get(object).is_some());
    }

    pub fn get_mut(&mut self, object: ObjectId) -> Option<&mut V> {
        self.parts[Self::part_of(object)].get_mut(&object)
    }

    pub fn entry(&mut self, object: ObjectId) -> std::collections::hash_map::Entry<'_, ObjectId, V> {
        self.parts[Self::part_of(object)].entry(object)
    }

    pub fn insert(&mut self, object: ObjectId, value: V) -> Option<V> {
        self.parts[Self::part_of(object)].insert(object, value)
    }

    /// The count of parts wraps around.
    pub fn part_mut(&mut self, part: usize) -> &mut Map<ObjectId, V> {
        &mut self.parts[part % PARTS]
    }

    pub fn remove(&mut self, object: ObjectId) -> Option<V> {
        self.parts[Self::part_of(object)].remove(&object)
    }

    pub fn len(&self) -> usize {
        self.parts.iter().map(Map::len).sum()
    }

    /// An object stays in one part for good, so a walk part by part misses nothing, whatever changes meanwhile.
    pub fn parts(&self) -> &[Map<ObjectId, V>] {
        &self.parts
    }
}
