//! A home turns each epoch's writes to its shards into blocks, and sends their fragments to the hubs.

pub(crate) mod checkpoint;

use super::block::Block;
use super::code::Coder;
use super::fanout::Fanout;
use super::replica::Replicas;
use super::store::FragmentStore;
use super::{block, code};
use crate::context::Context;
use crate::types::messages::{CellFragments, Plan, ToFanout, ToStandby, Write};
use crate::types::recovery_point::ViewTag;
use crate::types::view::View;
use crate::types::{Epoch, Time};
use checkpoint::{Checkpointer, TrimTarget};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// How many epochs of the recovered tail may be in flight at once. They can be large.
const CARRY_WINDOW: u64 = 4;

pub(super) struct Home {
    logs: Vec<ShardLog>,
    /// The epoch of the next blocks.
    next: Epoch,
    /// The last epoch that recovery carries into this view. The hubs' own begin after it.
    carried: Epoch,
    /// The writes of epochs that some hubs have closed, and how many hubs that is.
    closing: BTreeMap<Epoch, (Vec<Write>, usize)>,
    trim: TrimTarget,
    sender: Sender,
    rest_until: Time,
}

struct ShardLog {
    shard: usize,
    checkpointer: Checkpointer,
    /// The tail's blocks that have yet to be carried.
    tail: VecDeque<Block>,
}

struct Sender {
    coder: Coder,
    /// For each cell, which fragment each of its members keeps.
    indexes: Vec<Vec<usize>>,
}

impl Home {
    pub fn new(cx: &Context, view: &View) -> Home {
        let index =
            |id| view.members.binary_search_by_key(id, |member| member.id).expect("cells hold members");
        let indexes = view.cells.iter().map(|cell| cell.members.iter().map(index).collect()).collect();
        let sender = Sender { coder: Coder::default(), indexes };
        let (next, carried, closing) = (Epoch(1), Epoch(0), BTreeMap::new());
        Home {
            logs: Vec::new(),
            next,
            carried,
            closing,
            trim: TrimTarget::default(),
            sender,
            rest_until: cx.now,
        }
    }

    /// How many epochs it takes to log a whole table of this size.
    pub fn rewrite_epochs(cx: &Context, view: &View, table_bytes: u64) -> u64 {
        table_bytes / rewrite_bytes(cx, view, table_bytes) as u64 + 1
    }

    /// Begins this view's log, with tables as of `plan.durable` and the tail's blocks for each shard.
    pub fn open(
        &mut self,
        cx: &mut Context,
        view: &View,
        replicas: &mut Replicas,
        plan: &Plan,
        tails: BTreeMap<usize, VecDeque<Block>>,
        carried: Epoch,
    ) {
        (self.next, self.carried) = (plan.durable.next(), carried);
        for (shard, tail) in tails {
            let replica = replicas.own(shard, view.shards.len());
            let next_log_id = if plan.rewrite { ViewTag::of(view) } else { replica.log_id };
            replica.follow(ViewTag::of(view), next_log_id);
            if let Some(standby) = view.shards[shard].standby.filter(|&standby| standby != cx.me) {
                let (log_id, next_log_id) = (replica.log_id.into(), next_log_id.into());
                cx.send(
                    standby,
                    ToStandby::Follow { shard: shard as u16, after: plan.durable, log_id, next_log_id },
                );
            }
            let checkpointer = if plan.rewrite {
                Checkpointer::rewriting(self.next)
            } else {
                Checkpointer::new(plan.log_start)
            };
            self.logs.push(ShardLog { shard, checkpointer, tail });
        }
    }

    /// Writes the next carried epoch, if it is time. One at a call, so that the node stays responsive.
    pub fn carry(&mut self, cx: &mut Context, view: &View, replicas: &mut Replicas, durable: Epoch) -> Time {
        if self.next > self.carried || self.next.0 > durable.0 + CARRY_WINDOW {
            return Time::NEVER;
        }
        if cx.now < self.rest_until {
            return self.rest_until;
        }
        for log in &mut self.logs {
            let replica = replicas.own(log.shard, view.shards.len());
            let is_last = self.next == self.carried;
            let bytes = if is_last { usize::MAX } else { rewrite_bytes(cx, view, replica.objects.bytes()) };
            // A rewrite's blocks change no value, so neither the home's table nor the standby's needs them.
            let (writes, logged) = match log.tail.pop_front() {
                Some(writes) => (writes, None),
                None => (Block::new(), Some(block::encode(&log.checkpointer.rewrite(replica, bytes)))),
            };
            let encoded = block::encode(&writes);
            replica.push(writes);
            let cell_fragments = log.cell_fragments(self.next, replica.objects.bytes());
            self.sender.scatter(cx, view, cell_fragments, logged.as_ref().unwrap_or(&encoded));
            log.tell_standby(cx, view, encoded, replica.through);
        }
        self.next = self.next.next();
        self.rest_until = cx.now + Duration::from_micros(1);
        self.rest_until
    }

    pub fn has_carried(&self) -> bool {
        self.next > self.carried
    }

    pub fn closed(&mut self, epoch: Epoch, mut writes: Vec<Write>) {
        if epoch >= self.next {
            let (gathered, hubs) = self.closing.entry(epoch).or_default();
            gathered.append(&mut writes);
            *hubs += 1;
        }
    }

    /// Logs the epochs that every hub has closed.
    pub fn log_epochs(
        &mut self,
        cx: &mut Context,
        view: &View,
        replicas: &mut Replicas,
        store: &FragmentStore,
        fanout: &Fanout,
    ) {
        while let Some(entry) = self.closing.first_entry()
            && (*entry.key(), entry.get().1) == (self.next, view.cells.len())
        {
            let (mut writes, _) = entry.remove();
            writes.sort_unstable_by_key(|write| (write.object, std::cmp::Reverse(write.version)));
            writes.dedup_by_key(|write| write.object);
            let mut writes = writes.into_iter().peekable();
            if let Some(table_bytes) = fanout.table_bytes() {
                self.trim.update(cx, view, store, table_bytes, fanout.cluster());
            }
            for log in &mut self.logs {
                let mut block = Block::with_capacity(writes.len());
                while let Some(write) = writes.next_if(|write| view.shard_of(write.object) <= log.shard) {
                    if view.shard_of(write.object) == log.shard {
                        block.push((write.object, write.value));
                    }
                }
                let replica = replicas.own(log.shard, view.shards.len());
                log.checkpointer.advance(cx, view, &self.trim, replica, &mut block);
                let encoded = block::encode(&block);
                replica.push(block);
                self.sender.scatter(
                    cx,
                    view,
                    log.cell_fragments(self.next, replica.objects.bytes()),
                    &encoded,
                );
                log.tell_standby(cx, view, encoded, replica.through);
            }
            self.next = self.next.next();
        }
    }

    pub fn shards(&self) -> impl Iterator<Item = usize> {
        self.logs.iter().map(|log| log.shard)
    }
}

impl ShardLog {
    fn cell_fragments(&self, epoch: Epoch, table_bytes: u64) -> CellFragments {
        let (shard, log_start) = (self.shard as u16, self.checkpointer.log_start);
        CellFragments { epoch, shard, log_start, table_bytes, block_len: 0, fragments: Default::default() }
    }

    fn tell_standby(&self, cx: &mut Context, view: &View, block: Vec<u8>, applied: Epoch) {
        if let Some(standby) = view.shards[self.shard].standby.filter(|&standby| standby != cx.me) {
            cx.send(standby, ToStandby::Block { shard: self.shard as u16, block: block.into(), applied });
        }
    }
}

impl Sender {
    /// Sends each hub `cell_fragments`, filled with its cell's fragments of the block.
    fn scatter(&mut self, cx: &mut Context, view: &View, cell_fragments: CellFragments, block: &[u8]) {
        let block_len = u32::try_from(block.len()).expect("an epoch's writes are bounded");
        let len = code::fragment_len(block.len(), view.k);
        let coded = (!code::is_replicated(block.len(), view.k))
            .then(|| self.coder.encode(block, view.k, view.members.len()));
        for (cell, indexes) in view.cells.iter().zip(&self.indexes) {
            let fragments = coded.map_or_else(
                || block.to_vec(),
                |all| indexes.iter().map(|index| &all[index * len..][..len]).collect::<Vec<_>>().concat(),
            );
            cx.send_now(
                cell.hub,
                ToFanout::CellFragments(CellFragments {
                    block_len,
                    fragments: fragments.into(),
                    ..cell_fragments
                }),
            );
        }
    }
}

fn rewrite_bytes(cx: &Context, view: &View, table_bytes: u64) -> usize {
    2 * checkpoint::hurried_bytes(cx, view, table_bytes)
}
