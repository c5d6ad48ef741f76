//! Reading fragment batches back, for a recovery, the load, the audit or the scrub.
//!
//! Invariant: a read proves damage only to a batch that it was made for, and that the index still has in the place
//! that was read. Anything else may have changed while the disk took its time.

use super::record::{self, Address, DiskRecord, Key, OtherVersion};
use super::{DiskPlace, FragmentStore, LogMarks};
use crate::context::Context;
use crate::types::disk::{ALIGN, File, Op, OpId};
use crate::types::recovery_point::{Span, ViewTag};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// A long read goes in pieces, so that a slow disk can be told from one that hangs.
const PIECE_BYTES: usize = 256 << 10;

/// A read that is under way.
pub(in crate::log) struct Reading {
    pieces: VecDeque<OpId>,
    start: Address,
    pages: Vec<u8>,
    pub(super) len: u64,
    expected: Vec<(Key, DiskPlace)>,
}

pub(in crate::log) struct ReadBack<'a> {
    pub intact: BTreeMap<Key, &'a [u8]>,
    pub found_damage: bool,
}

impl Reading {
    /// Reads the first of these batches, and those that lie right behind it, up to about `most_bytes`.
    pub(super) fn of_stretch<'a>(
        cx: &mut Context,
        mut batches: impl Iterator<Item = (&'a Key, &'a DiskPlace)>,
        most_bytes: u64,
    ) -> Option<Reading> {
        let (&key, &first) = batches.next()?;
        let (mut expected, mut end) = (vec![(key, first)], first.end());
        for (&key, &place) in batches {
            // A record with no batches may lie between.
            let adjoins =
                place.segment == first.segment && (first.offset..=end + ALIGN as u64).contains(&place.offset);
            if !adjoins || (place.end() > end && place.end() - first.offset > most_bytes) {
                break;
            }
            expected.push((key, place));
            end = end.max(place.end());
        }
        Some(Reading::begin(cx, first.segment, first.offset, end - first.offset, expected))
    }

    pub(super) fn begin(
        cx: &mut Context,
        segment: u32,
        offset: u64,
        len: u64,
        expected: Vec<(Key, DiskPlace)>,
    ) -> Reading {
        let start = Address { node: cx.me, segment, offset };
        let pieces = (0..len.max(1)).step_by(PIECE_BYTES).map(|done| {
            let read = Op::Read { offset: offset + done, len: PIECE_BYTES.min((len - done) as usize) };
            cx.disk(File::Segment(segment), read)
        });
        Reading { pieces: pieces.collect(), start, pages: Vec::new(), len, expected }
    }

    /// It then ends only once all that it has read is durable.
    pub(super) fn then_sync(&mut self, cx: &mut Context, segment: u32) {
        let sync = Op::Write { offset: 0, data: Vec::new(), sync: true };
        self.pieces.push_back(cx.disk(File::Segment(segment), sync));
    }

    pub fn next_piece(&self) -> Option<OpId> {
        self.pieces.front().copied()
    }

    /// Takes what the operation read, if it is the next piece. Returns whether it was the last.
    pub fn ends_with(&mut self, op: OpId, data: &[u8]) -> bool {
        if self.pieces.pop_front_if(|next| *next == op).is_some() {
            self.pages.extend_from_slice(data);
        }
        self.pieces.is_empty()
    }

    pub(super) fn records(&self, cx: &Context) -> Result<Vec<DiskRecord<'_>>, OtherVersion> {
        record::read_all(cx.settings.disk_salt, self.start, &self.pages)
    }

    /// Of a whole segment: what a hub has marked in it. The file may have grown, or the size of segments have changed.
    pub(super) fn lent_mark(&self, cx: &Context) -> Option<Key> {
        let ends = [self.pages.len(), cx.settings.limits.segment_bytes as usize];
        let pages = ends.into_iter().filter_map(|end| self.pages.get(end.checked_sub(ALIGN)?..end));
        pages.filter_map(|page| LogMarks::read(cx.settings.disk_salt, cx.me, page)?.held).max()
    }

    pub(super) fn weight(&self) -> u64 {
        self.expected.iter().map(|(_, place)| u64::from(place.weight)).sum()
    }

    pub(super) fn last_key(&self) -> Option<Key> {
        self.expected.last().map(|&(key, _)| key)
    }
}

impl FragmentStore {
    /// Reads the first of these epochs, and as many of the rest as lie right behind it.
    pub fn read(&self, cx: &mut Context, tag: ViewTag, epochs: Span) -> Option<Reading> {
        let batches = self.index.range((tag, epochs.first)..=(tag, epochs.last));
        self.holds(tag, epochs.first).then(|| Reading::of_stretch(cx, batches, u64::MAX))?
    }

    /// Forgets the batches that the read proves damaged.
    pub fn finish_read<'a>(&mut self, cx: &mut Context, reading: &'a Reading) -> ReadBack<'a> {
        let records = reading.records(cx).into_iter().flatten();
        let intact = BTreeMap::from_iter(records.flat_map(|record| record.batches));
        let is_damaged = |(key, place): &&(Key, DiskPlace)| {
            self.index.get(key) == Some(place) && !intact.contains_key(key)
        };
        let damaged = BTreeSet::from_iter(reading.expected.iter().filter(is_damaged).map(|&(key, _)| key));
        if !damaged.is_empty() {
            self.forget_damaged(cx, &damaged);
        }
        ReadBack { intact, found_damage: !damaged.is_empty() }
    }

    pub fn forget_damaged(&mut self, cx: &mut Context, damaged: &BTreeSet<Key>) {
        self.marks.note_damaged(damaged.last().copied());
        self.damaged += damaged.len() as u64;
        self.retain(cx, |tag, epoch| !damaged.contains(&(tag, epoch)));
    }
}
