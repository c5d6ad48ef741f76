//! The objects of one range of ids. Small values lie end to end in buffers of one size, and large ones are shared.
//!
//! Invariant: `live` is the sum of [`cost`] over its values, and no two places overlap.

use super::NewValue;
use super::stored::{HEAD_BYTES, Stored};
use crate::table::ObjectMap;
use crate::types::messages::LONGEST_PACKED;
use crate::types::{Epoch, ObjectId, Value, prefetch};

/// All buffers are alike to the allocator, so what values of one size leave is of use to those of any other.
/// A power of two would lose a whole buffer in each of its pages.
const BUFFER_BYTES: usize = 24 << 10;
/// What an object adds to the work of walking a part, in bytes of value.
const OBJECT_BYTES: usize = 56;
/// A longer value has its pages to itself, and so keeps no others from being given back.
const LONGEST_MOVED: usize = 512 << 10;
/// How many records ahead a walk prefetches.
const AHEAD: usize = 8;

#[derive(Clone, Default)]
pub(super) struct Part {
    small: ObjectMap<RecordPlace>,
    buffers: Vec<Vec<u8>>,
    large: ObjectMap<Large>,
    live: usize,
    /// What has been given up since it was packed, and may lie unused.
    waste: usize,
    /// Its limits are raised by so many 256ths. Parts fill alike, and must not all reach them in one poll.
    leeway: u8,
}

#[derive(Clone, Copy)]
pub(super) struct RecordPlace {
    buffer: u16,
    start: u16,
    len: u16,
    is_plain: bool,
}

#[derive(Clone)]
struct Large {
    logged: Epoch,
    is_plain: bool,
    value: Value,
}

impl Part {
    pub fn len(&self) -> usize {
        self.small.len() + self.large.len()
    }

    #[inline]
    pub fn prefetch_cell(&self, object: ObjectId) {
        self.small.prefetch(object);
        if self.large.len() > 0 {
            self.large.prefetch(object);
        }
    }

    #[inline]
    pub fn prefetch_buffer(&self, object: ObjectId) -> Option<RecordPlace> {
        self.small.get(object).copied().inspect(|place| prefetch::element(&self.buffers, place.span().0))
    }

    #[inline]
    pub fn prefetch_value(&self, object: ObjectId, place: Option<RecordPlace>) {
        match place {
            Some(place) => place.read(&self.buffers).prefetch(),
            None => _ = self.large.get(object).inspect(|large| large.value.prefetch()),
        }
    }

    #[inline]
    pub fn get(&self, object: ObjectId) -> Option<Stored<'_>> {
        match self.small.get(object) {
            Some(place) => Some(place.read(&self.buffers)),
            None => self.large.get(object).map(Large::read),
        }
    }

    /// In no order.
    pub fn iter(&self) -> impl Iterator<Item = (ObjectId, Stored<'_>)> + Clone {
        let small = self.small.iter().map(|(object, place)| (object, place.read(&self.buffers)));
        small.chain(self.large.iter().map(|(object, large)| (object, large.read())))
    }

    /// Like [`Part::iter`], for a walk that reads every record.
    pub fn read_all(&self) -> impl Iterator<Item = (ObjectId, Stored<'_>)> {
        let mut ahead = self.iter().skip(AHEAD);
        self.iter().inspect(move |_| _ = ahead.next().inspect(|(_, upcoming)| upcoming.prefetch_head()))
    }

    /// Returns whether the object exists.
    pub fn raise_logged(&mut self, object: ObjectId, epoch: Epoch) -> bool {
        if let Some(place) = self.small.get(object) {
            let logged = place.read(&self.buffers).logged().max(epoch);
            place.record_mut(&mut self.buffers)[..HEAD_BYTES].copy_from_slice(&logged.0.to_le_bytes());
            return true;
        }
        self.large.get_mut(object).map(|large| large.logged = large.logged.max(epoch)).is_some()
    }

    /// See [`PackedTable::replace`](super::PackedTable::replace). Returns whether its size may have changed.
    #[inline]
    pub fn replace(
        &mut self,
        object: ObjectId,
        new: Option<NewValue>,
        judge: impl FnOnce(Option<Stored>, &[u8]) -> bool,
    ) -> bool {
        let bytes = new.as_ref().map_or(&[][..], |new| new.value.bytes());
        let place = self.small.get_mut(object);
        let old = match &place {
            Some(place) => Some(place.read(&self.buffers)),
            None => self.large.get(object).map(Large::read),
        };
        let (old_len, is_plain) = (old.map(Stored::len), judge(old, bytes));
        if let (Some(place), Some(new)) = (place, &new)
            && let Some(shrunk) = usize::from(place.len).checked_sub(bytes.len())
        {
            (place.len, place.is_plain) = (bytes.len() as u16, is_plain);
            let (head, value) = place.record_mut(&mut self.buffers).split_at_mut(HEAD_BYTES);
            head.copy_from_slice(&new.logged.0.to_le_bytes());
            value.copy_from_slice(bytes);
            (self.live, self.waste) = (self.live - shrunk, self.waste + shrunk);
            return shrunk > 0;
        }
        if let Some(old_len) = old_len {
            self.give_up(object, old_len, new.is_some().then_some(bytes.len()));
        }
        new.into_iter().for_each(|new| self.add(object, new, is_plain));
        true
    }

    /// It keeps the cell, if the new value will take that.
    fn give_up(&mut self, object: ObjectId, old_len: usize, new_len: Option<usize>) {
        self.live -= cost(old_len);
        if old_len <= LONGEST_PACKED {
            self.waste += cost(old_len);
            if new_len.is_none_or(|len| len > LONGEST_PACKED) {
                self.small.remove(object);
            }
            return;
        }
        // The allocator gives the hole to the next value of about that size, if one comes.
        if new_len.is_none_or(|len| len.abs_diff(old_len) > old_len / 8) {
            self.waste += cost(old_len) / 2;
        }
        if new_len.is_none_or(|len| len <= LONGEST_PACKED) {
            self.large.remove(object);
        }
    }

    pub fn is_overfull(&self, part_bytes: usize) -> bool {
        self.live + self.len() * OBJECT_BYTES > self.with_leeway(part_bytes * 3 / 4) && self.len() > 1
    }

    pub fn is_wasteful(&self, part_bytes: usize) -> bool {
        self.waste > self.with_leeway(self.live / 3) + part_bytes / 256
    }

    /// Its two halves, and where the second begins.
    #[cold]
    pub fn halves(&self) -> (Part, ObjectId, Part) {
        let mut objects = Vec::from_iter(self.iter());
        let (_, &mut (middle, _), _) = objects.select_nth_unstable_by_key(self.len() / 2, |&(id, _)| id);
        let (lower, upper) = objects.split_at(self.len() / 2);
        (Part::of(lower, false), middle, Part::of(upper, false))
    }

    /// Its objects before this id, and the rest.
    pub fn cut_at(&self, from: ObjectId) -> (Part, Part) {
        let (lower, upper): (Vec<_>, Vec<_>) = self.iter().partition(|&(object, _)| object < from);
        (Part::of(&lower, false), Part::of(&upper, false))
    }

    /// The same without its waste. Large values move too: a few that stayed would hold all the pages of their size.
    #[cold]
    pub fn repacked(&self) -> Part {
        Part::of(&Vec::from_iter(self.iter()), true)
    }

    /// Whatever it has allocated, but for its large values.
    #[cfg(test)]
    pub fn allocated_bytes(&self) -> usize {
        let buffers = self.buffers.iter().map(|buffer| buffer.capacity() + size_of_val(buffer));
        size_of::<Part>()
            + self.small.allocated_bytes()
            + self.large.allocated_bytes()
            + buffers.sum::<usize>()
    }

    fn of(objects: &[(ObjectId, Stored)], moves_large: bool) -> Part {
        let small = objects.iter().filter(|(_, stored)| stored.len() <= LONGEST_PACKED).count();
        let mut part = Part {
            small: ObjectMap::with_room(small),
            large: ObjectMap::with_room(objects.len() - small),
            leeway: objects
                .first()
                .map_or(0, |(id, _)| (id.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56) as u8),
            ..Part::default()
        };
        for (place, &(object, stored)) in objects.iter().enumerate() {
            objects.get(place + AHEAD).inspect(|(_, upcoming)| upcoming.prefetch());
            let is_copied = moves_large && stored.len() <= LONGEST_MOVED;
            let value = if is_copied { stored.bytes().into() } else { stored.to_ref() };
            part.add(object, NewValue { value, logged: stored.logged() }, stored.is_plain);
        }
        part
    }

    fn add(&mut self, object: ObjectId, NewValue { value, logged }: NewValue, is_plain: bool) {
        let len = value.bytes().len();
        self.live += cost(len);
        if len > LONGEST_PACKED {
            self.large.insert(object, Large { logged, is_plain, value: value.into_value() });
            return;
        }
        let record_bytes = HEAD_BYTES + len;
        if self.buffers.last().is_none_or(|last| last.len() + record_bytes > BUFFER_BYTES) {
            self.buffers.push(Vec::with_capacity(if self.buffers.is_empty() { 0 } else { BUFFER_BYTES }));
        }
        let number = self.buffers.len() - 1;
        let buffer = &mut self.buffers[number];
        let start = buffer.len();
        buffer.reserve_exact((start + record_bytes).next_power_of_two().min(BUFFER_BYTES) - start);
        buffer.extend_from_slice(&logged.0.to_le_bytes());
        buffer.extend_from_slice(value.bytes());
        prefetch::element(buffer, buffer.len() + record_bytes);
        let buffer = u16::try_from(number).expect("a part splits long before that");
        self.small.insert(object, RecordPlace { buffer, start: start as u16, len: len as u16, is_plain });
    }

    fn with_leeway(&self, limit: usize) -> usize {
        limit + limit * usize::from(self.leeway) / 256
    }
}

/// The bytes that repacking copies for a value of this length.
fn cost(len: usize) -> usize {
    HEAD_BYTES + if len > LONGEST_MOVED { 0 } else { len }
}

impl RecordPlace {
    fn span(self) -> (usize, std::ops::Range<usize>) {
        let (buffer, start) = (self.buffer.into(), self.start.into());
        (buffer, start..start + HEAD_BYTES + usize::from(self.len))
    }

    #[inline]
    fn read(self, buffers: &[Vec<u8>]) -> Stored<'_> {
        let (buffer, span) = self.span();
        Stored::packed(&buffers[buffer][span], self.is_plain)
    }

    fn record_mut(self, buffers: &mut [Vec<u8>]) -> &mut [u8] {
        let (buffer, span) = self.span();
        &mut buffers[buffer][span]
    }
}

impl Large {
    fn read(&self) -> Stored<'_> {
        Stored::shared(&self.value, &self.logged, self.is_plain)
    }
}
