//! The files that hold records: which to write next, and which to reuse or remove.
//!
//! Overwriting a file is about twice as fast as growing one, so segments are allocated ahead and recycled.
//! Removing one can hold up the whole disk while its blocks are discarded, so a surplus goes slowly.
//!
//! Invariant: a file's length is what the disk has confirmed, so the free ones are room that no other program can take.

use super::segment_files::SegmentFiles;
use crate::context::Context;
use crate::types::Time;
use crate::types::disk::{ALIGN, File, NO_ROOM, Op, OpId};
use std::collections::BTreeMap;
use std::time::Duration;

/// So many segments are kept free, once the log has four times as many. A new view and a step of a checkpoint must be written
/// even if another program has taken all the free space.
const MOST_SPARES: u64 = 4;

#[derive(Default)]
pub(super) struct Segments {
    /// No file is removed meanwhile.
    pub are_kept: bool,
    files: SegmentFiles,
    /// Where the next record goes.
    end: Option<(u32, u64)>,
    /// How full the current segment gets before the next is made ready. All members fill theirs in step, so
    /// this is random: those that share a disk would otherwise all write their zeros at the same moment.
    prepare_at: Option<u64>,
    /// The same two of a second open segment, while that is set aside.
    other_end: (Option<(u32, u64)>, Option<u64>),
    /// When the next surplus segment is due to go, or the next spare to come.
    tend_at: Option<Time>,
    /// How many free ones it should have.
    spares: usize,
    allocating: Vec<(OpId, u32)>,
    /// The disk has had no room for one, and is not asked again before then.
    allocates_from: Time,
    /// It has not been asked for one since the start, so it may be as full as it was before.
    is_untried: bool,
    /// `Some` while a record that does not fit makes its segment grow, so that no end of one goes unused. With the bytes of
    /// such growth, less those of the free segments that were removed for it.
    packing: Option<i64>,
}

impl Segments {
    pub fn found(&mut self, segment: u32, len: u64, serial: u64) {
        self.files.add(segment, len, serial);
        self.is_untried = true;
    }

    pub fn retain(&mut self, segment: u32) {
        self.files.change(segment, |file| file.uses += 1);
    }

    pub fn release(&mut self, segment: u32) {
        self.files.change(segment, |file| file.uses -= 1);
    }

    pub fn bytes(&self) -> u64 {
        self.files.bytes()
    }

    pub fn free_bytes(&self) -> u64 {
        self.files.unused_bytes()
    }

    /// What would be free, if each of these were released.
    pub fn free_bytes_without(&self, released: impl Iterator<Item = u32>) -> u64 {
        let mut times = BTreeMap::<u32, usize>::new();
        released.for_each(|segment| *times.entry(segment).or_default() += 1);
        let freed = times
            .into_iter()
            .filter_map(|(segment, times)| self.files.get(segment).filter(|it| it.uses == times));
        self.free_bytes() + freed.map(|file| file.len).sum::<u64>()
    }

    pub fn count(&self) -> usize {
        self.files.len()
    }

    /// Its length, if anything in it is needed.
    pub fn len_in_use(&self, segment: u32) -> Option<u64> {
        self.files.get(segment).filter(|file| file.uses > 0).map(|file| file.len)
    }

    pub fn set_packing(&mut self, packs: bool) {
        self.packing = packs.then(|| self.packing.unwrap_or(0));
    }

    /// Whether a record of this length goes in the open segment. If the disk `has_refused` one, a free segment is better than growth.
    pub fn takes(&self, cx: &Context, len: u64, has_refused: bool) -> bool {
        let Some((segment, offset)) = self.end else { return false };
        let rest = self.files.len_of(segment).saturating_sub(offset);
        let for_label = if self.allocates_from > Time(0) { ALIGN as u64 } else { 0 };
        match has_refused {
            true => len <= rest || !self.has_spare(),
            false => {
                offset + len <= cx.settings.limits.segment_bytes || self.packing.is_some() && rest > for_label
            }
        }
    }

    /// Whether a record of this length would take the last page that is held, on a disk that `has_refused` a record or a
    /// segment, or may have before the start.
    pub fn would_be_spent_by(&self, len: u64, has_refused: bool) -> bool {
        let is_last = |(segment, offset)| offset + len >= self.files.len_of(segment);
        let may_be_full = has_refused || self.allocates_from > Time(0) || self.is_untried;
        may_be_full && self.end.is_some_and(is_last) && !self.has_spare()
    }

    pub fn has_spare(&self) -> bool {
        self.spare().is_some()
    }

    /// Otherwise packed segments would take new space, while free ones hold what they will never be needed for.
    fn make_up_for_growth(&mut self, cx: &mut Context) {
        while let Some(grown @ 1..) = self.packing
            && let Some(oldest) = self.oldest_of_several_free()
        {
            self.packing = Some(grown - self.files.len_of(oldest) as i64);
            self.remove(cx, oldest);
        }
    }

    /// The open segment, and where its next record goes.
    pub fn end(&self) -> Option<(u32, u64)> {
        self.end
    }

    /// Sets the open segment aside, and goes on with the one that was.
    pub fn change_ends(&mut self) {
        (self.end, self.prepare_at) = std::mem::replace(&mut self.other_end, (self.end, self.prepare_at));
    }

    pub fn close_other_end(&mut self) {
        self.other_end = (None, None);
    }

    /// Moves on to that segment, whose first record has this serial number.
    pub fn open_at(&mut self, cx: &mut Context, segment: u32, serial: u64) {
        self.files.change(segment, |file| file.serial = serial);
        self.resume(cx, segment, 0);
    }

    /// The next record goes here.
    pub fn resume(&mut self, cx: &mut Context, segment: u32, offset: u64) {
        self.end = Some((segment, offset));
        self.prepare_at = Some(cx.rng.u64(..=cx.settings.limits.segment_bytes * 7 / 8));
    }

    /// Goes back to where a record that the disk has refused was to follow.
    pub fn take_back(&mut self, end: Option<(u32, u64)>) -> bool {
        self.end = end.filter(|&(segment, _)| self.len_in_use(segment).is_some());
        self.end.is_some()
    }

    /// Takes the next bytes of the current segment.
    pub fn append(&mut self, len: u64) -> (u32, u64) {
        let (segment, offset) = self.end.expect("a segment is open");
        self.end = Some((segment, offset + len));
        (segment, offset)
    }

    /// A write has ended there. A very large record has made the file grow.
    pub fn note_written(&mut self, cx: &mut Context, segment: u32, end: u64) {
        let growth = end.saturating_sub(self.files.len_of(segment));
        self.files.change(segment, |file| file.len += growth);
        self.packing = self.packing.map(|grown| grown + growth as i64);
        self.make_up_for_growth(cx);
    }

    /// Allocates ahead. Call it after a write, so that the write does not wait for it.
    pub fn prepare(&mut self, cx: &mut Context) {
        let Some((segment, offset)) = self.end else { return };
        self.allocate(cx, segment);
        if self.prepare_at.take_if(|&mut at| offset > at).is_some() {
            let next = self.next();
            self.allocate(cx, next);
        }
        if cx.store.is_none() && self.lacks_spare(cx) {
            self.add_spare(cx);
        }
    }

    pub fn disk_done(&mut self, cx: &mut Context, op: OpId, answer: &[u8]) {
        let Some(at) = self.allocating.iter().position(|&(allocation, _)| allocation == op) else { return };
        let (_, segment) = self.allocating.swap_remove(at);
        self.is_untried = false;
        if answer == [NO_ROOM] {
            self.allocates_from = cx.now + cx.settings.timing.suspect_after;
        } else {
            self.allocates_from = Time(0);
            self.files.change(segment, |file| file.len = file.len.max(cx.settings.limits.segment_bytes));
        }
    }

    /// For a log of so many bytes, wherever they lie. Members in a store all write at the same moments, so their spares come by [`Segments::tick`].
    pub fn fit_spares_to(&mut self, cx: &mut Context, log_bytes: u64) {
        let spares = (log_bytes / cx.settings.limits.segment_bytes / 4).min(MOST_SPARES) as usize;
        if std::mem::replace(&mut self.spares, spares) != spares {
            self.plan_tending(cx);
        }
    }

    fn lacks_spare(&self, cx: &Context) -> bool {
        let len = cx.settings.limits.segment_bytes;
        self.packing.is_none()
            && self.free_bytes() / len + (self.allocating.len() as u64) < self.spares as u64
            && cx.disk_space.free_bytes() / 8 > len
    }

    /// Unless the disk has just refused one.
    pub fn add_spare(&mut self, cx: &mut Context) {
        if cx.now >= self.allocates_from {
            let empty = self.free().find(|&it| self.files.len_of(it) == 0 && !self.is_allocating(it));
            let spare = empty.unwrap_or_else(|| self.files.create());
            // All members of a store get theirs at about the same time, and zeros would hold up its packs.
            let len = cx.settings.limits.segment_bytes;
            let op = if cx.store.is_some() { Op::Reserve { len } } else { Op::Allocate { len } };
            self.allocating.push((cx.disk(File::Segment(spare), op), spare));
        }
    }

    pub fn is_idle(&self) -> bool {
        self.allocating.is_empty()
    }

    /// For a record that no free segment could take: one of those gives its room back. Returns whether there was one.
    pub fn give_up_spare(&mut self, cx: &mut Context) -> bool {
        self.oldest_of_several_free()
            .filter(|_| !self.are_kept)
            .map(|segment| self.remove(cx, segment))
            .is_some()
    }

    /// Call it when segments may have become free. Oversized ones go at once, and a surplus by
    /// [`Segments::tick`].
    pub fn shed(&mut self, cx: &mut Context) {
        if self.are_kept {
            return;
        }
        let is_oversized = |&segment: &u32| self.files.len_of(segment) > 2 * cx.settings.limits.segment_bytes;
        for segment in Vec::from_iter(self.free().filter(is_oversized)) {
            self.remove(cx, segment);
        }
        self.plan_tending(cx);
    }

    fn plan_tending(&mut self, cx: &mut Context) {
        if self.tend_at.is_none() && !self.are_kept && (self.surplus().is_some() || self.lacks_spare(cx)) {
            self.tend_at = Some(cx.now + tending_pause(cx));
        }
    }

    /// Removes the free ones at once, but for the spares.
    pub fn remove_surplus(&mut self, cx: &mut Context) {
        if !self.are_kept {
            let held = self.free().filter(|&segment| self.files.len_of(segment) > 0);
            Vec::from_iter(held.skip(self.spares)).into_iter().for_each(|segment| self.remove(cx, segment));
        }
    }

    /// Removes one segment or adds one, if it is time and there is still cause. Returns when to call again.
    pub fn tick(&mut self, cx: &mut Context) -> Time {
        if self.tend_at.take_if(|&mut at| at <= cx.now).is_some() {
            match self.surplus() {
                Some(segment) => self.remove(cx, segment),
                None if cx.now < self.allocates_from => return Time::NEVER,
                None if self.lacks_spare(cx) => self.add_spare(cx),
                None => {}
            }
            self.plan_tending(cx);
        }
        self.tend_at.unwrap_or(Time::NEVER)
    }

    /// The oldest free segment, if more are free than the log is likely to fill again soon.
    fn surplus(&self) -> Option<u32> {
        let is_unused = |segment: &u32| self.files.get(*segment).is_some_and(|file| file.uses == 0);
        let free = self.files.unused().len() - self.open().into_iter().flatten().filter(is_unused).count();
        let spare = ((self.files.len() - free) / 2).max(self.spares).max(3);
        self.free().next().filter(|_| free > spare)
    }

    fn remove(&mut self, cx: &mut Context, segment: u32) {
        self.files.remove(segment);
        self.allocating.retain(|&(_, other)| other != segment);
        cx.disk(File::Segment(segment), Op::Remove);
    }

    fn allocate(&mut self, cx: &mut Context, segment: u32) {
        let len = cx.settings.limits.segment_bytes;
        if self.files.len_of(segment) < len && !self.is_allocating(segment) && cx.now >= self.allocates_from {
            self.allocating.push((cx.disk(File::Segment(segment), Op::Allocate { len }), segment));
        }
    }

    fn is_allocating(&self, segment: u32) -> bool {
        self.allocating.iter().any(|&(_, other)| other == segment)
    }

    /// The oldest free one that holds room.
    fn spare(&self) -> Option<u32> {
        self.free().find(|&segment| self.files.len_of(segment) > 0)
    }

    /// Oldest first. They are reused in that order, so that each keeps its listing in the next.
    fn free(&self) -> impl Iterator<Item = u32> {
        let open = self.open();
        self.files.unused().filter(move |&segment| !open.contains(&Some(segment)))
    }

    fn oldest_of_several_free(&self) -> Option<u32> {
        let mut held = self.free().filter(|&segment| self.files.len_of(segment) > 0);
        held.next().filter(|_| held.next().is_some())
    }

    fn open(&self) -> [Option<u32>; 2] {
        [self.end, self.other_end.0].map(|end| end.map(|(segment, _)| segment))
    }

    /// The segment to open next.
    pub fn next(&mut self) -> u32 {
        let oldest = self.spare().or_else(|| self.free().next());
        oldest.unwrap_or_else(|| self.files.create())
    }
}

/// Space is given back, or taken for spares, at about half a page an epoch, since the epoch interval reflects how many nodes share
/// the disk. Random, because they all trim in the same epoch.
fn tending_pause(cx: &mut Context) -> Duration {
    let pages = cx.settings.limits.segment_bytes as f64 / ALIGN as f64;
    cx.settings.timing.epoch_interval.mul_f64(4.0 * pages * cx.rng.f64())
}
