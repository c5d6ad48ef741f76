//! A home turns each round's writes to its shards into blocks, and sends their fragments to the hubs.

mod checkpoint;

pub(super) use checkpoint::is_bloated;

use super::block::{self, Block};
use super::code::{self, Coder};
use super::history::Tag;
use super::hub::Hub;
use super::message::{Piece, Plan, ToDeputy, ToHub, Write};
use super::replica::Replicas;
use super::store::Store;
use crate::io::Io;
use crate::views::View;
use crate::{Round, Time};
use checkpoint::{Checkpoint, Pace};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// Carried rounds that may be on their way at once. They can be large.
const CARRY_WINDOW: u64 = 4;

pub(super) struct Home {
    logs: Vec<Log>,
    /// The round of the next blocks.
    next: Round,
    /// The last round that recovery carries into this view. The hubs' own begin after it.
    carried: Round,
    /// The writes of rounds that some hubs have closed, and how many hubs that is.
    closing: BTreeMap<Round, (Vec<Write>, usize)>,
    pace: Pace,
    sender: Sender,
    rest_until: Time,
}

struct Log {
    shard: usize,
    checkpoint: Checkpoint,
    /// The tail's blocks that have yet to be carried.
    tail: VecDeque<Block>,
}

struct Sender {
    coder: Coder,
    /// For each cell, which fragment each of its members keeps.
    indexes: Vec<Vec<usize>>,
}

impl Home {
    pub fn new(io: &Io, view: &View) -> Home {
        let index =
            |id| view.members.binary_search_by_key(id, |member| member.id).expect("cells hold members");
        let indexes = view.cells.iter().map(|cell| cell.members.iter().map(index).collect()).collect();
        let sender = Sender { coder: Coder::default(), indexes };
        let (next, carried, closing) = (Round(1), Round(0), BTreeMap::new());
        Home { logs: Vec::new(), next, carried, closing, pace: Pace::default(), sender, rest_until: io.now }
    }

    /// How many rounds it takes to log a whole table of this size.
    pub fn rewrite_rounds(io: &Io, view: &View, table_bytes: u64) -> u64 {
        table_bytes / rewrite_bytes(io, view, table_bytes) as u64 + 1
    }

    /// Begins this view's log, with tables as of `plan.durable` and the tail's blocks for each shard.
    pub fn open(
        &mut self,
        io: &mut Io,
        view: &View,
        replicas: &mut Replicas,
        plan: &Plan,
        tails: BTreeMap<usize, VecDeque<Block>>,
        carried: Round,
    ) {
        (self.next, self.carried) = (plan.durable.next(), carried);
        for (shard, tail) in tails {
            let replica = replicas.own(shard, view.shards.len());
            let next_lineage = if plan.rewrite { Tag::of(view) } else { replica.lineage };
            replica.follow(Tag::of(view), next_lineage);
            if let Some(deputy) = view.shards[shard].deputy.filter(|&deputy| deputy != io.me) {
                let (lineage, next_lineage) = (replica.lineage.into(), next_lineage.into());
                io.send(
                    deputy,
                    ToDeputy::Follow { shard: shard as u16, after: plan.durable, lineage, next_lineage },
                );
            }
            let checkpoint =
                if plan.rewrite { Checkpoint::rewriting(self.next) } else { Checkpoint::new(plan.base) };
            self.logs.push(Log { shard, checkpoint, tail });
        }
    }

    /// Writes the next carried round, if it is time. One at a call, so that the node stays responsive.
    pub fn carry(&mut self, io: &mut Io, view: &View, replicas: &mut Replicas, durable: Round) -> Time {
        if self.next > self.carried || self.next.0 > durable.0 + CARRY_WINDOW {
            return Time::NEVER;
        }
        if io.now < self.rest_until {
            return self.rest_until;
        }
        for log in &mut self.logs {
            let replica = replicas.own(log.shard, view.shards.len());
            let is_last = self.next == self.carried;
            let bytes = if is_last { usize::MAX } else { rewrite_bytes(io, view, replica.objects.bytes()) };
            // A rewrite's slices change nothing, so neither table needs them.
            let (writes, logged) = match log.tail.pop_front() {
                Some(writes) => (writes, None),
                None => (Block::new(), Some(block::encode(&log.checkpoint.rewrite(replica, bytes)))),
            };
            let encoded = block::encode(&writes);
            replica.push(writes);
            let piece = log.piece(self.next, replica.objects.bytes());
            self.sender.scatter(io, view, piece, logged.as_ref().unwrap_or(&encoded));
            log.tell_deputy(io, view, encoded, replica.through);
        }
        self.next = self.next.next();
        self.rest_until = io.now + Duration::from_micros(1);
        self.rest_until
    }

    pub fn has_carried(&self) -> bool {
        self.next > self.carried
    }

    pub fn closed(&mut self, round: Round, mut writes: Vec<Write>) {
        if round >= self.next {
            let (gathered, hubs) = self.closing.entry(round).or_default();
            gathered.append(&mut writes);
            *hubs += 1;
        }
    }

    /// Logs the rounds that every hub has closed.
    pub fn log_rounds(
        &mut self,
        io: &mut Io,
        view: &View,
        replicas: &mut Replicas,
        store: &Store,
        hub: &Hub,
    ) {
        while let Some(entry) = self.closing.first_entry()
            && (*entry.key(), entry.get().1) == (self.next, view.cells.len())
        {
            let (mut writes, _) = entry.remove();
            writes.sort_unstable_by_key(|write| (write.object, std::cmp::Reverse(write.version)));
            writes.dedup_by_key(|write| write.object);
            let mut writes = writes.into_iter().peekable();
            if let Some(table_bytes) = hub.table_bytes() {
                self.pace.update(io, view, store, table_bytes, hub.cluster());
            }
            for log in &mut self.logs {
                let mut block = Block::with_capacity(writes.len());
                while let Some(write) = writes.next_if(|write| view.shard_of(write.object) <= log.shard) {
                    if view.shard_of(write.object) == log.shard {
                        block.push((write.object, write.value));
                    }
                }
                let replica = replicas.own(log.shard, view.shards.len());
                log.checkpoint.advance(io, view, &self.pace, replica, &mut block);
                let encoded = block::encode(&block);
                replica.push(block);
                self.sender.scatter(io, view, log.piece(self.next, replica.objects.bytes()), &encoded);
                log.tell_deputy(io, view, encoded, replica.through);
            }
            self.next = self.next.next();
        }
    }

    pub fn shards(&self) -> impl Iterator<Item = usize> {
        self.logs.iter().map(|log| log.shard)
    }
}

impl Log {
    fn piece(&self, round: Round, table_bytes: u64) -> Piece {
        let (shard, base) = (self.shard as u16, self.checkpoint.base);
        Piece { round, shard, base, table_bytes, block_len: 0, fragments: Default::default() }
    }

    fn tell_deputy(&self, io: &mut Io, view: &View, block: Vec<u8>, applied: Round) {
        if let Some(deputy) = view.shards[self.shard].deputy.filter(|&deputy| deputy != io.me) {
            io.send(deputy, ToDeputy::Block { shard: self.shard as u16, block: block.into(), applied });
        }
    }
}

impl Sender {
    /// Sends each hub `piece`, filled with its cell's fragments of the block.
    fn scatter(&mut self, io: &mut Io, view: &View, piece: Piece, block: &[u8]) {
        let block_len = u32::try_from(block.len()).expect("a round's writes are bounded");
        let len = code::fragment_len(block.len(), view.k);
        let coded = (!code::is_replicated(block.len(), view.k))
            .then(|| self.coder.encode(block, view.k, view.members.len()));
        for (cell, indexes) in view.cells.iter().zip(&self.indexes) {
            let fragments = coded.map_or_else(
                || block.to_vec(),
                |all| indexes.iter().map(|index| &all[index * len..][..len]).collect::<Vec<_>>().concat(),
            );
            io.send_now(cell.hub, ToHub::Piece(Piece { block_len, fragments: fragments.into(), ..piece }));
        }
    }
}

fn rewrite_bytes(io: &Io, view: &View, table_bytes: u64) -> usize {
    2 * checkpoint::hurried_bytes(io, view, table_bytes)
}
