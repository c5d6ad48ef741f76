//! From tables and fragments to objects.
//!
//! Each table, write and checkpoint's entry says what an object held at some moment, and the latest moment wins. Without a
//! gap that is what a home would load. With one, an object has the newest value that is left of it.
//!
//! The gap may hold the checkpoint that moved the log's start. So a shard then goes back to the newest whole
//! state that an older source gives. It goes no further, nor to what every disk has trimmed, for deleted keys would return.

use super::SavedTables;
use super::findings::{Gap, SourcePosition};
use super::lineage::Chosen;
use crate::log::block;
use crate::log::fragments::Blocks;
use crate::log::objects::{overlapping, range_of};
use crate::log::replica::SavedTable;
use crate::table::{Map, PackedTable};
use crate::types::messages::{ShardUpdate, Write};
use crate::types::recovery_point::{Progress, before};
use crate::types::{Epoch, Format, ObjectId, Value};
use std::collections::{BTreeMap, BTreeSet};

const MOST_SHARDS: usize = 1 << 12;

pub(super) struct Merger<'a> {
    chosen: &'a Chosen,
    pub progress: Progress,
    shards: Vec<ShardSources<'a>>,
}

/// What the saved tables have of one shard.
#[derive(Default)]
struct ShardSources<'a> {
    /// The newest, and the last epoch in it.
    table: Option<(Epoch, &'a PackedTable)>,
    writes: BTreeMap<Epoch, Vec<Write>>,
}

/// A value that some object once had. It is never empty, or the protocol's own.
pub struct LoggedValue<'a> {
    pub value: &'a [u8],
    /// The start of its *stretch*: nothing is lost between this moment and one at which the object had the value.
    pub since: Moment,
}

pub(super) struct Replayed {
    pub gaps: Vec<Gap>,
    pub last: Epoch,
    pub whole_shards: Vec<bool>,
    latest: Latest,
    /// For each history that it has drawn on, where the newest whole state of each shard begins. An object of which nothing
    /// is known from then on had been deleted.
    beginnings: Vec<Vec<Option<Moment>>>,
    /// From here on, all that any shard lacks is among the `gaps`.
    accounted_from: Epoch,
}

/// The start of an epoch. Later ones are greater, in whichever of a cluster's logs they lie.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Moment {
    /// The view that began the log.
    pub log: u64,
    pub epoch: u64,
}

/// For each object, the latest moment at which its value is known, and that value.
struct Latest {
    /// The one that is being replayed.
    log: u64,
    format: Format,
    objects: Map<ObjectId, (Moment, Value)>,
}

impl<'a> Merger<'a> {
    /// Tables of one log may be of different numbers of shards. It works with shards that divide them all.
    pub fn new(chosen: &'a Chosen, progress: Progress, saved: &[SavedTables]) -> Merger<'a> {
        let history = &chosen.point.history;
        let of_this_log = saved.iter().filter(|saved| saved.recovery_point.history.log_id == history.log_id);
        let counts = BTreeSet::from_iter(of_this_log.flat_map(|saved| &saved.tables).map(|table| table.id.1));
        let shards = counts.into_iter().fold(history.shards, |shards, count| {
            (shards..=MOST_SHARDS).step_by(shards).find(|more| more.is_multiple_of(count)).unwrap_or(shards)
        });
        Merger { chosen, progress, shards: (0..shards).map(|_| ShardSources::default()).collect() }
    }

    /// Takes the tables that belong to this history.
    pub fn offer(
        &mut self,
        SavedTables { recovery_point, lineage, tables }: &'a SavedTables,
    ) -> SourcePosition {
        let (ours, theirs) = (&self.chosen.point.history, &recovery_point.history);
        let durable = tables.iter().map(|table| table.through).max().unwrap_or_default();
        let seen = Progress { durable, ..recovery_point.progress() };
        let is_apart = self.chosen.is_apart(lineage, seen, &[theirs.tag()].into());
        let shards = self.shards.len();
        let fits = |&SavedTable { id: (shard, count), .. }: &SavedTable| {
            !is_apart && theirs.log_id == ours.log_id && shard < count && shards.is_multiple_of(count)
        };
        // A later view may have used the same numbers for other epochs.
        let shared = self.chosen.last_shared(theirs);
        let counts = |epoch| Some(epoch) <= shared;
        let is_apart = is_apart || tables.iter().any(|table| fits(table) && !counts(table.through));
        let tables = tables.iter().filter(|table| fits(table) && counts(table.through));
        let mut epochs: Option<(u64, u64)> = None;
        for &SavedTable { id: (number, count), through, ref objects, ref later } in tables {
            let later = (through.next().0..).map(Epoch).zip(later).take_while(|&(epoch, _)| counts(epoch));
            epochs = epochs.max(Some((1, through.0 + later.clone().count() as u64)));
            for shard in overlapping(number, count, shards) {
                let (sources, is_its) =
                    (&mut self.shards[shard], |it: &&Write| it.object.shard(shards) == shard);
                let own = |writes: &[Write]| writes.iter().filter(is_its).cloned().collect();
                sources.writes.extend(later.clone().map(|(epoch, writes)| (epoch, own(writes))));
                if sources.table.as_ref().is_none_or(|(best, _)| *best < through) {
                    sources.table = Some((through, objects));
                }
            }
            self.progress.durable = self.progress.durable.max(through);
        }
        let is_too_old = !is_apart && self.chosen.is_too_old(seen);
        SourcePosition {
            view: theirs.tag().view.0,
            epochs,
            was_emptied: false,
            lacks_store: false,
            is_apart,
            is_too_old,
        }
    }

    /// `extents` and `floor` are those of the [`Survey`](super::survey::Survey).
    pub fn run(
        mut self,
        mut epochs: BTreeMap<Epoch, Blocks>,
        mut extents: BTreeSet<(Epoch, Epoch)>,
        floor: Epoch,
        parting: Option<Epoch>,
        watch: &mut dyn FnMut(LoggedValue),
    ) -> Replayed {
        let mut rebuilt = BTreeSet::from_iter(epochs.keys().copied());
        let Progress { log_start, durable: mut last, .. } = self.progress;
        let is_whole =
            |&(first, last): &(Epoch, Epoch)| (first.0..=last.0).all(|it| rebuilt.contains(&Epoch(it)));
        let log_is_whole = is_whole(&(log_start, last));
        extents.retain(|&(first, _)| first <= log_start);
        extents.insert((log_start, last));
        let mut base = extents.iter().copied().rfind(is_whole);
        let oldest_needed = base.map_or(floor.min(log_start), |(first, _)| first);
        // The last epochs count only as far as they are whole. But a shard that is lost holds no other back.
        let kept =
            Vec::from_iter(self.shards.iter().filter(|sources| log_is_whole || sources.table.is_some()));
        let in_tables =
            |epoch| !kept.is_empty() && kept.iter().all(|sources| sources.writes.contains_key(&epoch));
        let goes_on_to =
            |epoch| parting.is_none_or(|it| epoch < it) && (rebuilt.contains(&epoch) || in_tables(epoch));
        while goes_on_to(last.next()) {
            last = last.next();
        }

        let mut latest = Latest {
            log: self.chosen.point.history.log_id.view.0,
            format: self.chosen.point.history.format,
            objects: Map::default(),
        };
        let (mut firsts, mut after_tables) = (Vec::new(), Vec::new());
        let shards = self.shards.len();
        for (shard, sources) in self.shards.iter_mut().enumerate() {
            let table = sources.table.take().filter(|_| !log_is_whole);
            after_tables.push(table.map(|(through, _)| through.next()));
            let through = table.map_or(before(log_start), |(through, _)| through);
            let moment = latest.start_of(through.next());
            for (object, stored) in
                table.iter().flat_map(|(_, objects)| objects.within(range_of(shard, shards)))
            {
                let value = stored.to_value();
                latest.show(object, through.next(), &value, watch);
                latest.note(object, moment, value);
            }
            for (epoch, writes) in sources.writes.range(..=last) {
                writes.iter().for_each(|it| latest.show(it.object, epoch.next(), &it.value, watch));
            }
            for (&epoch, writes) in
                sources.writes.iter_mut().filter(|(it, _)| (through.next()..=last).contains(it))
            {
                latest.write(epoch, std::mem::take(writes));
            }
            firsts.push(through.next());
        }
        let starts = Vec::from_iter(after_tables.iter().map(|it| it.unwrap_or(oldest_needed)));
        let first = starts.iter().copied().min().unwrap_or(log_start);
        epochs.retain(|epoch, _| (first..=last).contains(epoch));
        let mut since = first;
        for (epoch, blocks) in epochs {
            if !rebuilt.contains(&before(epoch)) {
                since = epoch;
            }
            if latest.replay(epoch, blocks, &starts, since, watch).is_none() {
                rebuilt.remove(&epoch);
                base.take_if(|&mut (first, last)| (first..=last).contains(&epoch));
            }
        }
        let beginnings = after_tables.into_iter().map(|it| it.max(base.map(|(first, _)| first)));
        let beginnings = vec![beginnings.map(|epoch| epoch.map(|it| latest.start_of(it))).collect()];
        let accounted_from = firsts.iter().copied().max().unwrap_or(log_start);
        let whole_shards = Vec::from_iter(self.shards.iter().zip(&firsts).map(|(sources, first)| {
            (first.0..=last.0).map(Epoch).all(|it| rebuilt.contains(&it) || sources.writes.contains_key(&it))
        }));
        let gaps = self.gaps(&firsts, last, &rebuilt);
        Replayed { gaps, last, whole_shards, latest, beginnings, accounted_from }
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
    fn replay(
        &mut self,
        epoch: Epoch,
        blocks: Vec<Vec<u8>>,
        firsts: &[Epoch],
        since: Epoch,
        watch: &mut dyn FnMut(LoggedValue),
    ) -> Option<()> {
        let mut by_shard = Vec::from_iter(firsts.iter().map(|_| Some(ShardUpdate::default())));
        block::merge(blocks, self.format, &mut by_shard)?;
        let earliest = firsts.iter().copied().min();
        for (update, &first) in by_shard.into_iter().zip(firsts) {
            let ShardUpdate { writes, checkpoint } = update.unwrap_or_default();
            let writes = writes.to_vec();
            writes.iter().for_each(|it| self.show(it.object, since, &it.value, watch));
            for entry in checkpoint.iter().filter(|entry| Some(entry.epoch) >= earliest) {
                self.show(entry.object, since.min(entry.epoch), &entry.value, watch);
            }
            if epoch < first {
                continue;
            }
            for entry in checkpoint.into_iter().filter(|entry| entry.epoch >= first) {
                self.note(entry.object, self.start_of(entry.epoch), entry.value);
            }
            self.write(epoch, writes);
        }
        Some(())
    }

    fn show(&self, object: ObjectId, since: Epoch, value: &Value, watch: &mut dyn FnMut(LoggedValue)) {
        if !value.is_empty() && !block::present_id(object, self.format).is_internal() {
            watch(LoggedValue { value, since: self.start_of(since) });
        }
    }

    fn write(&mut self, epoch: Epoch, writes: Vec<Write>) {
        writes
            .into_iter()
            .for_each(|write| self.note(write.object, self.start_of(epoch.next()), write.value));
    }

    fn start_of(&self, epoch: Epoch) -> Moment {
        Moment { log: self.log, epoch: epoch.0 }
    }

    fn note(&mut self, object: ObjectId, moment: Moment, value: Value) {
        let known = self.objects.entry(block::present_id(object, self.format)).or_default();
        if known.0 < moment {
            *known = (moment, value);
        }
    }
}

impl Replayed {
    /// Adds what an earlier history of the same cluster knows. Its last epochs were logged again by a later view, and may
    /// be in a gap there, so its values may be the newest even of a shard that began from a whole state.
    pub fn merge(&mut self, older: Replayed) {
        for (object, (moment, value)) in older.latest.objects {
            self.latest.note(object, moment, value);
        }
        self.beginnings.extend(older.beginnings);
    }

    /// A value is known to have lasted until the next gap. So of two objects, one is the older only if a gap parts them.
    pub fn extend_to_gaps(&mut self) {
        let (from, end) = (self.latest.start_of(self.accounted_from), self.latest.start_of(self.last.next()));
        for (moment, _) in self.latest.objects.values_mut().filter(|(moment, _)| (from..end).contains(moment))
        {
            let next = self.gaps.get(self.gaps.partition_point(|gap| gap.last < moment.epoch));
            moment.epoch = moment.epoch.max(next.map_or(end.epoch, |gap| gap.first));
        }
    }

    pub fn into_objects(self) -> (Vec<(ObjectId, Value)>, Vec<Moment>) {
        let mut objects = Vec::from_iter(self.latest.objects);
        objects.retain(|(object, (moment, value))| {
            let is_outdated =
                |shards: &Vec<Option<Moment>>| shards[object.shard(shards.len())] > Some(*moment);
            !value.is_empty() && !object.is_internal() && !self.beginnings.iter().any(is_outdated)
        });
        objects.sort_unstable_by_key(|&(object, _)| object);
        objects.into_iter().map(|(object, (moment, value))| ((object, value), moment)).unzip()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_value_is_known_up_to_the_next_gap_and_never_across_one() {
        let mut latest = Latest { log: 1, format: Format::NEWEST, objects: Map::default() };
        (1..=10).for_each(|epoch| latest.note(ObjectId(epoch), Moment { log: 1, epoch }, Value::default()));
        let gaps = vec![Gap { first: 5, last: 6, shards: (1, 2) }];
        let mut replayed = Replayed {
            gaps,
            last: Epoch(9),
            whole_shards: Vec::new(),
            latest,
            beginnings: Vec::new(),
            accounted_from: Epoch(3),
        };
        replayed.extend_to_gaps();
        let known = Vec::from_iter((1..=10).map(|object| replayed.latest.objects[&ObjectId(object)].0.epoch));
        assert_eq!(known, [1, 2, 5, 5, 5, 6, 10, 10, 10, 10]);
    }
}
