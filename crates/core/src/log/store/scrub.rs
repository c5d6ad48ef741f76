//! Scrubbing: reading the whole log back, slowly and for ever, to find corruption before a recovery needs the
//! data.
//!
//! It walks the index from the oldest fragment batch to the newest, one short read at a time. The pause after
//! each read is that read's share of the time that the walk has left, so a walk takes `Settings::scrub_every`
//! however the log grows.
//!
//! That reads no mark and no head of a store, by which a start finds the slices. So twice in a period the store is checked too.
//! And the member's label is written afresh: its own segments may have no batch, so that nothing would read them.

use super::record::Key;
use super::{FragmentStore, Reading};
use crate::context::Context;
use crate::log::batch_bytes;
use crate::types::Time;
use crate::types::disk::{ALIGN, OpId, StoreReaders};
use crate::types::planted::Bug;
use std::ops::Bound;

#[derive(Default)]
pub(super) struct Scrub {
    /// The last fragment batch that was read.
    cursor: Option<Key>,
    /// When the last read began, and its length. A start counts as the shortest, so the first walk too ends in time.
    last: Option<(Time, u64)>,
    /// When the walk began.
    began: Option<Time>,
    /// The weight of the batches up to the cursor.
    behind: u64,
    /// The newest batch when the walk's time was up. It ends there, or it might never catch up with the writes.
    end: Option<Key>,
    reading: Option<Reading>,
    pub bytes_read: u64,
    /// When the store is next checked.
    check_at: Option<Time>,
}

impl Scrub {
    pub fn forget(&mut self, key: Key, weight: u32) {
        if Some(key) <= self.cursor {
            self.behind = self.behind.saturating_sub(weight.into());
        }
    }
}

impl FragmentStore {
    /// Begins the next read if it is due. Returns when to call again.
    pub fn scrub(&mut self, cx: &mut Context) -> Time {
        self.scrub_batches(cx).min(self.scrub_store(cx))
    }

    fn scrub_store(&mut self, cx: &mut Context) -> Time {
        if !self.sharing.has_bookmarks() {
            return Time::NEVER;
        }
        if self.scrub.check_at.take_if(|&mut at| at <= cx.now).is_some() {
            self.sharing.check(cx);
            self.label_is_due |= !cx.planted(Bug::TrustIndex);
            cx.poll_again(false);
        }
        *self.scrub.check_at.get_or_insert(cx.now + cx.settings.scrub_every / 2)
    }

    fn scrub_batches(&mut self, cx: &mut Context) -> Time {
        let (scrub, period) = (&mut self.scrub, cx.settings.scrub_every);
        if scrub.reading.is_some() {
            return Time::NEVER;
        }
        let (began, len) = *scrub.last.get_or_insert((cx.now, ALIGN as u64));
        let deadline = *scrub.began.get_or_insert(cx.now) + period;
        let ahead = self.log_bytes.saturating_sub(scrub.behind);
        let due = began + (deadline - began).mul_f64(len as f64 / (ahead + len).max(1) as f64);
        if cx.now < due {
            return due;
        }
        let newest = self.index.keys().next_back().copied();
        if cx.now >= deadline {
            scrub.end = scrub.end.or(newest);
        }
        if scrub.cursor >= scrub.end.or(newest).min(newest) {
            (scrub.cursor, scrub.began, scrub.behind, scrub.end) = (None, Some(cx.now), 0, None);
        }
        let rest =
            self.index.range((scrub.cursor.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded));
        let Some(reading) = Reading::of_stretch(cx, rest, batch_bytes(cx) as u64, StoreReaders::One) else {
            return Time::NEVER;
        };
        scrub.last = Some((cx.now, reading.len));
        scrub.cursor = reading.keys().last();
        scrub.behind += reading.weight();
        scrub.reading = Some(reading);
        Time::NEVER
    }

    /// Returns whether this was the scrub's read, and found damage.
    pub fn scrub_done(&mut self, cx: &mut Context, op: OpId, pages: &[u8]) -> bool {
        let Some(reading) = self.scrub.reading.take_if(|reading| reading.ends_with(op, pages)) else {
            return false;
        };
        self.scrub.bytes_read += reading.len;
        self.finish_read(cx, &reading).found_damage
    }
}
