//! A hub's shards, and the blocks that it logs.
//!
//! A hub logs its own writes as soon as it closes an epoch, with the next entries of its shards' checkpoints.
//! As a home it then *merges* what all hubs wrote to its shards, which no commit waits for.
//!
//! Invariant: no epoch is durable that is [`LONGEST_LEAD`] or more ahead of the next that some home must merge.

pub(crate) mod checkpoint;
mod step;

use super::fanout::Fanout;
use super::replica::{Replica, Replicas};
use super::scatter::Scatter;
use super::space::Needs;
use super::store::FragmentStore;
use super::{block, standby};
use crate::context::Context;
use crate::types::messages::{CellFragments, CheckpointEntry, Plan, ShardUpdate, TrimStep, Writes};
use crate::types::recovery_point::{ViewTag, before};
use crate::types::view::View;
use crate::types::{Epoch, Value};
use checkpoint::{Checkpointer, Rewrite, TrimTarget};
use smallvec::SmallVec;
use std::collections::{BTreeMap, VecDeque};
use step::StepOffer;

/// How many epochs of the recovered tail may be in flight at once. They can be large.
const CARRY_WINDOW: u64 = 4;
/// A hub holds back a block this far ahead of its merging. Otherwise the cluster would run on past one slow
/// link, and what waits at both ends of it would grow without bound.
const LONGEST_LEAD: u64 = 4;

pub(super) struct Home {
    logs: Vec<ShardLog>,
    /// The epoch of this hub's next block.
    next_block: Epoch,
    /// Those of its blocks, from that epoch on, that it has closed and not yet logged.
    closed_blocks: VecDeque<Vec<u8>>,
    next_merge: Epoch,
    /// The last epoch that recovery carries into this view. The hubs' own begin after it.
    carried: Epoch,
    /// The writes of epochs that some hubs have closed, and how many hubs that is.
    closing: BTreeMap<Epoch, (Writes, usize)>,
    checkpointer: Checkpointer,
    step: StepOffer,
    /// Where the log started as the view began.
    opening_start: Epoch,
    pub trim: TrimTarget,
    pub scatter: Scatter,
}

struct ShardLog {
    shard: usize,
    rewrite: Option<Rewrite>,
    /// The tail's updates that have yet to be carried.
    tail: VecDeque<ShardUpdate>,
    /// The checkpoint's entries in each epoch that this hub has logged and not merged.
    unmerged: VecDeque<Vec<CheckpointEntry>>,
    /// The bytes of the largest merge since the checkpoint last advanced.
    written: usize,
}

impl Home {
    pub fn new(view: &View) -> Home {
        Home {
            logs: Vec::new(),
            next_block: Epoch(1),
            closed_blocks: VecDeque::new(),
            next_merge: Epoch(1),
            carried: Epoch(0),
            closing: BTreeMap::new(),
            checkpointer: Checkpointer::default(),
            step: StepOffer::default(),
            opening_start: Epoch(0),
            trim: TrimTarget::default(),
            scatter: Scatter::new(view),
        }
    }

    /// How many epochs it takes to log a whole table of this size.
    pub fn rewrite_epochs(cx: &Context, view: &View, table_bytes: u64) -> u64 {
        table_bytes / rewrite_bytes(cx, view, table_bytes) as u64 + 1
    }

    /// Begins this view's log, with tables as of `plan.durable` and the tail's updates for each shard.
    pub fn open(
        &mut self,
        cx: &mut Context,
        view: &View,
        replicas: &mut Replicas,
        plan: &Plan,
        tails: BTreeMap<usize, VecDeque<ShardUpdate>>,
        carried: Epoch,
    ) {
        (self.next_block, self.next_merge) = (plan.durable.next(), plan.durable.next());
        self.carried = carried;
        self.opening_start = if plan.rewrite { self.next_block } else { plan.log_start };
        self.checkpointer = Checkpointer::new(self.opening_start);
        for (shard, mut tail) in tails {
            let replica = replicas.own(shard, view.shards.len());
            let next_log_id = if plan.rewrite { ViewTag::of(view) } else { replica.log_id };
            replica.follow(ViewTag::of(view), next_log_id);
            standby::lead(cx, view, shard, replica);
            let rewrite = plan.rewrite.then(|| {
                // The new log owes nothing to old checkpoints.
                tail.iter_mut().for_each(|update| update.checkpoint.clear());
                Rewrite::new(
                    tail.iter().flat_map(|update| update.writes.to_vec()).map(|it| it.object).collect(),
                )
            });
            self.logs.push(ShardLog { shard, rewrite, tail, unmerged: VecDeque::new(), written: 0 });
        }
    }

    /// Writes the next carried epoch, and returns true, if it is time.
    ///
    /// The tail keeps its checkpoints' entries: a member that has not reported may have trimmed on their strength.
    pub fn carry(&mut self, cx: &mut Context, view: &View, replicas: &mut Replicas, durable: Epoch) -> bool {
        if self.has_carried() || self.next_block.0 > durable.0 + CARRY_WINDOW || !cx.may_copy() {
            return false;
        }
        let (mut block, is_last) = (Vec::new(), self.next_block == self.carried);
        for log in &mut self.logs {
            let replica = replicas.own(log.shard, view.shards.len());
            let update = log.tail.pop_front().unwrap_or_else(|| {
                let bytes =
                    if is_last { usize::MAX } else { rewrite_bytes(cx, view, replica.objects.bytes()) };
                let entries = log.rewrite.as_mut().map(|it| it.advance(replica, self.next_block, bytes));
                ShardUpdate { checkpoint: entries.unwrap_or_default(), ..ShardUpdate::default() }
            });
            block::add_writes(&mut block, &update.writes.to_vec());
            block::add_checkpoint(&mut block, &update.checkpoint);
            log.push(cx, view, replica, update);
        }
        self.log_block(cx, view, replicas, block);
        self.next_merge = self.next_block;
        true
    }

    pub fn has_carried(&self) -> bool {
        self.next_block > self.carried
    }

    /// The shards have the updates through this epoch, applied or waiting.
    pub fn merged(&self) -> Epoch {
        before(self.next_merge)
    }

    /// This hub has closed its next epoch, with these writes.
    pub fn take_own_block(&mut self, block: Vec<u8>) {
        self.closed_blocks.push_back(block);
    }

    pub fn closed(&mut self, epoch: Epoch, writes: Writes) {
        if epoch >= self.next_merge {
            let (gathered, hubs) = self.closing.entry(epoch).or_default();
            gathered.append(writes);
            *hubs += 1;
        }
    }

    /// Logs the epochs that this hub has closed, and merges those that every hub has.
    pub fn log_epochs(
        &mut self,
        cx: &mut Context,
        view: &View,
        replicas: &mut Replicas,
        store: &FragmentStore,
        fanout: &Fanout,
    ) {
        loop {
            while self.merge_next(cx, view, replicas) {}
            let may_log = self.next_block.0 < self.next_merge.0 + LONGEST_LEAD;
            let Some(mut block) = self.closed_blocks.pop_front_if(|_| may_log) else { return };
            if let Some(table_bytes) = fanout.known_table_bytes() {
                self.trim.update(cx, view, store, fanout, table_bytes);
            }
            let written = self.logs.iter_mut().map(|log| (log.shard, std::mem::take(&mut log.written)));
            let tables = written.map(|(shard, written)| (own_table(view, replicas, shard), written));
            let tables: SmallVec<[_; 1]> = tables.collect();
            let entries = self.checkpointer.advance(cx, view, &self.trim, &tables);
            drop(tables);
            for (log, entries) in self.logs.iter_mut().zip(entries) {
                block::add_checkpoint(&mut block, &entries);
                log.unmerged.push_back(entries);
            }
            self.log_block(cx, view, replicas, block);
        }
    }

    /// Returns this home's offer, and whether not even one step fits.
    pub fn plan_step(
        &mut self,
        cx: &Context,
        view: &View,
        replicas: &Replicas,
        store: &FragmentStore,
        fanout: &Fanout,
        needs: Needs,
    ) -> (Option<TrimStep>, bool) {
        let cluster = fanout.cluster();
        let (room, log_start) =
            (cluster.room_for_step(view.members.len()), checkpoint::log_start(store, fanout));
        let tables = self.logs.iter().map(|log| own_table(view, replicas, log.shard));
        let offer = self.step.renew(
            view,
            tables.filter(|table| table.is_complete()),
            (store, log_start),
            (room, cx.settings.limits.segment_bytes),
        );
        let least = cluster.step.into_iter().chain(offer).map(TrimStep::least_bytes).max().unwrap_or(0);
        // One that has begun has taken its room, and frees it only at its end.
        let has_begun = self.checkpointer.is_under_way() || self.checkpointer.log_start > log_start;
        let is_blocked = needs.forbids_checkpoint(cluster.shortage) || least > room && !has_begun;
        // Before format 32, a rewrite dated all its entries alike. They can only be logged again together, while that still fits.
        if log_start == self.opening_start && least as f64 > needs.reserve() {
            self.trim.wanted_start = self.trim.wanted_start.max(log_start.next());
        }
        let end = cluster.step.into_iter().chain(offer).map(|step| step.end).min();
        self.trim.step_end = if is_blocked { Some(Epoch(0)) } else { end };
        (offer, is_blocked)
    }

    pub fn shards(&self) -> impl Iterator<Item = usize> + Clone {
        self.logs.iter().map(|log| log.shard)
    }

    fn log_block(&mut self, cx: &mut Context, view: &View, replicas: &mut Replicas, block: Vec<u8>) {
        let tables = self.shards().map(|shard| own_table(view, replicas, shard));
        let heading = CellFragments {
            epoch: self.next_block,
            log_start: (!self.logs.is_empty()).then_some(self.checkpointer.log_start),
            table_bytes: tables.clone().filter(|it| it.is_complete()).map(|it| it.objects.bytes()).sum(),
            rebuilding: tables.filter(|table| !table.is_complete()).count() as u16,
            block_len: 0,
            fragments: Default::default(),
        };
        self.scatter.send(cx, view, heading, block);
        self.next_block = self.next_block.next();
    }

    /// Returns whether there was an epoch to merge.
    fn merge_next(&mut self, cx: &mut Context, view: &View, replicas: &mut Replicas) -> bool {
        let is_next = |epoch| epoch == self.next_merge && epoch < self.next_block;
        let next = self.closing.first_entry().filter(|entry| is_next(*entry.key()));
        let Some(entry) = next.filter(|entry| entry.get().1 == view.cells.len()) else { return false };
        let (mut writes, _) = entry.remove();
        for log in &mut self.logs {
            let writes = writes.take_shard(|object| view.shard_of(object) == log.shard);
            log.written = log.written.max(writes.bytes(block::weight));
            let checkpoint = log.unmerged.pop_front().expect("an epoch is logged before it is merged");
            log.push(
                cx,
                view,
                replicas.own(log.shard, view.shards.len()),
                ShardUpdate { writes, checkpoint },
            );
        }
        self.next_merge = self.next_merge.next();
        true
    }
}

impl ShardLog {
    /// Gives the next update to the shard's table, and to its standby.
    fn push(&self, cx: &mut Context, view: &View, replica: &mut Replica, mut update: ShardUpdate) {
        // Only a table that is rebuilt from the log needs a checkpoint's values.
        update.checkpoint.iter_mut().for_each(|entry| entry.value = Value::ABSENT);
        if replica.is_complete() {
            standby::feed(cx, view, self.shard, replica.next_epoch(), &update, replica.through);
        }
        replica.push(update);
    }
}

fn own_table<'a>(view: &View, replicas: &'a Replicas, shard: usize) -> &'a Replica {
    replicas.get(shard, view.shards.len()).expect("a shard's table is set up before its first block")
}

fn rewrite_bytes(cx: &Context, view: &View, table_bytes: u64) -> usize {
    2 * checkpoint::hurried_bytes(cx, view, table_bytes)
}
