//! A hub's shards, and the blocks that it logs.
//!
//! A hub logs its own writes as soon as it closes an epoch, with the next entries of its shards' checkpoints.
//! As a home it then *merges* what all hubs wrote to its shards, which no commit waits for.
//!
//! Invariant: no epoch is durable that is [`LONGEST_LEAD`] or more ahead of the next that some home must merge.

pub(crate) mod checkpoint;
mod slice;

use super::fanout::Fanout;
use super::replica::{Replica, Replicas};
use super::scatter::Scatter;
use super::store::FragmentStore;
use super::{block, standby};
use crate::context::Context;
use crate::types::messages::{CellFragments, CheckpointEntry, Plan, ShardUpdate, Writes};
use crate::types::recovery_point::{ViewTag, before};
use crate::types::view::View;
use crate::types::{Epoch, Value};
use checkpoint::{Checkpointer, TrimTarget};
use std::collections::{BTreeMap, VecDeque};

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
    pub trim: TrimTarget,
    pub scatter: Scatter,
}

struct ShardLog {
    shard: usize,
    checkpointer: Checkpointer,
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
        for (shard, mut tail) in tails {
            let replica = replicas.own(shard, view.shards.len());
            let next_log_id = if plan.rewrite { ViewTag::of(view) } else { replica.log_id };
            replica.follow(ViewTag::of(view), next_log_id);
            standby::lead(cx, view, shard, replica);
            let checkpointer = if plan.rewrite {
                // The new log owes nothing to old checkpoints.
                tail.iter_mut().for_each(|update| update.checkpoint.clear());
                Checkpointer::rewriting(self.next_block)
            } else {
                Checkpointer::new(plan.log_start)
            };
            self.logs.push(ShardLog { shard, checkpointer, tail, unmerged: VecDeque::new(), written: 0 });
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
                block::add_checkpoint(&mut block, &log.checkpointer.rewrite(replica, bytes));
                ShardUpdate::default()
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
            if let Some(table_bytes) = fanout.table_bytes() {
                self.trim.update(cx, view, store, fanout, table_bytes);
            }
            for log in &mut self.logs {
                let (replica, written) =
                    (replicas.own(log.shard, view.shards.len()), std::mem::take(&mut log.written));
                let entries = log.checkpointer.advance(cx, view, &self.trim, replica, written);
                block::add_checkpoint(&mut block, &entries);
                log.unmerged.push_back(entries);
            }
            self.log_block(cx, view, replicas, block);
        }
    }

    pub fn shards(&self) -> impl Iterator<Item = usize> + Clone {
        self.logs.iter().map(|log| log.shard)
    }

    fn log_block(&mut self, cx: &mut Context, view: &View, replicas: &mut Replicas, block: Vec<u8>) {
        let tables = self.shards().map(|shard| {
            let replica = replicas.own(shard, view.shards.len());
            if replica.is_complete() { replica.objects.bytes() } else { u64::MAX }
        });
        let heading = CellFragments {
            epoch: self.next_block,
            log_start: self.logs.iter().map(|log| log.checkpointer.log_start).min(),
            table_bytes: tables.fold(0, u64::saturating_add),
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

fn rewrite_bytes(cx: &Context, view: &View, table_bytes: u64) -> usize {
    2 * checkpoint::hurried_bytes(cx, view, table_bytes)
}
