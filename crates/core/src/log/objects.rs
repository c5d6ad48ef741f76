//! One shard's objects in memory, and their census.

use super::block::weight;
use super::census::Census;
use crate::table::{NewValue, PackedTable};
use crate::types::memory::{Appraisal, Appraiser};
use crate::types::messages::{TableId, ValueRef};
use crate::types::{Epoch, ObjectId};
use std::ops::RangeInclusive;

/// Most values are so: one key that does not end. The table remembers which, so that an overwrite need appraise neither value.
const PLAIN: Appraisal = Appraisal { count: 1, ends: None, has_parts: false, lists_garbage: false };

/// It is read as its table. Replaying the log from the epoch in which an object was *logged*, or from any before it,
/// yields its value.
pub(super) struct ShardObjects {
    table: PackedTable,
    pub census: Census,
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
    pub fn new(id: TableId, part_bytes: usize, appraiser: Appraiser) -> ShardObjects {
        ShardObjects { table: PackedTable::new(part_bytes), census: Census::new(id, appraiser) }
    }

    /// Into so many `children`, from the `first` of all `shards` on. Each must be made of whole grains.
    pub fn split(mut self, first: usize, children: usize, shards: usize) -> Vec<ShardObjects> {
        let later = (first + 1..first + children)
            .rev()
            .map(|shard| self.table.split_off(*range_of(shard, shards).start()));
        let later = Vec::from_iter(later);
        let tables = [self.table].into_iter().chain(later.into_iter().rev());
        tables
            .zip(self.census.split(children))
            .map(|(table, census)| ShardObjects { table, census })
            .collect()
    }

    /// Not counting Harbor's internal objects.
    pub fn len(&self) -> u64 {
        self.census.totals.objects as u64
    }

    /// The bytes that the objects would take in blocks.
    pub fn bytes(&self) -> u64 {
        self.census.totals.bytes as u64
    }

    /// A checkpoint has logged the object again. Returns whether it exists.
    pub fn raise_logged(&mut self, object: ObjectId, epoch: Epoch) -> bool {
        self.table.raise_logged(object, epoch)
    }

    /// A transaction's write, which the census notes.
    #[inline]
    pub fn apply(&mut self, object: ObjectId, value: ValueRef, epoch: Epoch) {
        let [old, new] = self.write(object, value, epoch);
        if !object.is_internal() {
            self.census.note_write(old, new, epoch);
        }
    }

    /// Writes an object, or deletes it if the value is empty. Returns what it was worth, and is now.
    #[inline]
    pub fn write(&mut self, object: ObjectId, value: ValueRef, logged: Epoch) -> [Appraisal; 2] {
        let (census, mut old, mut new) = (&self.census, None, None);
        self.table.replace(
            object,
            (!value.is_empty()).then_some(NewValue { value, logged }),
            |stored, bytes| {
                let appraise = |is_plain, bytes| {
                    (if is_plain { PLAIN } else { census.appraise(object, bytes) }, weight(bytes))
                };
                old = stored.map(|old| appraise(old.is_plain, old.bytes()));
                let stays_plain =
                    stored.is_some_and(|old| old.is_plain && census.are_alike(old.bytes(), bytes));
                new = (!bytes.is_empty()).then(|| appraise(stays_plain, bytes));
                new.is_some_and(|(appraisal, _)| appraisal == PLAIN)
            },
        );
        if old != new {
            if let Some((appraisal, bytes)) = old {
                self.census.remove(object, appraisal, bytes);
            }
            if let Some((appraisal, bytes)) = new {
                self.census.add(object, appraisal, bytes);
            }
        }
        [old, new].map(|it| it.unwrap_or_default().0)
    }
}

impl std::ops::Deref for ShardObjects {
    type Target = PackedTable;

    fn deref(&self) -> &PackedTable {
        &self.table
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_shard_s_range_has_its_ids_and_no_others() {
        for (shard, shards) in [(0, 1), (0, 3), (2, 3), (11, 24)] {
            let (start, end) = range_of(shard, shards).into_inner();
            assert_eq!(overlapping(shard, shards, shards), shard..=shard);
            let outside = [start.0.checked_sub(1), end.0.checked_add(1)].into_iter().flatten();
            assert!(outside.into_iter().all(|id| ObjectId(id).shard(shards) != shard));
        }
    }
}
