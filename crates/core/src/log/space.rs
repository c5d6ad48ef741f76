//! The members' disk space in a live view. `journal/room.md` has the reasons.
//!
//! Each member tells its hub how much it has. As that runs out, the log is kept shorter, then the feed gives way, then writes that
//! add data are refused, and at last all but those that remove some. Only the first heeds a minority: that must not stop the cluster.
//! A hub's credit (`hub/credit.rs`) keeps what is written before a refusal begins within the room that is left.

use super::Log;
use super::store::FragmentStore;
use crate::context::Context;
use crate::types::Time;
use crate::types::client::MAX_RECORD_BYTES;
use crate::types::disk::ALIGN;
use crate::types::memory::{Fullness, Memory};
use crate::types::messages::{CellState, DiskRoom, RoomLeft, Shortage, ToFanout};
use crate::types::view::View;
use std::time::Duration;

/// Another program may take the space. An idle member sets no timer for this.
const MEASURE_EVERY: Duration = Duration::from_secs(1);
/// How large the log may grow, as a multiple of the objects in it. `journal/log.md` has the trade-off.
const LOG_GROWTH: f64 = 3.0;
/// And how short it is kept at best. Checkpoints then write several times as much as transactions do.
const LEAST_LOG_GROWTH: f64 = 1.25;
/// The feed drops changes before the log has to be shorter than this.
const EASY_LOG_GROWTH: f64 = 2.0;
/// A recovery may log again what is under way, with a k of 1. So however wide the code, that is measured as if for this k.
const WIDEST_FOR_WINDOWS: usize = 8;
/// All hubs' windows together take only so small a part of the room, and of a home's reserve. Each has three lanes.
const WINDOWS_IN_ROOM: u64 = 32;
const WINDOWS_IN_RESERVE: u64 = 8;
/// Where the room is enough for so many of the members' budgets, credit has no limit.
const AMPLE_WINDOWS: u64 = 8;

/// Whether the log needs epochs of its own, to be trimmed.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum Upkeep {
    #[default]
    Usual,
    /// It is far over its budget.
    Overdue,
    /// There is no room for a checkpoint, so epochs for its sake would only take more.
    Blocked,
}

/// What a hub knows of the cluster's room.
pub(crate) struct Room {
    /// Disks that are full only until a checkpoint has passed do not show in it.
    pub memory: Memory,
    pub disks_are_full: bool,
    /// Whether the log is over its budget, and the checkpoint may need all the room that is left.
    pub is_for_checkpoint: bool,
    /// The hub's windows: what it may write, and add to the data, beyond this news. And the former, if there were no news.
    pub on_disks: usize,
    pub in_memory: usize,
    pub on_unknown_disks: usize,
}

impl Log {
    /// On a hub: how full the homes and the disks are.
    pub fn room(&self, cx: &Context) -> Room {
        let (roles, writer) = self.roles.as_ref().zip(self.writer()).expect("a hub has a writer");
        Room::new(
            cx,
            &roles.view,
            writer.fanout.cluster(),
            cx.now < writer.expects_members_until,
            writer.upkeep,
        )
    }

    /// On a hub: whether the last room must be kept for when the log can be trimmed again. However empty, an epoch takes a page.
    pub(super) fn has_spent_disks(&self) -> bool {
        self.writer().is_some_and(|writer| writer.has_spent_disks)
    }

    /// On a hub: until when it is open whether the disks are full, since members with room may be about to say hello.
    pub fn fullness_is_open_until(&self, now: Time) -> Option<Time> {
        let writer = self.writer().filter(|writer| now < writer.expects_members_until)?;
        let (cluster, members) = (writer.fanout.cluster(), self.roles.as_ref()?.view.members.len());
        let [now, at_best] = [cluster, cluster.at_best(members)].map(|it| it.fullness_of_disks(members));
        (at_best < now).then_some(writer.expects_members_until)
    }

    /// On a hub: the size of tables, the feed's pieces included, beyond which the feed gives way. What that drops is gone for
    /// good, so members that do not answer are taken to have room, unless writes are refused without them.
    pub(super) fn room_for_tables(&self) -> Option<u64> {
        let (roles, writer) = self.roles.as_ref().zip(self.writer())?;
        let (cluster, members) = (writer.fanout.cluster(), roles.view.members.len());
        let is_needed = |it: &Shortage| {
            cluster.at_best(members).are_needed(it.crowded, members) || cluster.are_needed(it.tight, members)
        };
        cluster.shortage.filter(|it| it.crowded > 0).filter(is_needed).map(|it| bytes_in(it.most_at_ease))
    }
}

impl Room {
    /// `expects_members` if some with room may be about to say hello.
    fn new(cx: &Context, view: &View, cluster: CellState, expects_members: bool, upkeep: Upkeep) -> Room {
        let (members, cells) = (view.members.len(), view.cells.len() as u64);
        let of_hub =
            |on_each_disk: u64| on_each_disk.saturating_mul(view.k.min(WIDEST_FOR_WINDOWS) as u64) / cells;
        // Slowing down is harmless, so the least room decides that. Refusing is not.
        let cramped = |state: CellState| state.shortage.filter(|it| state.are_needed(it.cramped, members));
        let beyond_doubt = cramped(if expects_members { cluster.at_best(members) } else { cluster });
        // A third is left for a checkpoint's step, and one for other records. The feed may keep a note and a patch of each write.
        let copies =
            1 + u64::from(!view.feed.policy.prefixes.is_empty()) + u64::from(view.feed.policy.has_patches());
        let largest =
            beyond_doubt.map(|it| bytes_in(it.most_free)).map(|it| (of_hub(it) / 3).min(it / 2) / copies);
        let level = cluster.fullness_of_disks(members);
        let disks_are_full = level == Fullness::DisksFull;
        let is_outgrown = cluster.shortage.is_some_and(|it| cluster.are_needed(it.outgrown, members));
        let level = match disks_are_full {
            true if upkeep == Upkeep::Blocked && cluster.has_spent_disks(cx, members) => Fullness::DisksSpent,
            true if is_outgrown => Fullness::OverReserve,
            true => Fullness::Roomy,
            false => level,
        };
        let reserves = cx
            .settings
            .memory_limit
            .map(|_| cx.settings.memory_reserve.saturating_mul(cells.min(view.shards.len() as u64)));
        let window = |bytes: Option<u64>| bytes.and_then(|it| it.try_into().ok()).unwrap_or(usize::MAX);
        Room {
            memory: Memory {
                largest_record: largest.filter(|&it| it < MAX_RECORD_BYTES as u64).map(rounded),
                ..cluster.memory.and(Memory { level, ..Memory::default() }).news()
            },
            disks_are_full,
            is_for_checkpoint: upkeep == Upkeep::Overdue && is_outgrown,
            on_disks: window(cramped(cluster).map(|it| of_hub(bytes_in(it.least_free)) / WINDOWS_IN_ROOM)),
            in_memory: window(reserves.map(|bytes| bytes / cells / WINDOWS_IN_RESERVE)),
            on_unknown_disks: window(Some(of_hub(cx.settings.limits.segment_bytes))),
        }
    }
}

/// To three bits, since each change is told to every member.
fn rounded(bytes: u64) -> u32 {
    let bytes = bytes.max(ALIGN as u64);
    let unimportant = bytes.ilog2() - 2;
    (bytes >> unimportant << unimportant) as u32
}

/// A member's side. It begins afresh with each greeting.
#[derive(Default)]
pub(super) struct Meter {
    /// When it last measured, and how many segments the log and its files had.
    measured: Option<(Time, [u64; 2])>,
    told: Option<DiskRoom>,
    is_short: bool,
}

impl Meter {
    /// A file that was being removed has still counted. That matters only where room is short.
    pub fn note_disk_done(&mut self) {
        self.measured.take_if(|_| self.is_short);
    }

    /// Whether its news must not wait behind an acknowledgement, which lets members write more.
    pub fn is_urgent(&self, cx: &Context, members: usize) -> bool {
        self.is_short
            || matches!(self.told, Some(DiskRoom::Left(left)) if is_cramped(cx, left.free, members, 1))
    }

    /// What to tell the hub, if the room has changed by much. Only for a live view.
    pub fn news(
        &mut self,
        cx: &mut Context,
        store: &mut FragmentStore,
        is_in_store: bool,
    ) -> Option<ToFanout> {
        if store.is_full_since().is_some() {
            self.measured = None;
            return (self.told.replace(DiskRoom::Spent) != self.told)
                .then_some(ToFanout::Room(DiskRoom::Spent));
        }
        let size = [store.log_bytes() / cx.settings.limits.segment_bytes, store.segment_count() as u64];
        if self.measured.is_some_and(|(at, was)| was == size && cx.now - at < MEASURE_EVERY) {
            return None;
        }
        self.measured = Some((cx.now, size));
        let left = store.room_left(cx, is_in_store);
        self.is_short = is_short(cx, left.free, store.log_bytes());
        // Otherwise up to half of each segment may go unused, and the hub would reckon with room that no record can have.
        store.set_packing(self.is_short);
        if self.is_short {
            store.leave_room_to_store(cx);
        }
        let is_like = |told: RoomLeft| {
            let pairs = [(told.free, left.free), (told.for_step, left.for_step)];
            pairs.into_iter().all(|(old, new)| old.abs_diff(new) <= old / 16)
                && told.free.saturating_add(told.log).abs_diff(left.free.saturating_add(left.log))
                    <= told.free / 16
        };
        let is_known = matches!(self.told, Some(DiskRoom::Left(told)) if is_like(told));
        (!is_known).then(|| ToFanout::Room(*self.told.insert(DiskRoom::Left(left))))
    }
}

/// What one member needs.
#[derive(Clone, Copy)]
pub(super) struct Needs {
    table_bytes: f64,
    /// Of all the tables, in this view's code.
    share: f64,
    /// By how much its log would grow if all were coded so. While members are down, k is lower than it was for older epochs.
    debt: f64,
    segment: f64,
    is_in_store: bool,
}

impl Needs {
    /// No epoch that the log needs has a greater k than `stored_k`.
    pub fn new(cx: &Context, table_bytes: u64, k: usize, stored_k: usize) -> Needs {
        let share = |k: usize| table_bytes as f64 / k as f64;
        Needs {
            table_bytes: table_bytes as f64,
            share: share(k),
            debt: share(k) - share(stored_k.max(k)),
            segment: cx.settings.limits.segment_bytes as f64,
            is_in_store: cx.quorum_is_in_stores,
        }
    }

    /// How large its log may grow. It has no bound where to trim it would take more room than there is.
    pub fn budget(self, shortage: Option<Shortage>) -> f64 {
        let capacity = shortage.map_or(f64::MAX, |it| bytes_in(it.least_capacity) as f64);
        let least = self.log_of(LEAST_LOG_GROWTH);
        if self.debt > 0.0 && capacity < least + self.reserve() {
            return f64::MAX;
        }
        // Members share a store's segments, so each needs no spare ones. Whatever the log grows by is written as zeros first.
        let most =
            if self.is_in_store { least.max(LOG_GROWTH * self.share) } else { self.log_of(LOG_GROWTH) };
        (capacity - self.beyond_budget() - self.debt).clamp(least - self.debt, most)
    }

    /// Whether even a member that needs a checkpoint must wait until k has risen again, since that would fill the disks.
    pub fn forbids_checkpoint(self, shortage: Option<Shortage>) -> bool {
        // Each step then writes more than it frees, so none may draw on the reserve.
        let room = shortage.map_or(f64::MAX, |it| bytes_in(it.least_free) as f64);
        2.0 * self.debt > room && (self.budget(shortage) == f64::MAX || room < self.reserve())
    }

    /// How many bytes a checkpoint must log for each that transactions write, to pass all the data before half of the room is gone.
    pub fn pace(self, shortage: Option<Shortage>) -> f64 {
        let room = |it: Shortage| (bytes_in(it.least_free) as f64 - self.reserve()).max(1.0);
        shortage.map_or(0.0, |it| 2.0 * self.share / room(it))
    }

    /// The most that checkpoints should add to one epoch on each disk. A later step can take only all of that epoch, or none.
    pub fn largest_step(self, shortage: Option<Shortage>) -> Option<usize> {
        shortage.map(|_| self.reserve() as usize / 4)
    }

    pub fn shortage(self, RoomLeft { free, for_step, log }: RoomLeft, is_cramped: bool) -> Option<Shortage> {
        let capacity = free.saturating_add(log);
        // All the data is in the log, so it takes no more than that as it is stored.
        let stored = Needs { share: (log as f64).clamp(self.share - self.debt, self.share), ..self };
        let (is_full, is_outgrown) = ((free as f64) < stored.reserve(), stored.outgrows(capacity as f64));
        let easy_share = (capacity as f64 - 8.0 * self.segment).max(0.0) / EASY_LOG_GROWTH;
        let is_crowded = stored.share > easy_share;
        (is_cramped || (free as f64) < self.log_of(LOG_GROWTH) + 4.0 * self.reserve()).then(|| Shortage {
            cramped: is_cramped.into(),
            most_free: if is_cramped { pages(free) } else { 0 },
            least_free: pages(for_step),
            least_free_unless_full: if is_full { u32::MAX } else { pages(for_step) },
            least_capacity: pages(capacity),
            outgrown: is_outgrown.into(),
            full: is_full.into(),
            tight: (is_full || is_outgrown).into(),
            crowded: is_crowded.into(),
            most_at_ease: if is_crowded {
                pages((self.table_bytes * easy_share / stored.share) as u64)
            } else {
                0
            },
        })
    }

    fn outgrows(self, capacity: f64) -> bool {
        capacity < self.log_of(LEAST_LOG_GROWTH) + 2.0 * self.reserve()
    }

    fn log_of(self, growth: f64) -> f64 {
        growth * self.share + 2.0 * self.segment
    }

    /// What a log within its budget leaves free.
    pub fn beyond_budget(self) -> f64 {
        4.0 * self.reserve()
    }

    /// For a checkpoint's next step, and for the writes that are on their way as a refusal begins.
    pub fn reserve(self) -> f64 {
        self.share / 8.0 + 2.0 * self.segment
    }
}

impl Shortage {
    /// It stores nothing, so it sets no pace for the others.
    pub(super) const OF_SPENT_DISK: Shortage = Shortage {
        least_free: u32::MAX,
        least_free_unless_full: u32::MAX,
        least_capacity: u32::MAX,
        cramped: 0,
        most_free: 0,
        outgrown: 1,
        full: 1,
        tight: 1,
        crowded: 0,
        most_at_ease: 0,
    };

    pub(super) fn and(self, other: Shortage) -> Shortage {
        Shortage {
            least_free: self.least_free.min(other.least_free),
            least_free_unless_full: self.least_free_unless_full.min(other.least_free_unless_full),
            least_capacity: self.least_capacity.min(other.least_capacity),
            cramped: self.cramped.saturating_add(other.cramped),
            most_free: self.most_free.max(other.most_free),
            outgrown: self.outgrown.saturating_add(other.outgrown),
            tight: self.tight.saturating_add(other.tight),
            full: self.full.saturating_add(other.full),
            crowded: self.crowded.saturating_add(other.crowded),
            most_at_ease: self.most_at_ease.max(other.most_at_ease),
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

    /// Whether all that is left is needed to open a view and trim one step, once that can be done.
    pub(super) fn has_spent_disks(self, cx: &Context, members: usize) -> bool {
        self.fullness_of_disks(members) == Fullness::DisksFull
            && self.least_room() < cx.settings.limits.segment_bytes * 3 / 2
    }

    /// As it would be if all the other `members` answered, and had room.
    pub(super) fn at_best(self, members: usize) -> CellState {
        CellState { answering: u16::try_from(members).unwrap_or(u16::MAX), ..self }
    }

    fn are_needed(self, short: u16, members: usize) -> bool {
        short > 0 && 2 * usize::from(self.answering.saturating_sub(short)) <= members
    }

    /// What a checkpoint's step may take. While writes go on without the members that are full, so must trimming, or
    /// their lack of room would fill the others' disks.
    pub(super) fn room_for_step(self, members: usize) -> u64 {
        match self.shortage.filter(|it| !self.are_needed(it.full, members)) {
            Some(shortage) => bytes_in(shortage.least_free_unless_full),
            None => self.least_room(),
        }
    }

    pub(super) fn least_room(self) -> u64 {
        self.shortage.map_or(u64::MAX, |it| bytes_in(it.least_free))
    }
}

/// Whether a member with so much room, beside a `log` of so many bytes, cannot afford files that lie unused.
pub(super) fn is_short(cx: &Context, free: u64, log: u64) -> bool {
    free / 2 < log + 8 * cx.settings.limits.segment_bytes
}

/// Whether a disk with so much room calls for a limit to the hubs' credit.
pub(super) fn is_cramped(cx: &Context, free: u64, members: usize, k: usize) -> bool {
    let window = cx.settings.limits.window_bytes as u64;
    part_of_each(free, members, k) < (AMPLE_WINDOWS * window).max(2 * MAX_RECORD_BYTES as u64)
}

/// How much each member must write for all of them to fill that room.
fn part_of_each(free: u64, members: usize, k: usize) -> u64 {
    (free / members.max(1) as u64).saturating_mul(k as u64)
}

pub(super) fn pages(bytes: u64) -> u32 {
    u32::try_from(bytes / ALIGN as u64).unwrap_or(u32::MAX)
}

pub(super) fn bytes_in(pages: u32) -> u64 {
    u64::from(pages) * ALIGN as u64
}
