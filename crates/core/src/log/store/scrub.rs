//! Scrubbing: reading the whole log back, slowly and for ever, to find corruption before a recovery needs the
//! data.
//!
//! It walks the index from the oldest fragment batch to the newest, one short read at a time. The pause after
//! each read is that read's share of `Settings::scrub_every`, so a walk takes that long whatever the size of
//! the log.

use super::record::Key;
use super::{FragmentStore, Reading};
use crate::context::Context;
use crate::log::batch_bytes;
use crate::types::Time;
use crate::types::disk::{ALIGN, OpId};
use std::ops::Bound;

#[derive(Default)]
pub(super) struct Scrub {
    /// The last fragment batch that was read.
    cursor: Option<Key>,
    /// When the last read began, and its length. A start counts as the shortest, so the first walk too ends in time.
    last: Option<(Time, u64)>,
    reading: Option<Reading>,
    pub bytes_read: u64,
}

impl FragmentStore {
    /// Begins the next read if it is due. Returns when to call again.
    pub fn scrub(&mut self, cx: &mut Context) -> Time {
        let (scrub, period) = (&mut self.scrub, cx.settings.scrub_every);
        if scrub.reading.is_some() {
            return Time::NEVER;
        }
        let (began, len) = *scrub.last.get_or_insert((cx.now, ALIGN as u64));
        let due = began + period.mul_f64(len as f64 / self.log_bytes.max(len).max(1) as f64);
        if cx.now < due {
            return due;
        }
        let mut read_after = |cursor: Option<Key>| {
            let rest = self.index.range((cursor.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded));
            Reading::of_stretch(cx, rest, batch_bytes(cx) as u64)
        };
        let Some(reading) = read_after(scrub.cursor).or_else(|| read_after(None)) else {
            return Time::NEVER;
        };
        scrub.last = Some((cx.now, reading.len));
        scrub.cursor = reading.last_key();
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
