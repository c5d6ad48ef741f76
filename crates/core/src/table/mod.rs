//! Hash tables whose iteration order depends only on what was done to them, so that a seed replays.

mod number_map;
mod object_map;
mod packed;
mod slab;

pub(crate) use number_map::NumberMap;
pub(crate) use object_map::ObjectMap;
pub(crate) use packed::{NewValue, PREFETCH_GROUP, PackedTable, PageSize, Stored};
pub(crate) use slab::{Slab, SlabIndex};

use crate::types::ObjectId;
use crate::types::prefetch::Burst;

pub(crate) type Map<K, V> = rustc_hash::FxHashMap<K, V>;
pub(crate) type Set<K> = rustc_hash::FxHashSet<K>;

/// One list in order, of several that each are.
pub(crate) fn merged<T: Ord>(
    lists: impl Iterator<Item = impl Iterator<Item = T>>,
) -> impl Iterator<Item = T> {
    let mut lists = Vec::from_iter(lists.map(Iterator::peekable));
    std::iter::from_fn(move || {
        let heads = lists.iter_mut().enumerate().filter_map(|(place, list)| Some((list.peek()?, place)));
        let (_, least) = heads.min()?;
        lists[least].next()
    })
}

const PARTS: usize = 256;

/// A table of millions of objects. It grows one part at a time, so that it never stalls the node.
pub(crate) struct Table<V> {
    parts: Box<[ObjectMap<V>; PARTS]>,
}

impl<V> Default for Table<V> {
    fn default() -> Self {
        Table { parts: Box::new(std::array::from_fn(|_| ObjectMap::default())) }
    }
}

impl<V> Table<V> {
    fn part_of(object: ObjectId) -> usize {
        object.0 as usize % PARTS
    }

    pub fn prefetch(&self, object: ObjectId) {
        self.parts[Self::part_of(object)].prefetch(object);
    }

    #[inline]
    pub fn prefetch_in(&self, object: ObjectId, burst: &mut Burst) {
        self.parts[Self::part_of(object)].prefetch_in(object, burst);
    }

    pub fn get(&self, object: ObjectId) -> Option<&V> {
        self.parts[Self::part_of(object)].get(object)
    }

    pub fn get_mut(&mut self, object: ObjectId) -> Option<&mut V> {
        self.parts[Self::part_of(object)].get_mut(object)
    }

    pub fn get_or_insert_with(&mut self, object: ObjectId, value: impl FnOnce() -> V) -> &mut V {
        self.parts[Self::part_of(object)].get_or_insert_with(object, value)
    }

    pub fn insert(&mut self, object: ObjectId, value: V) -> Option<V> {
        self.parts[Self::part_of(object)].insert(object, value)
    }

    pub fn remove(&mut self, object: ObjectId) -> Option<V> {
        self.parts[Self::part_of(object)].remove(object)
    }

    /// The count of parts wraps around.
    pub fn part(&self, part: usize) -> &ObjectMap<V> {
        &self.parts[part % PARTS]
    }

    pub fn iter(&self) -> impl Iterator<Item = (ObjectId, &V)> {
        self.parts.iter().flat_map(ObjectMap::iter)
    }
}
