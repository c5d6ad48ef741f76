//! A table of values, in parts of a bounded size. `journal/thin-table.md` has the measurements.
//!
//! Each part is a range of ids and owns its memory. It splits when it is full, and is packed afresh when much of it has been
//! deleted or has changed its size. So no write and no page takes longer in a larger table, an id is a cursor that stays good
//! on any node, and a table is divided at any id by splitting one part.
//!
//! Invariant: the parts' starts rise from id 0, and each part holds the objects from its start to the next.

mod part;
mod stored;

pub(crate) use stored::Stored;

use crate::types::messages::ValueRef;
use crate::types::{Epoch, ObjectId, Value, prefetch};
use part::Part;
use serde::ser::SerializeSeq;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use std::ops::RangeInclusive;
use std::sync::Arc;

/// For so many objects one prefetch is made. More would push each other out of the cache.
pub(crate) const PREFETCH_GROUP: usize = 32;
/// A page ends with the part in which it has passed over this many objects, even if it is empty.
const MOST_PASSED: usize = 1 << 15;
/// For a table that was read from a file.
const USUAL_PART_BYTES: usize = 1 << 20;

/// A clone shares each part until either writes to it.
#[derive(Clone)]
pub(crate) struct PackedTable {
    parts: Vec<(ObjectId, Arc<Part>)>,
    part_bytes: usize,
    /// The part that was last written to. An epoch's writes come in order.
    last: usize,
}

pub(crate) struct NewValue<'a> {
    pub value: ValueRef<'a>,
    pub logged: Epoch,
}

/// The most that one page may hold. It may always hold one object.
#[derive(Clone, Copy)]
pub(crate) struct PageSize {
    pub objects: usize,
    pub bytes: usize,
}

impl PackedTable {
    /// Its parts split at about so many bytes.
    pub fn new(part_bytes: usize) -> PackedTable {
        PackedTable { parts: vec![Default::default()], part_bytes, last: 0 }
    }

    #[inline]
    pub fn get(&self, object: ObjectId) -> Option<Stored<'_>> {
        self.parts[self.number_of(object)].1.get(object)
    }

    /// Brings the first [`PREFETCH_GROUP`] of these objects into the cache. Each pass asks for what the next will read, and
    /// does little else, so that its misses overlap.
    pub fn prefetch(&self, objects: impl Iterator<Item = ObjectId>) {
        let mut group = SmallVec::<[_; PREFETCH_GROUP]>::new();
        let mut number = self.last;
        for object in objects.take(PREFETCH_GROUP) {
            if !self.holds(number, object) {
                number = self.number_of(object);
                prefetch::whole(&*self.parts[number].1);
            }
            group.push((object, &*self.parts[number].1, None));
        }
        group.iter().for_each(|&(object, part, _)| part.prefetch_cell(object));
        group.iter_mut().for_each(|(object, part, place)| *place = part.prefetch_buffer(*object));
        group.iter().for_each(|&(object, part, place)| part.prefetch_value(object, place));
    }

    /// Makes the object's epoch no earlier than this, and returns whether the object exists.
    pub fn raise_logged(&mut self, object: ObjectId, epoch: Epoch) -> bool {
        self.part_mut(object).raise_logged(object, epoch)
    }

    /// `None` removes the object. `judge` is shown what it was, and its new bytes. It says whether those [are plain](Stored::is_plain).
    #[inline]
    pub fn replace(
        &mut self,
        object: ObjectId,
        new: Option<NewValue>,
        judge: impl FnOnce(Option<Stored>, &[u8]) -> bool,
    ) {
        if self.part_mut(object).replace(object, new, judge) {
            self.tidy_last();
        }
    }

    /// For a table whose owner notes nothing of its values. It keeps even an empty one.
    pub fn insert(&mut self, object: ObjectId, value: ValueRef) {
        self.replace(object, Some(NewValue { value, logged: Epoch(0) }), |_, _| false);
    }

    /// Takes the objects from this id on.
    pub fn split_off(&mut self, from: ObjectId) -> PackedTable {
        let number = self.number_of(from);
        let (lower, upper) = self.parts[number].1.cut_at(from);
        let mut parts = vec![(ObjectId(0), Arc::new(upper))];
        parts.extend(self.parts.drain(number + 1..));
        (self.parts[number].1, self.last) = (Arc::new(lower), 0);
        PackedTable { parts, part_bytes: self.part_bytes, last: 0 }
    }

    /// Part by part, and in no order within each.
    pub fn iter(&self) -> impl Iterator<Item = (ObjectId, Stored<'_>)> {
        self.parts.iter().flat_map(|(_, part)| part.read_all())
    }

    /// The same, of one range.
    pub fn within(&self, range: RangeInclusive<ObjectId>) -> impl Iterator<Item = (ObjectId, Stored<'_>)> {
        let parts = &self.parts[self.number_of(*range.start())..=self.number_of(*range.end())];
        parts.iter().flat_map(|(_, part)| part.read_all()).filter(move |(object, _)| range.contains(object))
    }

    /// The objects from this id to the end of its part, in no order; and where the next part begins.
    pub fn part_from(
        &self,
        from: ObjectId,
    ) -> (impl Iterator<Item = (ObjectId, Stored<'_>)>, Option<ObjectId>) {
        let number = self.number_of(from);
        let objects = self.parts[number].1.read_all().filter(move |&(object, _)| object >= from);
        (objects, self.parts.get(number + 1).map(|&(start, _)| start))
    }

    /// The first objects in `range` that are wanted, in order; and where the rest begin.
    pub fn page(
        &self,
        range: RangeInclusive<ObjectId>,
        size: PageSize,
        is_wanted: impl Fn(ObjectId, &[u8]) -> bool,
    ) -> (Vec<(ObjectId, Stored<'_>)>, Option<ObjectId>) {
        let (mut page, mut bytes, mut passed) = (Vec::new(), 0, 0);
        let parts = self.parts[self.number_of(*range.start())..].iter();
        for (start, part) in parts.take_while(|(start, _)| start <= range.end()) {
            if passed >= MOST_PASSED {
                return (page, Some(*start));
            }
            let mut found = Vec::from_iter(part.iter().filter(|(object, _)| range.contains(object)));
            let looked_at = found.len();
            found.retain(|&(object, stored)| is_wanted(object, stored.bytes()));
            passed += 1 + looked_at - found.len();
            let room = size.objects.max(1) - page.len();
            if found.len() > room {
                found.select_nth_unstable_by_key(room, |&(object, _)| object);
                found.truncate(room + 1);
            }
            found.sort_unstable_by_key(|&(object, _)| object);
            for (object, stored) in found {
                if !page.is_empty() && (page.len() >= size.objects || bytes >= size.bytes) {
                    return (page, Some(object));
                }
                bytes += stored.len() + crate::types::memory::OBJECT_OVERHEAD;
                page.push((object, stored));
            }
        }
        (page, None)
    }

    #[inline]
    fn part_mut(&mut self, object: ObjectId) -> &mut Part {
        if !self.holds(self.last, object) {
            self.last = self.number_of(object);
        }
        Arc::make_mut(&mut self.parts[self.last].1)
    }

    fn tidy_last(&mut self) {
        let part = &mut self.parts[self.last].1;
        if part.is_wasteful(self.part_bytes) {
            *part = Arc::new(part.repacked());
        }
        if part.is_overfull(self.part_bytes) {
            let (lower, middle, upper) = part.halves();
            *part = Arc::new(lower);
            self.parts.insert(self.last + 1, (middle, Arc::new(upper)));
        }
    }

    #[inline]
    fn holds(&self, number: usize, object: ObjectId) -> bool {
        self.parts[number].0 <= object && self.parts.get(number + 1).is_none_or(|&(next, _)| object < next)
    }

    #[inline]
    fn number_of(&self, object: ObjectId) -> usize {
        self.parts[1..].partition_point(|&(start, _)| start <= object)
    }
}

/// As a list of ids and values.
impl Serialize for PackedTable {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut list = serializer.serialize_seq(Some(self.parts.iter().map(|(_, part)| part.len()).sum()))?;
        for (object, stored) in self.iter() {
            list.serialize_element(&(object, serde_bytes::Bytes::new(stored.bytes())))?;
        }
        list.end()
    }
}

impl<'de> Deserialize<'de> for PackedTable {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<PackedTable, D::Error> {
        let mut table = PackedTable::new(USUAL_PART_BYTES);
        for (object, value) in Vec::<(ObjectId, Value)>::deserialize(deserializer)? {
            table.insert(object, ValueRef::Shared(value));
        }
        Ok(table)
    }
}

#[cfg(test)]
mod tests;
