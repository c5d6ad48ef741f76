//! Reading fragment batches back, for a recovery, the load, the audit or the scrub.
//!
//! Invariant: a read proves damage only to a batch that it was made for, and that the index still has in the place
//! that was read. Anything else may have changed while the disk took its time.

use super::record::{self, Address, DiskRecord, Key, OtherVersion};
use super::{DiskPlace, FragmentStore, LogMarks};
use crate::context::Context;
use crate::log::shared::layout;
use crate::types::disk::{ALIGN, File, Op, OpId, StoreFile, StoreReaders};
use crate::types::recovery_point::{Span, ViewTag};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// A long read goes in pieces, so that a slow disk can be told from one that hangs.
const PIECE_BYTES: usize = 256 << 10;

/// A read that is under way.
pub(in crate::log) struct Reading {
    pieces: VecDeque<OpId>,
    /// `None` for slices in a store. Those are read end to end.
    start: Option<Address>,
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
        readers: StoreReaders,
    ) -> Option<Reading> {
        let (&key, &first) = batches.next()?;
        let segment = match first.file {
            File::Kept(file) => {
                return Some(Reading::of_slices(cx, file, (key, first), batches, most_bytes, readers));
            }
            _ => first.own_segment()?,
        };
        let (mut expected, mut end) = (vec![(key, first)], first.end());
        for (&key, &place) in batches {
            // A record with no batches may lie between.
            let adjoins =
                place.file == first.file && (first.offset..=end + ALIGN as u64).contains(&place.offset);
            if !adjoins || (place.end() > end && place.end() - first.offset > most_bytes) {
                break;
            }
            expected.push((key, place));
            end = end.max(place.end());
        }
        Some(Reading::begin(cx, segment, first.offset, end - first.offset, expected))
    }

    fn of_slices<'a>(
        cx: &mut Context,
        file: StoreFile,
        first: (Key, DiskPlace),
        rest: impl Iterator<Item = (&'a Key, &'a DiskPlace)>,
        most_bytes: u64,
        readers: StoreReaders,
    ) -> Reading {
        let (mut expected, mut len) = (vec![first], u64::from(first.1.len));
        for (&key, &place) in rest.take_while(|(_, place)| place.file == first.1.file) {
            if len + u64::from(place.len) > most_bytes {
                break;
            }
            expected.push((key, place));
            len += u64::from(place.len);
        }
        // However short, each takes the disk as long as a page.
        let (mut pieces, mut ranges, mut bytes) = (VecDeque::new(), Vec::new(), 0);
        let mut read =
            |ranges| pieces.push_back(cx.disk(File::StoreReads, Op::ReadStore { file, ranges, readers }));
        for (_, place) in &expected {
            for done in (0..place.len).step_by(PIECE_BYTES) {
                if bytes >= PIECE_BYTES {
                    read(std::mem::take(&mut ranges));
                    bytes = 0;
                }
                let len = (place.len - done).min(PIECE_BYTES as u32);
                ranges.push((place.offset + u64::from(done), len));
                bytes += ALIGN.max(len as usize);
            }
        }
        read(ranges);
        Reading { pieces, start: None, pages: Vec::new(), len, expected }
    }

    pub(super) fn begin(
        cx: &mut Context,
        segment: u32,
        offset: u64,
        len: u64,
        expected: Vec<(Key, DiskPlace)>,
    ) -> Reading {
        let start = Some(Address { node: cx.me, segment, offset });
        let pieces = (0..len.max(1)).step_by(PIECE_BYTES).map(|done| {
            let read = Op::Read { offset: offset + done, len: PIECE_BYTES.min((len - done) as usize) };
            cx.disk(File::Segment(segment), read)
        });
        Reading { pieces: pieces.collect(), start, pages: Vec::new(), len, expected }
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
        self.start.map_or(Ok(Vec::new()), |start| record::read_all(cx.settings.disk_salt, start, &self.pages))
    }

    pub(super) fn intact(&self, cx: &Context) -> BTreeMap<Key, &[u8]> {
        if self.start.is_some() {
            return self.records(cx).into_iter().flatten().flat_map(|record| record.batches).collect();
        }
        let mut rest = &self.pages[..];
        let batches = self.expected.iter().filter_map(|&(key, place)| {
            let slice = rest.split_off(..place.len as usize)?;
            Some((key, layout::batch_in(cx.settings.disk_salt, key, cx.me, slice)?))
        });
        batches.collect()
    }

    pub(super) fn keys(&self) -> impl Iterator<Item = Key> {
        self.expected.iter().map(|&(key, _)| key)
    }

    /// Of a whole segment: what a hub of format 30 has marked in it. The file may have grown, or the size of segments have changed.
    pub(super) fn lent_mark(&self, cx: &Context) -> Option<Key> {
        let ends = [self.pages.len(), cx.settings.limits.segment_bytes as usize];
        let pages = ends.into_iter().filter_map(|end| self.pages.get(end.checked_sub(ALIGN)?..end));
        pages.filter_map(|page| LogMarks::read(cx.settings.disk_salt, cx.me, page)?.held).max()
    }

    pub(super) fn weight(&self) -> u64 {
        self.expected.iter().map(|(_, place)| u64::from(place.weight)).sum()
    }
}

impl FragmentStore {
    /// Reads the first of these epochs, and as many of the rest as lie right behind it, up to about `most_bytes`.
    pub fn read(
        &self,
        cx: &mut Context,
        tag: ViewTag,
        epochs: Span,
        most_bytes: u64,
        readers: StoreReaders,
    ) -> Option<Reading> {
        let batches = self.index.range((tag, epochs.first)..=(tag, epochs.last));
        self.holds(tag, epochs.first).then(|| Reading::of_stretch(cx, batches, most_bytes, readers))?
    }

    /// Forgets the batches that the read proves damaged, and the slices that it makes suspects.
    pub fn finish_read<'a>(&mut self, cx: &mut Context, reading: &'a Reading) -> ReadBack<'a> {
        let intact = reading.intact(cx);
        let is_damaged = |(key, place): &&(Key, DiskPlace)| {
            self.index.get(key) == Some(place) && !intact.contains_key(key)
        };
        let damaged = BTreeSet::from_iter(reading.expected.iter().filter(is_damaged).map(|&(key, _)| key));
        let found_damage = !damaged.is_empty() && reading.start.is_some();
        if found_damage {
            self.forget_damaged(cx, &damaged);
        } else if !damaged.is_empty() {
            self.drop_batches(cx, damaged.iter().map(|&key| key..=key));
            self.sharing.suspect(damaged);
        }
        ReadBack { intact, found_damage }
    }

    pub fn forget_damaged(&mut self, cx: &mut Context, damaged: &BTreeSet<Key>) {
        self.marks.note_damaged(damaged.last().copied());
        self.damaged += damaged.len() as u64;
        self.drop_batches(cx, damaged.iter().map(|&key| key..=key));
    }
}
