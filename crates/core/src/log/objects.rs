//! One shard's objects in memory.

use super::block::weight;
use super::census::Census;
use crate::table::ObjectMap;
use crate::types::memory::Appraiser;
use crate::types::messages::ValueRef;
use crate::types::{Epoch, ObjectId, Value};
use std::ops::RangeInclusive;

pub(super) const PARTS: usize = 256;
/// How many steps ahead to prefetch: about as many as a fetch from memory takes.
const AHEAD: usize = 6;

/// Like [`crate::table::Table`] it grows one part at a time, and so never stalls the node. Here the parts
/// are ranges of ids, so that one id is a cursor that stays good on any node and for any number of shards.
pub(super) struct ShardObjects {
    shards: u64,
    parts: Vec<ObjectMap<StoredObject>>,
    len: u64,
    bytes: u64,
    pub census: Census,
}

#[derive(Clone)]
pub(super) struct StoredObject {
    pub value: Value,
    /// Replaying the log from this epoch, or from any before it, yields this value.
    pub logged: Epoch,
}

/// The most that one page may hold. It may always hold one object.
#[derive(Clone, Copy)]
pub(super) struct PageSize {
    pub objects: usize,
    pub bytes: usize,
}

/// The ids in one of so many shards.
pub(super) fn range_of(shard: usize, shards: usize) -> RangeInclusive<ObjectId> {
    let start = |shard: usize| ((shard as u128) << 64).div_ceil(shards as u128);
    ObjectId(start(shard) as u64)..=ObjectId((start(shard + 1) - 1) as u64)
}

/// Which of `others` shards have ids in common with one of `shards`.
pub(super) fn overlapping(shard: usize, shards: usize, others: usize) -> RangeInclusive<usize> {
    let range = range_of(shard, shards);
    range.start().shard(others)..=range.end().shard(others)
}

impl ShardObjects {
    /// For any one of this many shards.
    pub fn new(shards: usize, appraiser: Appraiser) -> ShardObjects {
        ShardObjects {
            shards: shards as u64,
            parts: (0..PARTS).map(|_| ObjectMap::default()).collect(),
            len: 0,
            bytes: 0,
            census: Census::new(appraiser),
        }
    }

    /// Not counting Harbor's internal objects.
    pub fn len(&self) -> u64 {
        self.len
    }

    /// The bytes that the objects would take in blocks.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn get(&self, object: ObjectId) -> Option<&StoredObject> {
        self.parts[self.part_of(object)].get(object)
    }

    pub fn logged_mut(&mut self, object: ObjectId) -> Option<&mut Epoch> {
        let part = self.part_of(object);
        self.parts[part].get_mut(object).map(|entry| &mut entry.logged)
    }

    /// For a loop over many objects, where `upcoming(n)` is the object n steps ahead. Prefetches the entry of
    /// one, and the value of a nearer one, so that no step waits for memory.
    pub fn prefetch_ahead(&self, upcoming: impl Fn(usize) -> Option<ObjectId>) {
        upcoming(2 * AHEAD).inspect(|&object| self.parts[self.part_of(object)].prefetch(object));
        upcoming(AHEAD).and_then(|object| self.get(object)).inspect(|entry| entry.value.prefetch());
    }

    pub fn iter(&self) -> impl Iterator<Item = (ObjectId, &StoredObject)> {
        self.parts.iter().flat_map(|part| part.iter())
    }

    pub fn part(&self, part: usize) -> &ObjectMap<StoredObject> {
        &self.parts[part]
    }

    /// Tells the census of a write that is about to be made.
    pub fn announce(&mut self, object: ObjectId, value: &[u8], epoch: Epoch) {
        self.census.writes += u64::from(!object.is_internal());
        if self.census.written < epoch && !object.is_internal() {
            let values = [self.get(object).map(|old| &*old.value), Some(value).filter(|new| !new.is_empty())];
            let [old, new] =
                values.map(|it| it.map(|it| self.census.appraise(object, it)).unwrap_or_default());
            self.census.note_write(old, new, epoch);
        }
    }

    /// Like [`ShardObjects::write`], but a value that fits takes the old one's memory.
    pub fn overwrite(&mut self, object: ObjectId, value: ValueRef, logged: Epoch) {
        let part = self.part_of(object);
        if let ValueRef::Packed(bytes) = value
            && let Some(stored) = self.parts[part].get_mut(object)
            && let old = self.census.appraise(object, &stored.value)
            && stored.value.overwrite(bytes)
        {
            stored.logged = logged;
            let new = self.census.appraise(object, bytes);
            if new != old {
                self.census.remove(object, old, weight(&stored.value));
                self.census.add(object, new, weight(&stored.value));
            }
        } else {
            self.write(object, StoredObject { value: value.into_value(), logged });
        }
    }

    /// Writes an object, or deletes it if the value is empty.
    pub fn write(&mut self, object: ObjectId, entry: StoredObject) {
        if !entry.value.is_empty() {
            return self.insert(object, entry);
        }
        let part = self.part_of(object);
        let old = self.parts[part].remove(object);
        self.forget(object, old)
    }

    /// Keeps even an empty value.
    pub fn insert(&mut self, object: ObjectId, entry: StoredObject) {
        self.len += u64::from(!object.is_internal());
        let (appraisal, bytes) = (self.census.appraise(object, &entry.value), weight(&entry.value));
        self.bytes += bytes as u64;
        let part = self.part_of(object);
        let old = self.parts[part].insert(object, entry);
        self.forget(object, old);
        self.census.add(object, appraisal, bytes);
    }

    /// The first objects in `range`, which lies within the shard, in order; and where the rest begin.
    pub fn page(
        &self,
        range: RangeInclusive<ObjectId>,
        size: PageSize,
    ) -> (Vec<(ObjectId, &StoredObject)>, Option<ObjectId>) {
        let (mut page, mut bytes) = (Vec::new(), 0);
        for part in self.part_of(*range.start())..=self.part_of(*range.end()) {
            let found = self.parts[part].iter().filter(|(object, _)| range.contains(object));
            let mut found: Vec<_> = found.collect();
            let room = size.objects.max(1) - page.len();
            if found.len() > room {
                found.select_nth_unstable_by_key(room, |&(object, _)| object);
                found.truncate(room + 1);
            }
            found.sort_unstable_by_key(|&(object, _)| object);
            for (object, entry) in found {
                if !page.is_empty() && (page.len() >= size.objects || bytes >= size.bytes) {
                    return (page, Some(object));
                }
                bytes += weight(&entry.value);
                page.push((object, entry));
            }
        }
        (page, None)
    }

    /// The product's high half is the shard, so its low half is the place within the shard.
    fn part_of(&self, object: ObjectId) -> usize {
        (object.0.wrapping_mul(self.shards) >> (64 - PARTS.ilog2())) as usize
    }

    fn forget(&mut self, object: ObjectId, old: Option<StoredObject>) {
        let Some(StoredObject { value, .. }) = old else { return };
        self.len -= u64::from(!object.is_internal());
        self.bytes -= weight(&value) as u64;
        self.census.remove(object, self.census.appraise(object, &value), weight(&value));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pages_walk_every_shard_in_order() {
        let mut rng = fastrand::Rng::with_seed(1);
        for (shard, shards) in [(0, 1), (0, 3), (2, 3), (11, 24)] {
            let range = range_of(shard, shards);
            assert_eq!(overlapping(shard, shards, shards), shard..=shard);
            let mut ids: Vec<_> =
                (0..3000).map(|_| ObjectId(rng.u64(range.start().0..=range.end().0))).collect();
            ids.extend([range.start(), range.end()]);
            ids.sort();
            let mut objects = ShardObjects::new(shards, Appraiser::default());
            for &id in &ids {
                objects.write(id, StoredObject { value: b"x"[..].into(), logged: Epoch(1) });
            }
            let (mut walked, mut cursor) = (Vec::new(), Some(*range.start()));
            while let Some(from) = cursor {
                let size = PageSize { objects: rng.usize(0..40), bytes: rng.usize(0..600) };
                let (page, next) = objects.page(from..=*range.end(), size);
                walked.extend(page.iter().map(|&(id, _)| id));
                cursor = next;
            }
            assert_eq!(walked, ids);
        }
    }
}
