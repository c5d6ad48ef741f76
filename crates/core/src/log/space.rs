//! The members' disk space in a live view. `journal/room.md` has the reasons.
//!
//! Each member tells its hub how much it has. As that runs out, the log is kept shorter, then writes that add data are
//! refused, and at last all but those that remove some. Only the first heeds a minority: that must not stop the cluster.
//! A [`DiskRation`] keeps what is written before a refusal begins within the room that is left.

use super::store::FragmentStore;
use crate::context::Context;
use crate::types::Time;
use crate::types::client::MAX_RECORD_BYTES;
use crate::types::disk::ALIGN;
use crate::types::memory::{DiskRation, Fullness};
use crate::types::messages::{CellState, Shortage, ToFanout};
use crate::types::view::View;
use std::time::Duration;

/// Another program may take the space. An idle member sets no timer for this.
const MEASURE_EVERY: Duration = Duration::from_secs(1);
/// How large the log may grow, as a multiple of the objects in it. `journal/log.md` has the trade-off.
const LOG_GROWTH: f64 = 3.0;
/// And how short it is kept at best. Checkpoints then write several times as much as transactions do.
const LEAST_LOG_GROWTH: f64 = 1.25;
/// All members' budgets together take only so small a part of the room, since the tables' growth shows only some epochs later.
const WINDOWS_IN_ROOM: u64 = 32;
/// Where the room is enough for so many usual budgets, there is no ration.
const AMPLE_WINDOWS: u64 = 8;

/// A member's side. It begins afresh with each greeting.
#[derive(Default)]
pub(super) struct Meter {
    /// When it last measured, and how many segments the log and its files had.
    measured: Option<(Time, [u64; 2])>,
    told: Option<u64>,
    is_short: bool,
}

impl Meter {
    /// A file that was being removed has still counted. That matters only where room is short.
    pub fn note_disk_done(&mut self) {
        self.measured.take_if(|_| self.is_short);
    }

    /// Whether its news must not wait behind an acknowledgement, which lets members write more.
    pub fn is_urgent(&self, cx: &Context, members: usize) -> bool {
        self.told.is_some_and(|free| self.is_short || is_cramped(cx, free, members, 1))
    }

    /// What to tell the hub, if the room has changed by much. Only for a live view.
    pub fn news(&mut self, cx: &mut Context, store: &mut FragmentStore) -> Option<ToFanout> {
        let size = [store.log_bytes() / cx.settings.limits.segment_bytes, store.segment_count() as u64];
        if self.measured.is_some_and(|(at, was)| was == size && cx.now - at < MEASURE_EVERY) {
            return None;
        }
        self.measured = Some((cx.now, size));
        let free = store.room_left(cx);
        self.is_short = is_short(cx, free, store.log_bytes());
        // Otherwise up to half of each segment may go unused, and the hub would reckon with room that no record can have.
        store.set_packing(self.is_short);
        if self.is_short {
            store.make_room_for_keeper(cx);
        }
        self.told.is_none_or(|told| told.abs_diff(free) > told / 16).then(|| {
            self.told = Some(free);
            ToFanout::Room { free, log: store.log_bytes() }
        })
    }
}

/// What one member needs.
#[derive(Clone, Copy)]
pub(super) struct Needs {
    /// Of all the tables.
    share: f64,
    segment: f64,
    is_in_store: bool,
}

impl Needs {
    pub fn new(cx: &Context, table_bytes: u64, k: usize) -> Needs {
        Needs {
            share: table_bytes as f64 / k as f64,
            segment: cx.settings.limits.segment_bytes as f64,
            is_in_store: cx.quorum_is_in_stores,
        }
    }

    /// How large its log may grow.
    pub fn budget(self, shortage: Option<Shortage>) -> f64 {
        let fitting =
            shortage.map_or(f64::MAX, |it| bytes_in(it.least_capacity) as f64 - 4.0 * self.reserve());
        let least = self.log_of(LEAST_LOG_GROWTH);
        // Members share a store's segments, so each needs no spare ones. Whatever the log grows by is written as zeros first.
        let most =
            if self.is_in_store { least.max(LOG_GROWTH * self.share) } else { self.log_of(LOG_GROWTH) };
        fitting.clamp(least, most)
    }

    /// For a member that can store `free` bytes more, beside a `log` of so many.
    pub fn shortage(self, free: u64, log: u64, is_cramped: bool) -> Option<Shortage> {
        let capacity = free.saturating_add(log);
        let is_full = (free as f64) < self.reserve();
        let is_tight = is_full || (capacity as f64) < self.log_of(LEAST_LOG_GROWTH) + 2.0 * self.reserve();
        let pages = |bytes: u64| u32::try_from(bytes / ALIGN as u64).unwrap_or(u32::MAX);
        (is_cramped || (free as f64) < self.log_of(LOG_GROWTH) + 4.0 * self.reserve()).then(|| Shortage {
            cramped: is_cramped.into(),
            most_free: if is_cramped { pages(free) } else { 0 },
            least_free: pages(free),
            least_capacity: pages(capacity),
            tight: is_tight.into(),
            full: is_full.into(),
        })
    }

    fn log_of(self, growth: f64) -> f64 {
        growth * self.share + 2.0 * self.segment
    }

    /// For a checkpoint's next slice, and for the writes that are on their way as a refusal begins.
    fn reserve(self) -> f64 {
        self.share / 8.0 + 2.0 * self.segment
    }
}

impl Shortage {
    pub(super) fn and(self, other: Shortage) -> Shortage {
        Shortage {
            least_free: self.least_free.min(other.least_free),
            least_capacity: self.least_capacity.min(other.least_capacity),
            cramped: self.cramped.saturating_add(other.cramped),
            most_free: self.most_free.max(other.most_free),
            tight: self.tight.saturating_add(other.tight),
            full: self.full.saturating_add(other.full),
        }
    }
}

impl CellState {
    /// Of a whole cluster of so many `members`. It is full if those that have room are no majority.
    pub(super) fn fullness_of_disks(self, members: usize) -> Fullness {
        let are_needed = |short| self.are_needed(short, members);
        match self.shortage {
            Some(Shortage { full, .. }) if are_needed(full) => Fullness::DisksFull,
            Some(Shortage { tight, .. }) if are_needed(tight) => Fullness::OverReserve,
            _ => Fullness::Roomy,
        }
    }

    /// `None` while a majority has room for whatever may be on its way. Slowing down is harmless, so the least room
    /// decides that. Refusing is not.
    pub(super) fn ration(self, view: &View) -> Option<DiskRation> {
        let members = view.members.len();
        let shortage = self.shortage.filter(|it| self.are_needed(it.cramped, members))?;
        let part = |pages, parts| {
            let bytes = part_of_each(bytes_in(pages), members, view.k) / parts;
            let bytes = u32::try_from(bytes).unwrap_or(u32::MAX).max(1);
            // Rounded, since each change is told to every member.
            let unimportant = bytes.ilog2().saturating_sub(2);
            bytes >> unimportant << unimportant
        };
        Some(DiskRation {
            window_bytes: part(shortage.least_free, WINDOWS_IN_ROOM),
            // One from each member must fit, and leave half for a checkpoint. Two or three may have all: their disks are
            // often small, and so few seldom send their largest at once.
            record_bytes: part(shortage.most_free, if matches!(members, 2 | 3) { 1 } else { 2 })
                .max(ALIGN as u32),
        })
    }

    /// As it would be if all the other `members` answered, and had room.
    pub(super) fn at_best(self, members: usize) -> CellState {
        CellState { answering: u16::try_from(members).unwrap_or(u16::MAX), ..self }
    }

    fn are_needed(self, short: u16, members: usize) -> bool {
        short > 0 && 2 * usize::from(self.answering.saturating_sub(short)) <= members
    }

    pub(super) fn least_room(self) -> u64 {
        self.shortage.map_or(u64::MAX, |it| bytes_in(it.least_free))
    }
}

/// Whether a member with so much room, beside a `log` of so many bytes, cannot afford files that lie unused.
pub(super) fn is_short(cx: &Context, free: u64, log: u64) -> bool {
    free / 2 < log + 8 * cx.settings.limits.segment_bytes
}

/// Whether a disk with so much room calls for a [`DiskRation`].
pub(super) fn is_cramped(cx: &Context, free: u64, members: usize, k: usize) -> bool {
    let window = cx.settings.limits.window_bytes as u64;
    part_of_each(free, members, k) < (AMPLE_WINDOWS * window).max(2 * MAX_RECORD_BYTES as u64)
}

/// How much each member must write for all of them to fill that room.
fn part_of_each(free: u64, members: usize, k: usize) -> u64 {
    (free / members.max(1) as u64).saturating_mul(k as u64)
}

fn bytes_in(pages: u32) -> u64 {
    u64::from(pages) * ALIGN as u64
}
