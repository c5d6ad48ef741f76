//! The files that hold records: which to write next, and which to reuse or remove.
//!
//! Overwriting a file is about twice as fast as growing one, so segments are allocated ahead and recycled.
//! Removing one can hold up the whole disk while its blocks are discarded, so a surplus goes slowly.

use super::segment_files::SegmentFiles;
use crate::context::Context;
use crate::types::Time;
use crate::types::disk::{ALIGN, File, Op};
use std::collections::BTreeMap;
use std::time::Duration;

/// So many segments are kept free, once the log has four times as many.
const MOST_SPARES: usize = 4;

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
    /// When the next surplus segment is due to go.
    remove_at: Option<Time>,
    /// `Some` while a record that does not fit makes its segment grow, so that no end of one goes unused. With the bytes of
    /// such growth, less those of the free segments that were removed for it.
    packing: Option<i64>,
}

impl Segments {
    pub fn found(&mut self, segment: u32, len: u64, serial: u64) {
        self.files.add(segment, len, serial);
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

    fn has_room(&self, cx: &Context, len: u64) -> bool {
        self.end.is_some_and(|(_, offset)| offset + len <= cx.settings.limits.segment_bytes)
    }

    pub fn set_packing(&mut self, packs: bool) {
        self.packing = packs.then(|| self.packing.unwrap_or(0));
    }

    /// Whether a record of this length goes in the open segment.
    pub fn takes(&self, cx: &Context, len: u64) -> bool {
        let has_rest = |(segment, offset)| offset < self.files.len_of(segment);
        self.has_room(cx, len) || self.packing.is_some() && self.end.is_some_and(has_rest)
    }

    /// Otherwise packed segments would take new space, while free ones hold what they will never be needed for.
    pub fn make_up_for_growth(&mut self, cx: &mut Context) {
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

    /// Takes the next bytes of the current segment. A very large record makes the file grow.
    pub fn append(&mut self, len: u64) -> (u32, u64) {
        let (segment, offset) = self.end.expect("a segment is open");
        self.end = Some((segment, offset + len));
        let growth = (offset + len).saturating_sub(self.files.len_of(segment));
        self.files.change(segment, |file| file.len += growth);
        self.packing = self.packing.map(|grown| grown + growth as i64);
        (segment, offset)
    }

    /// Allocates ahead. Call it after a write, so that the write does not wait for it.
    pub fn prepare(&mut self, cx: &mut Context) {
        let Some((segment, offset)) = self.end else { return };
        self.allocate(cx, segment);
        if self.prepare_at.take_if(|&mut at| offset > at).is_some() {
            let next = self.next();
            self.allocate(cx, next);
        }
        // Another program may take all the free space. A new view and a checkpoint's slice must still be written.
        if self.packing.is_none()
            && self.files.unused().len() < (self.files.len() / 4).min(MOST_SPARES)
            && cx.disk_space.free_bytes() / 8 > cx.settings.limits.segment_bytes
        {
            let spare = self.files.create();
            self.allocate(cx, spare);
        }
    }

    /// A record that makes its segment grow cannot use the free ones, so they must not hold most of the room.
    pub fn hold_no_more_than(&mut self, cx: &mut Context, bytes: u64) {
        while let Some(oldest) = self.oldest_of_several_free()
            && self.free_bytes() > bytes
            && !self.are_kept
        {
            self.remove(cx, oldest);
        }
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
        self.plan_removal(cx);
    }

    fn plan_removal(&mut self, cx: &mut Context) {
        if self.remove_at.is_none() && !self.are_kept && self.surplus().is_some() {
            self.remove_at = Some(cx.now + removal_pause(cx));
        }
    }

    pub fn remove_free(&mut self, cx: &mut Context) {
        if !self.are_kept {
            Vec::from_iter(self.free()).into_iter().for_each(|segment| self.remove(cx, segment));
        }
    }

    /// Removes one segment, if it is time and the log has not grown back into it. Returns when to call again.
    pub fn tick(&mut self, cx: &mut Context) -> Time {
        if self.remove_at.take_if(|&mut at| at <= cx.now).is_some()
            && let Some(segment) = self.surplus()
        {
            self.remove(cx, segment);
            self.plan_removal(cx);
        }
        self.remove_at.unwrap_or(Time::NEVER)
    }

    /// The oldest free segment, if more are free than the log is likely to fill again soon.
    fn surplus(&self) -> Option<u32> {
        let is_unused = |segment: &u32| self.files.get(*segment).is_some_and(|file| file.uses == 0);
        let free = self.files.unused().len() - self.open().into_iter().flatten().filter(is_unused).count();
        let spare = ((self.files.len() - free) / 2).max(3);
        self.free().next().filter(|_| free > spare)
    }

    fn remove(&mut self, cx: &mut Context, segment: u32) {
        self.files.remove(segment);
        cx.disk(File::Segment(segment), Op::Remove);
    }

    fn allocate(&mut self, cx: &mut Context, segment: u32) {
        let len = cx.settings.limits.segment_bytes;
        if self.files.len_of(segment) < len {
            self.files.change(segment, |file| file.len = len);
            cx.disk(File::Segment(segment), Op::Allocate { len });
        }
    }

    /// Oldest first. They are reused in that order, so that each keeps its listing in the next.
    fn free(&self) -> impl Iterator<Item = u32> {
        let open = self.open();
        self.files.unused().filter(move |&segment| !open.contains(&Some(segment)))
    }

    fn oldest_of_several_free(&self) -> Option<u32> {
        self.free().next().filter(|_| self.free().nth(1).is_some())
    }

    fn open(&self) -> [Option<u32>; 2] {
        [self.end, self.other_end.0].map(|end| end.map(|(segment, _)| segment))
    }

    /// The segment to open next.
    pub fn next(&mut self) -> u32 {
        let oldest = self.free().next();
        oldest.unwrap_or_else(|| self.files.create())
    }
}

/// Space is given back at about half a page an epoch, since the epoch interval reflects how many nodes share
/// the disk. Random, because they all trim in the same epoch.
fn removal_pause(cx: &mut Context) -> Duration {
    let pages = cx.settings.limits.segment_bytes as f64 / ALIGN as f64;
    cx.settings.timing.epoch_interval.mul_f64(4.0 * pages * cx.rng.f64())
}
