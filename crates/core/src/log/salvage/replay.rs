//! From tables and fragments to objects.
//!
//! Each table, write and checkpoint's entry says what an object held at some moment, and the latest moment wins. Without a
//! gap that is what a home would load. With one, an object has the newest value that is left of it.
//!
//! The gap may hold the checkpoint that moved the log's start. So a shard with no table then goes back to the newest whole
//! state that an older source gives. It goes no further, nor to what every disk has trimmed, for deleted keys would return.

use super::SavedTables;
use super::findings::{Gap, SourcePosition};
use super::lineage::Chosen;
use crate::log::block;
use crate::log::fragments::Blocks;
use crate::log::replica::SavedTable;
use crate::table::Map;
use crate::types::messages::{ShardUpdate, Write};
use crate::types::recovery_point::{Progress, before};
use crate::types::{Epoch, ObjectId, Value};
use std::collections::{BTreeMap, BTreeSet};

pub(super) struct Merger<'a> {
    chosen: &'a Chosen,
    progress: Progress,
    shards: Vec<ShardSources>,
}

/// What the saved tables have of one shard.
#[derive(Default)]
struct ShardSources {
    /// The newest, and the last epoch in it.
    table: Option<(Epoch, Vec<(ObjectId, Value)>)>,
    writes: BTreeMap<Epoch, Vec<Write>>,
}

pub(super) struct Replayed {
    pub gaps: Vec<Gap>,
    pub last: Epoch,
    latest: Latest,
    /// For each history that it has drawn on, which of its shards began from a whole state.
    whole: Vec<Vec<bool>>,
}

/// For each object, the latest epoch at whose start its value is known, and that value.
#[derive(Default)]
struct Latest(Map<ObjectId, (Epoch, Value)>);

impl<'a> Merger<'a> {
    pub fn new(chosen: &'a Chosen, progress: Progress) -> Merger<'a> {
        Merger {
            chosen,
            progress,
            shards: (0..chosen.point.history.shards).map(|_| ShardSources::default()).collect(),
        }
    }

    /// Takes out the tables that belong to this history.
    pub fn offer(
        &mut self,
        SavedTables { recovery_point, lineage, tables }: &mut SavedTables,
    ) -> SourcePosition {
        let (ours, theirs) = (&self.chosen.point.history, &recovery_point.history);
        let durable = tables.iter().map(|table| table.through).max().unwrap_or_default();
        let seen = Progress { durable, ..recovery_point.progress() };
        let is_apart = self.chosen.is_apart(lineage, seen, &[theirs.tag()].into());
        let fits =
            |table: &SavedTable| !is_apart && theirs.log_id == ours.log_id && table.shard < ours.shards;
        // A later view may have used the same numbers for other epochs.
        let shared = self.chosen.last_shared(theirs);
        let counts = |epoch| Some(epoch) <= shared;
        let is_apart = is_apart || tables.iter().any(|table| fits(table) && !counts(table.through));
        let tables = tables.extract_if(.., |table| fits(table) && counts(table.through));
        let mut epochs: Option<(u64, u64)> = None;
        for SavedTable { shard, through, objects, later } in tables {
            let later = (through.next().0..).map(Epoch).zip(later).take_while(|&(epoch, _)| counts(epoch));
            let (sources, later) = (&mut self.shards[shard], Vec::from_iter(later));
            epochs = epochs.max(Some((1, through.0 + later.len() as u64)));
            sources.writes.extend(later);
            if sources.table.as_ref().is_none_or(|(best, _)| *best < through) {
                sources.table = Some((through, objects));
            }
            self.progress.durable = self.progress.durable.max(through);
        }
        SourcePosition { view: theirs.tag().view.0, epochs, was_emptied: false, is_apart }
    }

    /// `extents` are those of the [`Survey`](super::survey::Survey).
    pub fn run(
        mut self,
        mut epochs: BTreeMap<Epoch, Blocks>,
        mut extents: BTreeSet<(Epoch, Epoch)>,
    ) -> Replayed {
        let mut rebuilt = BTreeSet::from_iter(epochs.keys().copied());
        let Progress { log_start, durable: mut last, .. } = self.progress;
        let is_whole =
            |&(first, last): &(Epoch, Epoch)| (first.0..=last.0).all(|it| rebuilt.contains(&Epoch(it)));
        let log_is_whole = is_whole(&(log_start, last));
        extents.retain(|&(first, _)| first <= log_start);
        extents.insert((log_start, last));
        let base = extents.iter().copied().rfind(is_whole);
        let (oldest_needed, _) = base.or(extents.first().copied()).expect("one was inserted");
        // The last epochs count only as far as they are whole. But a shard that is lost holds no other back.
        let kept =
            Vec::from_iter(self.shards.iter().filter(|sources| log_is_whole || sources.table.is_some()));
        let in_tables =
            |epoch| !kept.is_empty() && kept.iter().all(|sources| sources.writes.contains_key(&epoch));
        while rebuilt.contains(&last.next()) || in_tables(last.next()) {
            last = last.next();
        }

        let whole = self.shards.iter().map(|sources| base.is_some() || sources.table.is_some()).collect();
        let (mut latest, mut firsts, mut starts) = (Latest::default(), Vec::new(), Vec::new());
        for sources in &mut self.shards {
            let table = sources.table.take().filter(|_| !log_is_whole);
            starts.push(table.as_ref().map_or(oldest_needed, |(through, _)| through.next()));
            let (through, objects) = table.unwrap_or((before(log_start), Vec::new()));
            objects.into_iter().for_each(|(object, value)| latest.note(object, through.next(), value));
            for (&epoch, writes) in
                sources.writes.iter_mut().filter(|(it, _)| (through.next()..=last).contains(it))
            {
                latest.write(epoch, std::mem::take(writes));
            }
            firsts.push(through.next());
        }
        let first = starts.iter().copied().min().unwrap_or(log_start);
        epochs.retain(|epoch, _| (first..=last).contains(epoch));
        for (epoch, blocks) in epochs {
            if latest.replay(epoch, blocks, &starts).is_none() {
                rebuilt.remove(&epoch);
            }
        }
        Replayed { gaps: self.gaps(&firsts, last, &rebuilt), last, latest, whole: vec![whole] }
    }

    /// Each shard needs the epochs from its own first on. A gap may be very long, so only its ends are looked at.
    fn gaps(&self, firsts: &[Epoch], last: Epoch, rebuilt: &BTreeSet<Epoch>) -> Vec<Gap> {
        let found = self.shards.iter().flat_map(|sources| sources.writes.keys()).chain(rebuilt);
        let mut turns = BTreeSet::from_iter(found.flat_map(|&epoch| [epoch, epoch.next()]));
        turns.extend(firsts.iter().chain([&last.next()]));
        turns.retain(|&epoch| epoch <= last.next());
        let mut gaps: Vec<Gap> = Vec::new();
        for (&from, &end) in
            turns.iter().zip(turns.iter().skip(1)).filter(|(from, _)| !rebuilt.contains(from))
        {
            let lacks = |(sources, first): &(&ShardSources, &Epoch)| {
                **first <= from && !sources.writes.contains_key(&from)
            };
            let shards = (self.shards.iter().zip(firsts).filter(lacks).count(), self.shards.len());
            match gaps.last_mut() {
                Some(gap) if gap.last + 1 == from.0 && gap.shards == shards => gap.last = before(end).0,
                _ => {
                    gaps.extend((shards.0 > 0).then_some(Gap { first: from.0, last: before(end).0, shards }))
                }
            }
        }
        gaps
    }
}

impl Latest {
    /// A shard takes nothing from before its first epoch: the object's deletion may have been trimmed since.
    fn replay(&mut self, epoch: Epoch, blocks: Vec<Vec<u8>>, firsts: &[Epoch]) -> Option<()> {
        let mut by_shard =
            Vec::from_iter(firsts.iter().map(|&first| (first <= epoch).then(ShardUpdate::default)));
        block::merge(blocks, &mut by_shard)?;
        for (update, &first) in by_shard.into_iter().zip(firsts) {
            let ShardUpdate { writes, checkpoint } = update.unwrap_or_default();
            for entry in checkpoint.into_iter().filter(|entry| entry.epoch >= first) {
                self.note(entry.object, entry.epoch, entry.value);
            }
            self.write(epoch, writes.to_vec());
        }
        Some(())
    }

    fn write(&mut self, epoch: Epoch, writes: Vec<Write>) {
        writes.into_iter().for_each(|write| self.note(write.object, epoch.next(), write.value));
    }

    fn note(&mut self, object: ObjectId, at_start_of: Epoch, value: Value) {
        let known = self.0.entry(object).or_default();
        if known.0 < at_start_of {
            *known = (at_start_of, value);
        }
    }
}

impl Replayed {
    /// Whether an object that it knows nothing of may exist.
    pub fn lacks_a_beginning(&self) -> bool {
        self.whole.iter().all(|shards| shards.contains(&false))
    }

    /// Takes such objects from an earlier state of the same cluster. Its last epochs before the `parting` were logged again
    /// by a later view, and may be in a gap there, so its values from those may be the newest too.
    pub fn fall_back_on(&mut self, older: Replayed, parting: Epoch) {
        for (object, (epoch, value)) in older.latest.0 {
            let is_settled = self.whole.iter().any(|shards| shards[object.shard(shards.len())]);
            if !is_settled && (epoch <= parting || !self.latest.0.contains_key(&object)) {
                self.latest.note(object, epoch, value);
            }
        }
        self.whole.extend(older.whole);
    }

    pub fn into_objects(self) -> Vec<(ObjectId, Value)> {
        let mut objects =
            Vec::from_iter(self.latest.0.into_iter().map(|(object, (_, value))| (object, value)));
        objects.retain(|(object, value)| !value.is_empty() && !object.is_internal());
        objects.sort_unstable_by_key(|&(object, _)| object);
        objects
    }
}
