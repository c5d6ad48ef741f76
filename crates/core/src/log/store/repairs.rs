//! Old fragment batches that a member has [made again](crate::log::repair), on their way to its disk.
//!
//! They take turns with the new ones, in records of their own. Beyond a segment's worth they get segments of their own
//! too: one new record keeps a whole segment until that is trimmed, so mixed ones could double the log's size on the disk.

use super::FragmentStore;
use super::record::{Key, Listing};
use crate::context::Context;
use crate::log::batch_bytes;
use crate::types::planted::Bug;
use crate::types::recovery_point::{Span, ViewTag};
use serde_bytes::ByteBuf;
use std::collections::VecDeque;
use std::sync::Arc;

#[derive(Default)]
pub(super) struct Repairs {
    queue: VecDeque<(Key, Arc<ByteBuf>)>,
    /// Of the queue, and of the record that is being written.
    unwritten: u64,
    writing: u64,
    /// Since the repair began.
    written: u64,
    went_last: bool,
    /// Whether the open segment is theirs, and what has been written to the one that is set aside.
    have_the_segment: bool,
    set_aside: Option<Listing>,
}

impl Repairs {
    pub fn are_waiting(&self) -> bool {
        !self.queue.is_empty()
    }

    /// Whether the record that is being written is theirs.
    pub fn are_writing(&self) -> bool {
        self.writing > 0
    }

    /// Returns whether that record was theirs.
    pub fn note_synced(&mut self) -> bool {
        self.unwritten -= self.writing;
        std::mem::take(&mut self.writing) > 0
    }

    /// The disk has had no room for their record.
    pub fn put_back(&mut self, batches: Vec<(Key, Arc<ByteBuf>)>) {
        self.note_synced();
        for (key, batch) in batches.into_iter().rev() {
            self.unwritten += weight(&batch);
            self.queue.push_front((key, batch));
        }
    }

    pub fn clear(&mut self) {
        (self.queue, self.unwritten, self.written) = (VecDeque::new(), self.writing, 0);
    }
}

impl FragmentStore {
    /// Whether it holds the batch, and the next start would find it too.
    pub fn keeps(&self, cx: &Context, key: Key) -> bool {
        self.index.get(&key).is_some_and(|place| !self.sharing.has_lost(place))
            || cx.planted(Bug::CaughtUpBeforeRepairIsSynced)
                && self.repairs.queue.iter().any(|it| it.0 == key)
    }

    /// Those of these epochs that it does not [keep](FragmentStore::keeps).
    pub fn gaps(&self, tag: ViewTag, epochs: Span) -> impl Iterator<Item = Span> {
        let listed = self.index.range((tag, epochs.first)..=(tag, epochs.last));
        let kept = listed.filter(|(_, place)| !self.sharing.has_lost(place)).map(|(&(_, epoch), _)| epoch);
        epochs.without(kept)
    }

    pub fn push_repair(&mut self, key: Key, batch: Vec<u8>) {
        self.repairs.unwritten += weight(&batch);
        self.repairs.queue.push_back((key, Arc::new(batch.into())));
    }

    /// In bytes.
    pub fn unwritten_repairs(&self) -> u64 {
        self.repairs.unwritten
    }

    pub fn end_repairs(&mut self) {
        self.repairs.clear();
    }

    /// The batches for the next record. It opens the segment that they belong in.
    pub(super) fn take_next_record(&mut self, cx: &Context) -> Vec<(Key, Arc<ByteBuf>)> {
        let repairs = &mut self.repairs;
        repairs.went_last = repairs.are_waiting() && (self.queue.is_empty() || !repairs.went_last);
        let is_apart = repairs.went_last && repairs.written > cx.settings.limits.segment_bytes;
        if std::mem::replace(&mut repairs.have_the_segment, is_apart) != is_apart {
            std::mem::swap(&mut self.listing, &mut repairs.set_aside);
            self.segments.change_ends();
        }
        if repairs.written == 0 && repairs.set_aside.take().is_some() {
            self.segments.close_other_end();
        }
        if !repairs.went_last {
            return std::mem::take(&mut self.queue);
        }
        let mut batches = Vec::new();
        let fits = |bytes, batch: &[u8]| bytes == 0 || bytes + weight(batch) <= batch_bytes(cx) as u64;
        while let Some((key, batch)) = repairs.queue.pop_front_if(|(_, batch)| fits(repairs.writing, batch)) {
            repairs.writing += weight(&batch);
            batches.push((key, batch));
        }
        repairs.written += repairs.writing;
        batches
    }
}

/// About what the batch takes in a record.
fn weight(batch: &[u8]) -> u64 {
    batch.len() as u64 + 32
}
