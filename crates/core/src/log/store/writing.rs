//! Writing records, one at a time, and going on when the disk has no room for one.
//!
//! The batches of a refused record wait in their queue, unacknowledged, as on a disk that hangs. They are tried one by one, in
//! the room that the segments hold. If that fails too, only a label that frees a segment gets past them.
//!
//! Invariant: once the disk has refused room, every other record leaves a page for such a label, also after a restart.

use super::FragmentStore;
use super::record::{Address, Draft, Key, Label, Listing, RecordEntry};
use crate::context::Context;
use crate::types::disk::{ALIGN, File, NO_ROOM, Op, OpId, SharedBytes};
use crate::types::planted::Bug;
use crate::types::{Rare, Time};

/// The one record that is not yet known to be durable.
pub(super) struct Writing {
    pub op: OpId,
    pub label: Label,
    pub segment: u32,
    pub entry: RecordEntry,
    /// Where the write ends in its file.
    end: u64,
    /// The rest is for a refusal: what is to wait again, and where the record before ended.
    pub batches: Vec<(Key, SharedBytes)>,
    follows: Option<(u32, u64)>,
    /// If it opens a segment: what the one before holds.
    closed: Option<Option<Listing>>,
}

/// The disk has had no room for a record, and has taken no batch since.
pub(super) struct Refusal {
    /// From when the room that it holds did not help either.
    is_full_since: Option<Time>,
    retry_at: Time,
}

impl FragmentStore {
    /// Since when it has been unable to store for want of room.
    pub fn is_full_since(&self) -> Option<Time> {
        self.refusal.as_ref()?.is_full_since
    }

    /// Writes all that is waiting, unless a write is under way. Returns when to call again.
    pub fn write(&mut self, cx: &mut Context) -> Time {
        self.marks.write(cx);
        if self.writing.is_some() || !self.is_loaded() {
            return Time::NEVER;
        }
        let has_batches = !self.queue.is_empty() || self.repairs.are_waiting();
        let has_news = has_batches || self.label.born != self.born() || self.label_is_due;
        match &self.refusal {
            Some(refusal) if cx.now < refusal.retry_at => return refusal.retry_at,
            Some(_) if !has_news => return self.look_for_room(cx),
            _ if has_news && self.marks.make_whole(cx) => self.write_record(cx),
            _ => {}
        }
        Time::NEVER
    }

    /// With nothing to write, only a free segment shows that it can store again.
    fn look_for_room(&mut self, cx: &mut Context) -> Time {
        self.refusal.take_if(|_| self.segments.has_spare());
        let Some(refusal) = &mut self.refusal else { return Time::NEVER };
        if self.segments.is_idle() {
            self.segments.add_spare(cx);
        }
        refusal.retry_at = cx.now + cx.settings.timing.suspect_after / 4;
        refusal.retry_at
    }

    fn write_record(&mut self, cx: &mut Context) {
        let has_refused = self.refusal.is_some();
        let mut batches = match has_refused && self.label_frees_segment() {
            true => Vec::new(),
            false => self.take_next_record(cx),
        };
        if has_refused && batches.len() > 1 && !self.repairs.are_writing() {
            self.queue = batches.split_off(1);
        }
        (self.label_is_due, self.label) = (false, self.label.next());
        let (draft, salt, node) = (Draft::new(self.label, None, &batches), cx.settings.disk_salt, cx.me);
        let (len, follows) = (draft.padded_len(), self.segments.end());
        let (mut data, closed) = match follows.filter(|_| self.segments.takes(cx, len as u64, has_refused)) {
            Some((segment, offset)) => (draft.at(salt, Address { node, segment, offset }), None),
            None => {
                let listing = Listing::opened_by(self.label, self.segments.next());
                let start = Address { node, segment: listing.segment, offset: 0 };
                self.segments.open_at(cx, listing.segment, listing.serial);
                let closed = self.listing.replace(listing);
                (draft.with_opening(salt, start, self.label, closed.clone()), Some(closed))
            }
        };
        let leaves_page = self.segments.would_be_spent_by(data.len() as u64, has_refused)
            && !(batches.is_empty() && (self.label_frees_segment() || self.label_trims_store()));
        let (segment, offset) = self.segments.append(data.len() as u64);
        let keys = batches.iter().map(|&(key, _)| key).collect();
        let entry = RecordEntry { offset: offset + (data.len() - len) as u64, len: len as u32, keys };
        data.resize(data.len() + if leaves_page { ALIGN } else { 0 }, 0);
        let end = offset + data.len() as u64;
        let op =
            cx.disk(File::Segment(segment), Op::Write { offset, data, sync: !cx.planted(Bug::SkipSync) });
        cx.sync_timer.start(cx.now);
        self.writing = Some(Writing { op, label: self.label, segment, entry, end, batches, follows, closed });
        self.segments.prepare(cx);
    }

    /// Only the keeper can tell whether that frees a segment there.
    fn label_trims_store(&self) -> bool {
        self.kept_bytes > 0 && self.label.progress.log_start > self.synced_progress().log_start
    }

    fn label_frees_segment(&self) -> bool {
        let (new, old) = (self.label.progress, self.synced_progress());
        let trimmed = self.index.iter().take_while(|((_, epoch), _)| *epoch < new.log_start);
        let released = trimmed.filter_map(|(_, place)| place.own_segment());
        new.log_start > old.log_start
            && self.segments.free_bytes_without(released) > self.segments.free_bytes()
    }

    /// Returns the record, if that operation has made it durable.
    pub(super) fn end_write(&mut self, cx: &mut Context, op: OpId, answer: &[u8]) -> Option<Writing> {
        let writing = self.writing.take_if(|writing| writing.op == op)?;
        cx.sync_timer.stop(cx.now);
        if answer == [NO_ROOM] {
            self.take_back(cx, writing);
            return None;
        }
        self.segments.note_written(cx, writing.segment, writing.end);
        self.refusal.take_if(|_| !writing.entry.keys.is_empty() || self.queue.is_empty());
        Some(writing)
    }

    fn take_back(&mut self, cx: &mut Context, Writing { batches, follows, closed, .. }: Writing) {
        cx.reached(Rare::DiskRefusesRecord);
        let is_open = self.segments.take_back(follows);
        self.listing = closed.unwrap_or_else(|| self.listing.take()).filter(|_| is_open);
        self.label_is_due |= batches.is_empty();
        match self.repairs.are_writing() {
            true => self.repairs.put_back(batches),
            false => _ = self.queue.splice(..0, batches),
        }
        let (timeout, since) = (cx.settings.timing.suspect_after, self.is_full_since());
        self.refusal = Some(match self.refusal {
            None => Refusal { is_full_since: None, retry_at: cx.now },
            _ if self.segments.give_up_spare(cx) => {
                Refusal { is_full_since: since, retry_at: cx.now + timeout / 32 }
            }
            _ => {
                cx.reached(Rare::DiskFills);
                Refusal { is_full_since: since.or(Some(cx.now)), retry_at: cx.now + timeout / 4 }
            }
        });
    }
}
