//! The rolling checkpoint, which keeps the log short.
//!
//! A *pass* walks a shard's table and logs again, as ordinary writes, every object that was last logged
//! before some target round. After that the shard needs nothing before the target. The target is near the
//! log's old end, where most objects have been overwritten since, so a pass adds few bytes.

use crate::io::Io;
use crate::ledger::block::{Block, weight};
use crate::ledger::history::ENDLESS;
use crate::ledger::message::CellState;
use crate::ledger::objects::PARTS;
use crate::ledger::replica::Replica;
use crate::ledger::store::Store;
use crate::table::Set;
use crate::views::View;
use crate::{ObjectId, Round, disk};

/// How large the log may grow, as a multiple of the objects in it. `journal/ledger.md` has the trade-off.
const LOG_GROWTH: f64 = 3.0;
/// How many objects that need no logging a pass looks at in one round, about.
const SKIPS_PER_ROUND: usize = 8192;
/// What all disks together are given in a round that only a hurried pass fills, at most.
const HURRIED_ROUND_BYTES: usize = 12 << 20;
/// Within that, a hurried pass takes no more rounds than this, however large the table.
const HURRIED_ROUNDS: u64 = 1024;

/// One shard's.
pub(super) struct Checkpoint {
    /// The blocks from this round on rebuild the shard.
    pub base: Round,
    pass: Option<Pass>,
}

struct Pass {
    target: Round,
    next_part: usize,
    /// What is left of the part before that.
    due: Vec<ObjectId>,
    /// Bytes that it may still log. One large object can overdraw it.
    credit: isize,
}

/// How far the log should be trimmed, and how fast.
#[derive(Default)]
pub(super) struct Pace {
    target: Round,
    /// The log's base when `target` was chosen. All homes see it move together, and so choose together.
    chosen_at: Option<Round>,
    /// By what fraction the log is over its budget.
    excess: f64,
    /// The base that would make all members whole.
    needed: Round,
    /// Whether so many are not whole that a few more failures would stop the cluster.
    urgent: bool,
}

impl Checkpoint {
    pub fn new(base: Round) -> Checkpoint {
        Checkpoint { base, pass: None }
    }

    /// Logs every object, for a new lineage.
    pub fn rewriting(base: Round) -> Checkpoint {
        Checkpoint { base, pass: Some(Pass::to(ENDLESS)) }
    }

    /// Adds a slice of the table to a block of writes.
    pub fn advance(&mut self, io: &mut Io, view: &View, pace: &Pace, replica: &Replica, block: &mut Block) {
        // Waiting blocks must lie beyond the target, since the pass leaves their objects out.
        let targets =
            [pace.target, pace.needed].into_iter().filter(|&target| target <= replica.through.next());
        if let Some(target) = targets.max().filter(|&target| target > self.base) {
            self.pass.get_or_insert_with(|| Pass::to(target));
        }
        let Some(pass) = &mut self.pass else { return };
        let written = block.iter().map(|(_, value)| weight(value)).sum();
        if pass.slice(replica, pace.allowance(io, view, written, self.base, replica.objects.bytes()), block) {
            io.reached("ledger: a pass finished");
            self.base = pass.target;
            self.pass = None;
        }
    }

    /// The next `bytes` of a rewrite, or a little more.
    pub fn rewrite(&mut self, replica: &Replica, bytes: usize) -> Block {
        let mut block = Block::new();
        self.pass.take_if(|pass| pass.slice(replica, bytes, &mut block));
        block
    }
}

impl Pass {
    fn to(target: Round) -> Pass {
        Pass { target, next_part: 0, due: Vec::new(), credit: 0 }
    }

    /// Returns whether the pass is over.
    fn slice(&mut self, replica: &Replica, allowance: usize, block: &mut Block) -> bool {
        self.credit = self.credit.min(0).saturating_add_unsigned(allowance);
        // The table's value of an object with a write on its way is old, and must not follow it into the log.
        let mut written: Option<Set<ObjectId>> = None;
        let mut skipped = 0;
        loop {
            let Some(&object) = self.due.last() else {
                if self.next_part == PARTS || skipped > SKIPS_PER_ROUND {
                    return self.next_part == PARTS;
                }
                let part = replica.objects.part(self.next_part);
                self.due
                    .extend(part.iter().filter(|(_, entry)| entry.logged < self.target).map(|(id, _)| id));
                skipped += part.len() - self.due.len();
                self.next_part += 1;
                continue;
            };
            if self.credit <= 0 {
                return false;
            }
            self.due.pop();
            replica.objects.warm_ahead(|steps| self.due.iter().nth_back(steps).copied());
            let written = written.get_or_insert_with(|| replica.pending_with(block));
            let entry = replica.objects.get(object);
            if let Some(entry) =
                entry.filter(|entry| entry.logged < self.target && !written.contains(&object))
            {
                self.credit -= weight(&entry.value) as isize;
                block.push((object, entry.value.clone()));
            }
        }
    }
}

impl Pace {
    /// A home is a member too, and all members store about the same, so its own disk is the measure.
    pub fn update(&mut self, io: &Io, view: &View, store: &Store, table_bytes: u64, cluster: CellState) {
        let budget = budget(io, view, table_bytes);
        self.excess = store.log_bytes() as f64 / budget - 1.0;
        self.needed = cluster.needs.unwrap_or_default();
        self.urgent = 4 * usize::from(cluster.needy) >= view.f();
        let base = Some(store.synced_progress().base);
        if self.excess > 0.0 && self.chosen_at != base {
            self.chosen_at = base;
            self.target = store.base_to_free(((self.excess + 0.125) * budget) as u64);
        }
    }

    /// How many bytes a pass may add to a block of `written`.
    fn allowance(&self, io: &Io, view: &View, written: usize, base: Round, table_bytes: u64) -> usize {
        // However empty a round, it takes a page on every disk.
        let cost = written.max(disk::ALIGN * view.k / view.shards.len());
        let steady = (cost as f64 * (0.125 + 2.0 * self.excess.clamp(0.0, 1.0))) as usize;
        // A large round is doubled at most. That is still twice the pace that holds the log at its budget.
        let steady = steady.min(cost.max(io.settings.limits.window_bytes / 2 / view.shards.len()));
        // A pass for the sake of a few members must not show in transactions' latency.
        let fill = hurried_bytes(io, view, table_bytes) / if self.urgent { 1 } else { 4 };
        let hurried = fill.saturating_sub(written).max(written / 4);
        if self.needed > base { steady.max(hurried) } else { steady }.max(1)
    }
}

/// How large one member's log may grow.
fn budget(io: &Io, view: &View, table_bytes: u64) -> f64 {
    LOG_GROWTH * table_bytes as f64 / view.k as f64 + 2.0 * io.settings.limits.segment_bytes as f64
}

/// Whether the log is so far over its budget, as after a mass deletion, that trimming is worth rounds of its
/// own. A log that has just been trimmed is far below this, so an idle cluster does come to rest.
pub(in crate::ledger) fn is_bloated(io: &Io, view: &View, store: &Store, table_bytes: u64) -> bool {
    store.log_bytes() as f64 > 2.0 * budget(io, view, table_bytes) + (32 * disk::ALIGN) as f64
}

/// What a shard of this size logs in a round when nothing else waits.
pub(super) fn hurried_bytes(io: &Io, view: &View, table_bytes: u64) -> usize {
    let per_shard = |per_member: usize| (per_member * view.k).div_ceil(view.shards.len());
    let wanted = per_shard(crate::ledger::batch_bytes(io)).max((table_bytes / HURRIED_ROUNDS) as usize);
    wanted.min(per_shard(HURRIED_ROUND_BYTES / view.members.len()))
}
