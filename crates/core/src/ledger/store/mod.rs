//! A member's fragments on disk: one synced write for whatever bundles are waiting, and an index in memory.
//!
//! Invariant: the index lists only bundles that were synced by this process, or read back intact at its start.

mod record;
mod segments;

use super::history::{History, Horizon, Progress, Span, Tag};
use crate::disk::{ALIGN, File, Op, OpId};
use crate::io::Io;
use crate::planted::Bug;
use crate::{Effect, Round};
use record::{Key, Label, OtherVersion};
use segments::Segments;
use std::collections::BTreeMap;

/// A hub sends no more while half of this is unacknowledged, so only repeats can fill the queue.
pub(super) const QUEUE_BYTES: usize = 8 << 20;

#[derive(Default)]
pub(super) struct Store {
    segments: Segments,
    index: BTreeMap<Key, Place>,
    /// The sum of the index's weights.
    log_bytes: u64,
    /// The label for the next record.
    label: Label,
    /// The newest label on disk, and its segment.
    synced: Option<(Label, u32)>,
    queue: Vec<(Key, Vec<u8>)>,
    writing: Option<Writing>,
    /// At the start: the segment being read, and those still to read.
    loading: Option<(OpId, u32)>,
    unread: Vec<(u32, u64)>,
}

#[derive(Clone, Copy)]
struct Place {
    segment: u32,
    /// Those of the whole record.
    offset: u64,
    len: u32,
    /// This bundle's share of `len`.
    weight: u32,
}

struct Writing {
    op: OpId,
    label: Label,
    keys: Vec<Key>,
    place: Place,
}

impl Store {
    pub fn new(io: &mut Io, files: &[(File, u64)]) -> Store {
        let mut store = Store::default();
        for &(file, len) in files {
            if let File::Segment(segment) = file {
                store.segments.found(segment, len);
                store.unread.push((segment, len));
            }
        }
        store.load_next(io);
        store
    }

    pub fn is_loaded(&self) -> bool {
        self.loading.is_none()
    }

    pub fn holds(&self, tag: Tag, round: Round) -> bool {
        self.index.contains_key(&(tag, round))
    }

    /// Where the log stood when this disk was found empty, once that is on the disk.
    pub fn born(&self) -> Option<Horizon> {
        self.synced.and_then(|(label, _)| label.born)
    }

    pub fn progress(&self) -> Progress {
        self.label.progress
    }

    /// The part of [`Store::progress`] that would survive a crash.
    pub fn synced_progress(&self) -> Progress {
        self.synced.map(|(label, _)| label.progress).unwrap_or_default()
    }

    pub fn disk_bytes(&self) -> u64 {
        self.segments.bytes()
    }

    pub fn log_bytes(&self) -> u64 {
        self.log_bytes
    }

    /// The base that would free this many bytes.
    pub fn base_to_free(&self, bytes: u64) -> Round {
        let mut freed = 0;
        let trimmed = self.index.iter().take_while(|(_, place)| {
            freed += u64::from(place.weight);
            freed - u64::from(place.weight) < bytes
        });
        trimmed.map(|(&(_, round), _)| round.next()).max().unwrap_or_default()
    }

    /// The rounds of `history` that are here, in runs of about `run_bytes` at most.
    pub fn runs(&self, history: &History, run_bytes: u64) -> Vec<Span> {
        let mut runs: Vec<Span> = Vec::new();
        for (epoch, span) in history.spans(history.base) {
            let mut bytes = u64::MAX;
            for (&(_, round), place) in self.index.range((epoch.tag, span.first)..=(epoch.tag, span.last)) {
                bytes = bytes.saturating_add(place.weight.into());
                match runs.last_mut() {
                    Some(run) if run.last.next() == round && bytes <= run_bytes => run.last = round,
                    _ => {
                        runs.push(Span { first: round, last: round });
                        bytes = place.weight.into();
                    }
                }
            }
        }
        runs
    }

    /// Marks an empty disk. It does nothing to one that has been marked.
    pub fn mark_born(&mut self, horizon: Horizon) {
        self.label.born.get_or_insert(horizon);
    }

    /// Goes to disk with the next bundle, and then trims the log.
    pub fn progress_mut(&mut self) -> &mut Progress {
        &mut self.label.progress
    }

    /// Queues a bundle, unless it is on its way already. Returns false if there is no room.
    pub fn push(&mut self, tag: Tag, round: Round, bundle: Vec<u8>) -> bool {
        let key = (tag, round);
        let writing = self.writing.as_ref().is_some_and(|writing| writing.keys.contains(&key));
        if writing || self.queue.iter().any(|(queued, _)| *queued == key) {
            return true;
        }
        let room = self.queue.iter().map(|(_, bundle)| bundle.len()).sum::<usize>() < QUEUE_BYTES;
        if room {
            self.queue.push((key, bundle));
        }
        room
    }

    /// Drops the bundles that have not been written yet.
    pub fn clear_queue(&mut self) {
        self.queue.clear();
    }

    /// Writes all that is waiting, unless a write is under way.
    pub fn flush(&mut self, io: &mut Io) {
        let newborn = self.label.born.is_some() && self.born().is_none();
        if self.writing.is_some() || !self.is_loaded() || (self.queue.is_empty() && !newborn) {
            return;
        }
        self.label.serial += 1;
        let data = record::write(self.label, &self.queue);
        let keys: Vec<Key> = self.queue.drain(..).map(|(key, _)| key).collect();
        let (segment, offset) = self.segments.place(io, data.len() as u64);
        let place = Place::new(segment, offset, data.len(), keys.len());
        let op =
            io.disk(File::Segment(segment), Op::Write { offset, data, sync: !io.planted(Bug::SkipSync) });
        self.writing = Some(Writing { op, label: self.label, keys, place });
        self.segments.prepare(io);
    }

    /// Returns the bundles that the operation made durable.
    pub fn disk_done(&mut self, io: &mut Io, op: OpId, data: &[u8]) -> Vec<Key> {
        if let Some((_, segment)) = self.loading.filter(|&(loading, _)| loading == op) {
            self.load(io, segment, data);
        }
        let Some(Writing { label, keys, place, .. }) = self.writing.take_if(|writing| writing.op == op)
        else {
            return Vec::new();
        };
        keys.iter().for_each(|&key| self.insert(key, place));
        let trims = label.progress.base != self.synced_progress().base;
        self.note_synced(label, place.segment);
        if trims {
            self.trim(io);
        }
        keys
    }

    pub fn retain(&mut self, io: &mut Io, keep: impl Fn(Tag, Round) -> bool) {
        self.index.retain(|&(tag, round), place| {
            let kept = keep(tag, round);
            if !kept {
                self.segments.release(place.segment);
                self.log_bytes -= u64::from(place.weight);
            }
            kept
        });
        if self.is_loaded() {
            self.segments.shed(io);
        }
    }

    /// Reads the first of these rounds, and as many of the rest as lie right behind it.
    pub fn read(&self, io: &mut Io, tag: Tag, rounds: Span) -> Option<OpId> {
        let first = self.index.get(&(tag, rounds.first))?;
        let mut end = first.end();
        for (_, place) in self.index.range((tag, rounds.first)..=(tag, rounds.last)) {
            if place.segment != first.segment || !(first.offset..=end).contains(&place.offset) {
                break;
            }
            end = end.max(place.end());
        }
        let read = Op::Read { offset: first.offset, len: (end - first.offset) as usize };
        Some(io.disk(File::Segment(first.segment), read))
    }

    /// The intact bundles in what a [`Store::read`] returned.
    pub fn bundles_in(pages: &[u8]) -> BTreeMap<Key, &[u8]> {
        record::read_all(pages).into_iter().flatten().flat_map(|record| record.bundles).collect()
    }

    /// Only a base that is on the disk may trim: a node must be able to explain what it no longer holds.
    fn trim(&mut self, io: &mut Io) {
        let Progress { view, base, .. } = self.synced_progress();
        self.retain(io, |tag, round| round >= base || tag.view > view);
    }

    fn load_next(&mut self, io: &mut Io) {
        self.loading = self.unread.pop().map(|(segment, len)| {
            let read = Op::Read { offset: 0, len: (len as usize).next_multiple_of(ALIGN) };
            (io.disk(File::Segment(segment), read), segment)
        });
    }

    fn load(&mut self, io: &mut Io, segment: u32, pages: &[u8]) {
        let records = match record::read_all(pages) {
            Ok(records) => records,
            Err(OtherVersion(version)) => {
                let ours = record::VERSION;
                return io.effects.push(Effect::Stop(format!(
                    "the data directory has ledger format {version}, and this program reads format {ours}; \
                     run the release that wrote it"
                )));
            }
        };
        for record in records {
            let place = Place::new(segment, record.offset as u64, record.len, record.bundles.len());
            record.bundles.iter().for_each(|&(key, _)| self.insert(key, place));
            if self.synced.is_none_or(|(newest, _)| newest.serial < record.label.serial) {
                self.note_synced(record.label, segment);
            }
        }
        self.load_next(io);
        if let Some((label, _)) = self.synced.filter(|_| self.is_loaded()) {
            self.label = label;
            self.trim(io);
        }
    }

    fn insert(&mut self, key: Key, place: Place) {
        self.segments.retain(place.segment);
        self.log_bytes += u64::from(place.weight);
        if let Some(old) = self.index.insert(key, place) {
            self.segments.release(old.segment);
            self.log_bytes -= u64::from(old.weight);
        }
    }

    fn note_synced(&mut self, label: Label, segment: u32) {
        self.segments.retain(segment);
        if let Some((_, old)) = self.synced.replace((label, segment)) {
            self.segments.release(old);
        }
    }
}

impl Place {
    fn new(segment: u32, offset: u64, len: usize, bundles: usize) -> Place {
        Place { segment, offset, len: len as u32, weight: (len / bundles.max(1)) as u32 }
    }

    fn end(&self) -> u64 {
        self.offset + u64::from(self.len)
    }
}
