//! Running totals of one shard's objects, and indexes of those that end and of the feed's pieces, so that nobody need walk them all.
//!
//! Invariant: it is a function of the table's values and of the last date that it was told, but for its notes on the latest writes.
//! Nothing of it is stored.

use super::chunks::{ChunkIndex, PieceHead};
use crate::table::merged;
use crate::types::memory::{Appraisal, Appraiser, LONG_PAST};
use crate::types::messages::TableId;
use crate::types::scan::Summary;
use crate::types::shards::grains;
use crate::types::{Epoch, ObjectId};
use std::collections::BTreeMap;

pub(super) struct Census {
    appraiser: Appraiser,
    pub totals: Totals,
    /// It counts each of the shard's grains apart, so that a split walks no objects.
    grains: Vec<Grain>,
    /// The number of the first, and how many all shards have.
    first_grain: usize,
    all_grains: usize,
    /// Objects that end before this have ended.
    date: i64,
    /// To remove an object that ends before this is to sweep it.
    sweeps_before: i64,
    /// These three are for the [`Summary`].
    last_swept: Option<i64>,
    pub written: Epoch,
    writes: u64,
    pub chunks: ChunkIndex,
}

#[derive(Default)]
struct Grain {
    totals: Totals,
    /// Each with its bytes, and whether it has parts.
    endings: BTreeMap<(i64, ObjectId), (u32, bool)>,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Totals {
    /// Not counting Harbor's internal ones.
    pub objects: i64,
    pub bytes: i64,
    count: i64,
    garbage_lists: i64,
    ended_bytes: i64,
    ended_with_parts: i64,
}

impl Totals {
    fn add(&mut self, other: Totals, sign: i64) {
        self.objects += sign * other.objects;
        self.bytes += sign * other.bytes;
        self.count += sign * other.count;
        self.garbage_lists += sign * other.garbage_lists;
        self.ended_bytes += sign * other.ended_bytes;
        self.ended_with_parts += sign * other.ended_with_parts;
    }

    fn of_ended(bytes: u32, has_parts: bool) -> Totals {
        Totals { ended_bytes: bytes.into(), ended_with_parts: has_parts.into(), ..Totals::default() }
    }
}

impl Census {
    pub fn new((shard, shards): TableId, appraiser: Appraiser) -> Census {
        let own_grains = grains(shards) / shards;
        Census {
            appraiser,
            totals: Totals::default(),
            grains: std::iter::repeat_with(Grain::default).take(own_grains).collect(),
            first_grain: shard * own_grains,
            all_grains: grains(shards),
            date: i64::MIN,
            sweeps_before: i64::MIN,
            last_swept: None,
            written: Epoch(0),
            writes: 0,
            chunks: ChunkIndex::default(),
        }
    }

    /// Into equal ranges of grains.
    pub fn split(mut self, children: usize) -> Vec<Census> {
        let each = self.grains.len() / children;
        let chunks = std::mem::take(&mut self.chunks).split(children, |piece| self.grain_of(piece) / each);
        let child = |(child, chunks)| {
            let (grains, mut totals) = (Vec::from_iter(self.grains.drain(..each)), Totals::default());
            grains.iter().for_each(|grain| totals.add(grain.totals, 1));
            let (first_grain, writes) = (self.first_grain + child * each, std::mem::take(&mut self.writes));
            Census { totals, grains, first_grain, writes, chunks, ..self }
        };
        chunks.into_iter().enumerate().map(child).collect()
    }

    fn grain_of(&self, object: ObjectId) -> usize {
        object.shard(self.all_grains).saturating_sub(self.first_grain).min(self.grains.len() - 1)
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
        let grain = self.tally(object, appraisal, bytes, 1);
        match appraisal.ends {
            Some(epoch) if object.is_piece() => self.chunks.add(object, Epoch(epoch as u64), bytes),
            Some(ends) => _ = grain.endings.insert((ends, object), (bytes as u32, appraisal.has_parts)),
            None => {}
        }
    }

    pub fn remove(&mut self, object: ObjectId, appraisal: Appraisal, bytes: usize) {
        let grain = self.tally(object, appraisal, bytes, -1);
        match appraisal.ends {
            Some(epoch) if object.is_piece() => self.chunks.remove(object, Epoch(epoch as u64), bytes),
            Some(ends) => _ = grain.endings.remove(&(ends, object)),
            None => {}
        }
    }

    /// Returns the object's grain.
    fn tally(&mut self, object: ObjectId, appraisal: Appraisal, bytes: usize, sign: i64) -> &mut Grain {
        let has_ended = !object.is_piece() && appraisal.ends.is_some_and(|ends| ends < self.date);
        let own = Totals {
            objects: i64::from(!object.is_internal()),
            bytes: bytes as i64,
            count: appraisal.count.into(),
            garbage_lists: appraisal.lists_garbage.into(),
            ..if has_ended { Totals::of_ended(bytes as u32, appraisal.has_parts) } else { Totals::default() }
        };
        self.totals.add(own, sign);
        let grain = self.grain_of(object);
        self.grains[grain].totals.add(own, sign);
        &mut self.grains[grain]
    }

    /// A clock may also be set back.
    pub fn set_date(&mut self, date: i64) {
        let old = std::mem::replace(&mut self.date, date);
        let sign = if date > old { 1 } else { -1 };
        let between = (old.min(date), ObjectId(0))..(old.max(date), ObjectId(0));
        for Grain { totals, endings } in self.grains.iter_mut().take_while(|_| date != old) {
            for (_, &(bytes, has_parts)) in endings.range(between.clone()) {
                totals.add(Totals::of_ended(bytes, has_parts), sign);
                self.totals.add(Totals::of_ended(bytes, has_parts), sign);
            }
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
        let first_end = self.endings((LONG_PAST + 1, ObjectId(0))..).next().map(|(end, _)| end);
        Summary {
            count: self.totals.count as u64,
            first_end,
            last_swept: self.last_swept,
            written: self.written,
            as_of,
            writes: self.writes,
        }
    }

    pub fn ended_bytes(&self) -> u64 {
        self.totals.ended_bytes as u64
    }

    pub fn has_garbage(&self) -> bool {
        self.totals.garbage_lists + self.totals.ended_with_parts > 0
    }

    /// The earliest first.
    pub fn ended(&self, dates: std::ops::Range<i64>) -> impl Iterator<Item = ObjectId> {
        let between = (dates.start.min(dates.end), ObjectId(0))..(dates.end, ObjectId(0));
        self.endings(between).map(|(_, object)| object)
    }

    fn endings(
        &self,
        range: impl std::ops::RangeBounds<(i64, ObjectId)> + Clone,
    ) -> impl Iterator<Item = (i64, ObjectId)> {
        let with_any = self.grains.iter().filter(|grain| !grain.endings.is_empty());
        merged(with_any.map(move |grain| grain.endings.range(range.clone()).map(|(&ending, _)| ending)))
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
    fn a_census_always_agrees_with_a_walk_of_its_table_however_that_has_split() {
        let (mut rng, mut table) = (
            fastrand::Rng::with_seed(1),
            ShardObjects::new(
                (0, 1),
                200,
                Appraiser {
                    appraise,
                    are_alike: |old, new| old.first() == new.first(),
                    ..Appraiser::default()
                },
            ),
        );
        let (mut objects, mut id) =
            (Vec::from_iter((0..400).map(|_| ObjectId::from_hash(rng.u64(..)))), (0, 1));
        for step in 1..5000 {
            if step % 1000 == 0 {
                let (children, before) = ([3, 2, 4, 2][step / 1000 - 1], table.iter().count());
                let (mut tables, child) =
                    (table.split(id.0 * children, children, id.1 * children), rng.usize(..children));
                assert_eq!(tables.iter().map(|table| table.iter().count()).sum::<usize>(), before);
                (table, id) = (tables.swap_remove(child), (id.0 * children + child, id.1 * children));
                objects.retain(|object| object.shard(id.1) == id.0);
                assert!(
                    table.iter().all(|(object, _)| objects.contains(&object) && table.get(object).is_some())
                );
            }
            let (value, date) = (vec![rng.u8(..12); rng.usize(..3) * 40], rng.i64(0..10));
            table.write(objects[rng.usize(..objects.len())], ValueRef::Packed(&value), Epoch(1));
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
            assert_eq!(
                (table.len(), table.bytes()),
                (all().count() as u64, all().map(|(_, bytes)| bytes).sum())
            );
            let ends = |object| appraise(table.get(object).unwrap().bytes()).ends;
            assert!(table.census.ended(i64::MIN..date).map(ends).is_sorted());
            let has_garbage = all().any(|(it, _)| it.lists_garbage) || ended().any(|(it, _)| it.has_parts);
            assert_eq!(table.census.has_garbage(), has_garbage);
        }
    }
}
