//! Running totals of one shard's objects, and indexes of those that end and of the feed's pieces, so that nobody need walk them all.
//!
//! Invariant: it is a function of the table's values and of the last date that it was told, but for its notes on the latest writes.
//! Nothing of it is stored.

use super::chunks::{ChunkIndex, PieceHead};
use crate::types::memory::{Appraisal, Appraiser, LONG_PAST};
use crate::types::scan::Summary;
use crate::types::{Epoch, ObjectId};
use std::collections::BTreeMap;

pub(super) struct Census {
    appraiser: Appraiser,
    count: i64,
    garbage_lists: i64,
    /// Each with its bytes, and whether it has parts.
    endings: BTreeMap<(i64, ObjectId), (u32, bool)>,
    /// The next two are of the endings before this.
    date: i64,
    ended_bytes: i64,
    ended_with_parts: i64,
    /// To remove an object that ends before this is to sweep it.
    sweeps_before: i64,
    /// These three are for the [`Summary`].
    last_swept: Option<i64>,
    pub written: Epoch,
    writes: u64,
    pub chunks: ChunkIndex,
}

impl Census {
    pub fn new(appraiser: Appraiser) -> Census {
        let (endings, date) = (BTreeMap::new(), i64::MIN);
        Census {
            appraiser,
            count: 0,
            garbage_lists: 0,
            endings,
            date,
            ended_bytes: 0,
            ended_with_parts: 0,
            sweeps_before: i64::MIN,
            last_swept: None,
            written: Epoch(0),
            writes: 0,
            chunks: ChunkIndex::default(),
        }
    }

    /// A piece of the feed has its epoch for its end, and is in no index but its own.
    pub fn appraise(&self, object: ObjectId, value: &[u8]) -> Appraisal {
        let Appraiser { appraise, sift, id_keys, .. } = &self.appraiser;
        match object.is_internal() {
            true if object.is_piece() => Appraisal {
                ends: PieceHead::of(value).map(|head| head.epoch.0 as i64),
                ..Appraisal::default()
            },
            true => Appraisal::default(),
            false => appraise(sift(id_keys, object, value).as_deref().unwrap_or(value)),
        }
    }

    pub fn are_alike(&self, old: &[u8], new: &[u8]) -> bool {
        (self.appraiser.are_alike)(old, new)
    }

    pub fn add(&mut self, object: ObjectId, appraisal: Appraisal, bytes: usize) {
        if let Some(epoch) = appraisal.ends.filter(|_| object.is_piece()) {
            return self.chunks.add(object, Epoch(epoch as u64), bytes);
        }
        self.tally(appraisal, bytes, 1);
        if let Some(ends) = appraisal.ends {
            self.endings.insert((ends, object), (bytes as u32, appraisal.has_parts));
        }
    }

    pub fn remove(&mut self, object: ObjectId, appraisal: Appraisal, bytes: usize) {
        if let Some(epoch) = appraisal.ends.filter(|_| object.is_piece()) {
            return self.chunks.remove(object, Epoch(epoch as u64), bytes);
        }
        self.tally(appraisal, bytes, -1);
        if let Some(ends) = appraisal.ends {
            self.endings.remove(&(ends, object));
        }
    }

    fn tally(&mut self, appraisal: Appraisal, bytes: usize, sign: i64) {
        self.count += sign * i64::from(appraisal.count);
        self.garbage_lists += sign * i64::from(appraisal.lists_garbage);
        if appraisal.ends.is_some_and(|ends| ends < self.date) {
            self.ended_bytes += sign * bytes as i64;
            self.ended_with_parts += sign * i64::from(appraisal.has_parts);
        }
    }

    /// A clock may also be set back.
    pub fn set_date(&mut self, date: i64) {
        let old = std::mem::replace(&mut self.date, date);
        let sign = if date > old { 1 } else { -1 };
        let between = (old.min(date), ObjectId(0))..(old.max(date), ObjectId(0));
        for (_, &(bytes, has_parts)) in self.endings.range(between) {
            self.ended_bytes += sign * i64::from(bytes);
            self.ended_with_parts += sign * i64::from(has_parts);
        }
    }

    pub fn expect_sweep(&mut self, before: i64) {
        self.sweeps_before = self.sweeps_before.max(before);
    }

    /// An object was `old`, and is `new` from `epoch` on.
    pub fn note_write(&mut self, old: Appraisal, new: Appraisal, epoch: Epoch) {
        self.writes += 1;
        if self.written >= epoch {
            return;
        }
        let is_removed = new.count == 0 && new.ends.is_none_or(|end| end <= LONG_PAST);
        match old.ends {
            _ if old.lists_garbage || new.lists_garbage => {}
            Some(end) if is_removed && end < self.sweeps_before => {
                self.last_swept = self.last_swept.max(Some(end))
            }
            _ => self.written = epoch,
        }
    }

    pub fn summary(&self, as_of: Epoch) -> Summary {
        let first_end = self.endings.range((LONG_PAST + 1, ObjectId(0))..).next().map(|(&(end, _), _)| end);
        Summary {
            count: self.count as u64,
            first_end,
            last_swept: self.last_swept,
            written: self.written,
            as_of,
            writes: self.writes,
        }
    }

    pub fn ended_bytes(&self) -> u64 {
        self.ended_bytes as u64
    }

    pub fn has_garbage(&self) -> bool {
        self.garbage_lists + self.ended_with_parts > 0
    }

    /// The earliest first.
    pub fn ended(&self, dates: std::ops::Range<i64>) -> impl Iterator<Item = ObjectId> {
        let between = (dates.start.min(dates.end), ObjectId(0))..(dates.end, ObjectId(0));
        self.endings.range(between).map(|(&(_, object), _)| object)
    }
}

#[cfg(test)]
mod tests {
    use super::super::block::weight;
    use super::super::objects::ShardObjects;
    use super::*;
    use crate::types::messages::ValueRef;

    fn appraise(value: &[u8]) -> Appraisal {
        let ends = (value[0] < 8).then_some(value[0].into());
        Appraisal {
            count: u32::from(value[0] % 3),
            ends,
            has_parts: value[0] == 5,
            lists_garbage: value[0] == 9,
        }
    }

    #[test]
    fn a_census_always_agrees_with_a_walk_of_its_table() {
        let (mut rng, mut table) = (
            fastrand::Rng::with_seed(1),
            ShardObjects::new(
                200,
                Appraiser {
                    appraise,
                    are_alike: |old, new| old.first() == new.first(),
                    ..Appraiser::default()
                },
            ),
        );
        let objects = Vec::from_iter((0..8).map(|_| ObjectId::from_hash(rng.u64(..))));
        for _ in 0..5000 {
            let (value, date) = (vec![rng.u8(..12); rng.usize(..3) * 40], rng.i64(0..10));
            table.write(objects[rng.usize(..8)], ValueRef::Packed(&value), Epoch(1));
            table.census.set_date(date);
            let all =
                || table.iter().map(|(_, stored)| (appraise(stored.bytes()), weight(stored.bytes()) as u64));
            let ended = || all().filter(|(it, _)| it.ends.is_some_and(|ends| ends < date));
            assert_eq!(
                table.census.summary(Epoch(1)).count,
                all().map(|(it, _)| u64::from(it.count)).sum::<u64>()
            );
            assert_eq!(table.census.ended_bytes(), ended().map(|(_, bytes)| bytes).sum::<u64>());
            assert_eq!(table.census.ended(i64::MIN..date).count(), ended().count());
            let has_garbage = all().any(|(it, _)| it.lists_garbage) || ended().any(|(it, _)| it.has_parts);
            assert_eq!(table.census.has_garbage(), has_garbage);
        }
    }
}
