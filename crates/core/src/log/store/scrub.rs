//! Scrubbing: reading the whole log back, slowly and for ever, to find corruption before a recovery needs the
//! data.
//!
//! It walks the index from the oldest fragment batch to the newest, one short read at a time. The pause after
//! each read is that read's share of `Settings::scrub_every`, so a walk takes that long whatever the size of
//! the log.

use super::record::Key;
use super::{DiskPlace, FragmentStore};
use crate::context::Context;
use crate::log::batch_bytes;
use crate::types::Time;
use crate::types::disk::{File, Op, OpId};
use std::collections::BTreeMap;
use std::ops::{Bound, Range};

#[derive(Default)]
pub(super) struct Scrub {
    /// The last fragment batch that was read.
    cursor: Option<Key>,
    /// When the next read may begin. The first waits for a whole period, since a start reads everything.
    due: Option<Time>,
    reading: Option<(OpId, Stretch)>,
    pub bytes_read: u64,
}

/// Fragment batches that lie next to each other in one segment.
struct Stretch {
    segment: u32,
    keys: Vec<Key>,
    extent: Range<u64>,
}

impl FragmentStore {
    /// Begins the next read if it is due. Returns when to call again.
    pub fn scrub(&mut self, cx: &mut Context) -> Time {
        let (scrub, period) = (&mut self.scrub, cx.settings.scrub_every);
        let due = *scrub.due.get_or_insert(cx.now + period);
        if scrub.reading.is_some() {
            return Time::NEVER;
        }
        if cx.now < due {
            return due;
        }
        let next = |cursor| stretch_after(&self.index, cursor, batch_bytes(cx) as u64);
        let Some(stretch) = next(scrub.cursor).or_else(|| next(None)) else {
            return *scrub.due.insert(cx.now + period);
        };
        let (offset, len) = (stretch.extent.start, stretch.extent.end - stretch.extent.start);
        let op = cx.disk(File::Segment(stretch.segment), Op::Read { offset, len: len as usize });
        scrub.due = Some(cx.now + period.mul_f64(len as f64 / self.log_bytes.max(len) as f64));
        scrub.cursor = stretch.keys.last().copied();
        scrub.reading = Some((op, stretch));
        Time::NEVER
    }

    /// Returns whether this was the scrub's read, and found damage.
    pub fn scrub_done(&mut self, cx: &mut Context, op: OpId, pages: &[u8]) -> bool {
        let Some((_, stretch)) = self.scrub.reading.take_if(|(reading, _)| *reading == op) else {
            return false;
        };
        self.scrub.bytes_read += pages.len() as u64;
        self.forget_missing(cx, stretch.segment, stretch.keys, pages)
    }
}

fn stretch_after(index: &BTreeMap<Key, DiskPlace>, cursor: Option<Key>, most_bytes: u64) -> Option<Stretch> {
    let mut rest = index.range((cursor.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded));
    let (&key, first) = rest.next()?;
    let (mut keys, mut extent) = (vec![key], first.offset..first.end());
    for (&key, place) in rest {
        let adjoins = place.segment == first.segment && (extent.start..=extent.end).contains(&place.offset);
        if !adjoins || (place.end() > extent.end && place.end() - extent.start > most_bytes) {
            break;
        }
        keys.push(key);
        extent.end = extent.end.max(place.end());
    }
    Some(Stretch { segment: first.segment, keys, extent })
}
