//! The rolling checkpoint, which keeps the log short.
//!
//! A *checkpoint* walks a home's tables, one after another, and logs again every object that was last logged before some target
//! epoch. After that its shards need nothing before the target. The target is near the log's old end, where
//! most objects have been overwritten since, so a checkpoint adds few bytes.
//!
//! The table lags the log: other hubs may have written or deleted an object in epochs that this home has not
//! applied yet. So an entry from a table as of epoch s belongs to the start of s + 1, wherever it is stored.

use crate::context::Context;
use crate::log::batch_bytes;
use crate::log::block::weight;
use crate::log::fanout::Fanout;
use crate::log::replica::Replica;
use crate::log::space::Needs;
use crate::log::store::FragmentStore;
use crate::table::PREFETCH_GROUP;
use crate::types::Rare;
use crate::types::disk::ALIGN;
use crate::types::messages::{CheckpointEntry, Shortage};
use crate::types::planted::Bug;
use crate::types::recovery_point::ENDLESS;
use crate::types::view::View;
use crate::types::{Epoch, ObjectId};
use smallvec::{SmallVec, smallvec};
use std::collections::BTreeSet;

/// Roughly how many objects that need no logging a checkpoint may skip in one epoch: one for so many bytes that it may log.
const BYTES_PER_SKIP: usize = 16;
const SKIPS_PER_EPOCH: (usize, usize) = (8192, 1 << 18);
/// The most that all disks together are given in an epoch that holds only a hurried checkpoint.
const HURRIED_EPOCH_BYTES: usize = 12 << 20;
/// Within that, a hurried checkpoint takes no more epochs than this, however large the table.
const HURRIED_EPOCHS: u64 = 1024;

/// Where disks are tight, a hurried checkpoint adds at least so much to an epoch, which wastes up to a page on each disk.
const PRESSED_PAGES: usize = 64;
/// The most for each byte that transactions write, where the log is so short that most of what it trims must be logged again.
const PRESSED_PACE: f64 = 8.0;

/// A log that begins a view so far over its budget has seen views end before their checkpoints had kept pace.
const ARREARS_FROM: f64 = 0.25;

/// The checkpoint of one home.
#[derive(Default)]
pub(super) struct Checkpointer {
    /// The blocks from this epoch on rebuild its shards.
    pub log_start: Epoch,
    /// With the place among those shards that it has come to.
    checkpoint: Option<(usize, TableWalk)>,
}

/// Logs every object of one table for a new log id, but for those that the recovered tail writes.
pub(super) struct Rewrite {
    walk: TableWalk,
    in_tail: BTreeSet<ObjectId>,
}

struct TableWalk {
    target: Epoch,
    /// Where the part begins that it walks next, if there is one.
    next_part: Option<ObjectId>,
    /// What is left of the part before that.
    due: Vec<ObjectId>,
    /// Bytes that it may still log. One large object can overdraw it.
    credit: isize,
    /// Objects that it may still pass over in this epoch.
    skips: isize,
}

/// How far the log should be trimmed, and how fast.
#[derive(Default)]
pub(in crate::log) struct TrimTarget {
    pub target: Epoch,
    /// The log start when `target` was chosen. All homes see it move together, and so choose together.
    chosen_at: Option<Epoch>,
    /// By what fraction the log is over its budget.
    excess: f64,
    /// In a view's first update, the share of each table that is logged at once to make up for earlier views. Later zero.
    arrears: Option<f64>,
    /// What all hubs had logged at the last update. And how much that was since the one before, for each byte of the tables.
    logged: u64,
    growth: f64,
    /// The epochs before this one are coded for other members, or keep earlier keepers' files on disks that are short of room.
    pub wanted_start: Epoch,
    /// Once the log is trimmed to this epoch, all members are caught up, and all of it is coded for them.
    needed: Epoch,
    /// How far the next checkpoint may go, if disk space is short.
    pub step_end: Option<Epoch>,
    /// Whether a member's disk is so full that the log must be held at its least budget.
    is_pressed: bool,
    /// What a checkpoint must log for each byte of writes, to end before the room does.
    least_pace: f64,
    /// What one shard's may add to an epoch, where the disks are short.
    largest_step: Option<usize>,
    /// Whether so many are not caught up that a few more failures would stop the cluster.
    urgent: bool,
}

impl Checkpointer {
    pub fn new(log_start: Epoch) -> Checkpointer {
        Checkpointer { log_start, checkpoint: None }
    }

    pub fn is_under_way(&self) -> bool {
        self.checkpoint.is_some()
    }

    /// The checkpoint's next entries for each table. Each comes with the bytes of writes that it has taken since the last call.
    pub fn advance(
        &mut self,
        cx: &mut Context,
        view: &View,
        trim: &TrimTarget,
        tables: &[(&Replica, usize)],
    ) -> SmallVec<[Vec<CheckpointEntry>; 1]> {
        let mut entries = smallvec![Vec::new(); tables.len()];
        // A rebuild holds the log's start where it is. And an entry that belongs to an epoch before the target would be trimmed with it.
        let furthest =
            tables.iter().map(|(table, _)| table.is_complete().then(|| table.through.next())).min();
        let Some(furthest) = furthest.flatten() else { return entries };
        let end = trim.step_end.unwrap_or(ENDLESS);
        // What it has walked so far owes nothing to the epochs before any earlier target either.
        self.checkpoint.iter_mut().for_each(|(_, walk)| walk.target = walk.target.min(end));
        self.checkpoint.take_if(|(_, walk)| walk.target <= self.log_start);
        let targets = [trim.target, trim.needed].into_iter().map(|target| target.min(end));
        if let Some(target) = targets.filter(|&it| it <= furthest).max().filter(|&it| it > self.log_start) {
            self.checkpoint.get_or_insert_with(|| (0, TableWalk::to(target)));
        }
        let Some((place, walk)) = &mut self.checkpoint else { return entries };
        let allowance = |&(table, written): &(&Replica, usize)| {
            trim.allowance(cx, view, written, self.log_start, table.objects.bytes())
        };
        walk.allow(tables.iter().map(allowance).sum(), tables.len(), trim.is_pressed);
        while let Some((table, _)) = tables.get(*place) {
            if !walk.step(table, table.through.next(), &mut entries[*place]) {
                return entries;
            }
            (*place, walk.next_part) = (*place + 1, Some(ObjectId(0)));
        }
        cx.reached(Rare::CheckpointFinished);
        (self.log_start, self.checkpoint) = (walk.target, None);
        entries
    }
}

impl Rewrite {
    pub fn new(in_tail: BTreeSet<ObjectId>) -> Rewrite {
        Rewrite { walk: TableWalk::to(ENDLESS), in_tail }
    }

    /// The next `bytes`, or a little more. Nothing writes these objects before the view is live, so each belongs to the very
    /// `epoch` that stores it, and a later checkpoint can take them a few epochs at a time.
    pub fn advance(&mut self, replica: &Replica, epoch: Epoch, bytes: usize) -> Vec<CheckpointEntry> {
        let mut entries = Vec::new();
        self.walk.allow(bytes, 1, true);
        self.walk.step(replica, epoch, &mut entries);
        entries.retain(|entry| !self.in_tail.contains(&entry.object));
        entries
    }
}

impl TableWalk {
    fn to(target: Epoch) -> TableWalk {
        TableWalk { target, next_part: Some(ObjectId(0)), due: Vec::new(), credit: 0, skips: 0 }
    }

    /// For the next epoch. Where it `is_pressed`, the disks cannot afford many epochs that only pass objects over.
    fn allow(&mut self, bytes: usize, tables: usize, is_pressed: bool) {
        let (least, most) = SKIPS_PER_EPOCH;
        let skips = if is_pressed { most } else { (bytes / BYTES_PER_SKIP).max(least * tables).min(most) };
        (self.credit, self.skips) = (self.credit.min(0).saturating_add_unsigned(bytes), skips as isize);
    }

    /// The entries belong to the start of that `epoch`. Returns whether it has come to the table's end.
    fn step(&mut self, replica: &Replica, epoch: Epoch, entries: &mut Vec<CheckpointEntry>) -> bool {
        loop {
            let Some(&object) = self.due.last() else {
                let Some(from) = self.next_part.filter(|_| self.skips >= 0) else {
                    return self.next_part.is_none();
                };
                let (part, next_part) = replica.objects.part_from(from);
                for (object, stored) in part {
                    match stored.logged() < self.target {
                        true => self.due.push(object),
                        false => self.skips -= 1,
                    }
                }
                self.next_part = next_part;
                continue;
            };
            if self.credit <= 0 {
                return false;
            }
            if self.due.len().is_multiple_of(PREFETCH_GROUP) {
                replica.objects.prefetch(self.due.iter().rev().copied());
            }
            self.due.pop();
            if let Some(stored) = replica.objects.get(object).filter(|stored| stored.logged() < self.target) {
                self.credit -= weight(stored.bytes()) as isize;
                entries.push(CheckpointEntry { object, epoch, value: stored.to_value() });
            }
        }
    }
}

/// The start that a home plans from. That of its own disk stands still while the disk is full.
pub(super) fn log_start(store: &FragmentStore, fanout: &Fanout) -> Epoch {
    let own = store.synced_progress().log_start;
    if store.is_full_since().is_some() { own.max(fanout.log_start()) } else { own }
}

impl TrimTarget {
    /// A home is a member too, so its own disk is one measure. What it has sent to the members is the other.
    pub fn update(
        &mut self,
        cx: &Context,
        view: &View,
        store: &FragmentStore,
        fanout: &Fanout,
        table_bytes: u64,
    ) {
        let (cluster, ledger) = (fanout.cluster(), &fanout.ledger);
        let needs = fanout.needs(cx, table_bytes);
        let budget = needs.budget(cluster.shortage);
        let sent = if cx.planted(Bug::MeasureOwnDisk) { 0 } else { ledger.log_bytes() };
        self.excess = store.log_bytes().max(sent) as f64 / budget - 1.0;
        self.arrears =
            Some(if self.arrears.is_none() && self.excess > ARREARS_FROM { self.excess } else { 0.0 });
        self.growth = (ledger.logged - self.logged) as f64 / table_bytes.max(1) as f64;
        self.logged = ledger.logged;
        self.needed = cluster.needs.unwrap_or_default().max(self.wanted_start);
        self.urgent = 4 * usize::from(cluster.needy) >= view.f();
        let log_start = log_start(store, fanout);
        if self.excess > 0.0 && self.chosen_at != Some(log_start) {
            self.chosen_at = Some(log_start);
            let over = |log_bytes: u64| (log_bytes as f64 - 0.875 * budget) as u64;
            let targets =
                [store.log_start_to_free(over(store.log_bytes())), ledger.log_start_to_free(over(sent))];
            self.target = targets[0].max(targets[1]);
        }
        self.target = self.target.max(cluster.trims_to);
        self.is_pressed = self.excess > 0.0 && cluster.shortage.is_some_and(|it| it.tight > 0);
        self.least_pace = needs.pace(cluster.shortage).min(PRESSED_PACE);
        self.largest_step =
            needs.largest_step(cluster.shortage).map(|bytes| bytes * view.k / view.shards.len());
    }

    /// How many bytes a checkpoint may add to an epoch that writes `written` to its shard.
    fn allowance(
        &self,
        cx: &Context,
        view: &View,
        written: usize,
        log_start: Epoch,
        table_bytes: u64,
    ) -> usize {
        // However empty an epoch, it takes a page on every disk.
        let page = ALIGN * view.k / view.shards.len();
        let cost = written.max(page);
        let pace = 0.125 + 2.0 * self.excess.clamp(0.0, 1.0);
        let steady = (cost as f64 * pace) as usize;
        // A large epoch is doubled at most. That is still twice the rate that holds the log at its budget.
        let steady = steady.min(cost.max(cx.settings.limits.window_bytes / 2 / view.shards.len()));
        // The log is trimmed only when every shard is done, so a quiet one keeps pace with the whole log. That growth
        // includes the checkpoints themselves, so they take half of it at most.
        let share = if cx.planted(Bug::PaceByOwnShard) { 0.0 } else { self.growth * table_bytes as f64 };
        let steady = steady.max((share * (pace / (1.0 + pace)).min(0.5)) as usize);
        // A checkpoint for the sake of a few members must not show in transactions' latency.
        let fill = hurried_bytes(cx, view, table_bytes) / if self.urgent { 1 } else { 4 };
        let fill = if self.is_pressed { fill.max(PRESSED_PAGES * page) } else { fill };
        let hurried =
            fill.min(cx.settings.limits.window_bytes).max(page).saturating_sub(written).max(written / 4);
        let hurried = if self.needed > log_start || self.is_pressed { hurried } else { 0 };
        let pressed = ((self.least_pace * cost as f64) as usize).min(cx.settings.limits.window_bytes);
        let arrears =
            ((self.arrears.unwrap_or(0.0) * table_bytes as f64) as usize).min(most_in_an_epoch(view));
        steady.max(arrears).max(hurried).max(pressed).min(self.largest_step.unwrap_or(usize::MAX)).max(1)
    }
}

/// Whether the log is so far over its budget, as after a mass deletion, that trimming is worth epochs of its
/// own. A log that has just been trimmed is far below this, so an idle cluster does come to rest.
/// Where disks are tight, writes wait for it and bring no epochs, so there any excess is enough.
pub(in crate::log) fn is_bloated(log_bytes: u64, needs: Needs, shortage: Option<Shortage>) -> bool {
    let times = if shortage.is_some_and(|it| it.tight > 0) { 1.0 } else { 2.0 };
    log_bytes as f64 > times * needs.budget(shortage) + (32 * ALIGN) as f64
}

/// What a shard of this size logs in an epoch when nothing else waits.
pub(super) fn hurried_bytes(cx: &Context, view: &View, table_bytes: u64) -> usize {
    let per_shard = |per_member: usize| (per_member * view.k).div_ceil(view.shards.len());
    let wanted = per_shard(batch_bytes(cx)).max((table_bytes / HURRIED_EPOCHS) as usize);
    wanted.min(most_in_an_epoch(view))
}

/// For one shard's checkpoint.
fn most_in_an_epoch(view: &View) -> usize {
    (HURRIED_EPOCH_BYTES / view.members.len() * view.k).div_ceil(view.shards.len())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::membership::Member;
    use crate::types::recovery_point::Progress;
    use crate::types::settings::Settings;
    use crate::types::view::{Cell, Reason, Shard};
    use crate::types::{Incarnation, NodeId, Time, ViewId};

    const TABLE: u64 = 900 << 20;

    /// What a quiet shard's checkpoint may log, after so much was logged before its view went live, and so much since.
    fn allowance_after(before: u64, since: u64) -> u64 {
        let node = NodeId(0);
        let members = vec![Member { id: node, site: 0, rack: 0, address: String::new() }];
        let mut cx = Context::new(Time(0), Settings::new(node, members.clone()), Incarnation(1), 0);
        let view = View {
            feed: Default::default(),
            id: ViewId(1),
            members,
            cells: vec![Cell { hub: node, site: 0, members: vec![node] }],
            sites: vec![node],
            root: node,
            shards: vec![Shard { home: node, standby: None }],
            holders: Default::default(),
            k: 1,
            previous: None,
            written_off: Default::default(),
            reason: Reason::Membership,
        };
        let (store, mut fanout) = (FragmentStore::new(&mut cx, &[]), Fanout::new(&cx, &view, 0));
        fanout.ledger.logged += before;
        fanout.go_live(Progress::default());
        fanout.ledger.logged += since;
        let mut trim = TrimTarget::default();
        trim.update(&cx, &view, &store, &fanout, TABLE);
        trim.allowance(&cx, &view, 0, Epoch(1), TABLE) as u64
    }

    #[test]
    fn a_checkpoint_keeps_pace_with_the_log_but_not_with_what_a_recovery_has_logged_again() {
        assert!(allowance_after(0, 9 << 20) > 1 << 19);
        assert_eq!(allowance_after(TABLE, 0), allowance_after(0, 0));
    }
}
