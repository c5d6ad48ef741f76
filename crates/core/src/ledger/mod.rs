//! The ledger: every round, erasure-coded over all members.

use crate::disk::{File, OpId};
use crate::io::Io;
use crate::views::{Member, View};
use crate::{NodeId, ObjectId, Round, Time, Value};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

pub(crate) struct Ledger {}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Write {
    pub object: ObjectId,
    /// Orders the writes to one object within one round. Across rounds it means nothing.
    pub version: u64,
    pub value: Value,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Message {
    /// The sender has closed `round`, and these are its writes for the receiver's shards. Every hub sends
    /// this to every hub, itself included, for every round, in order.
    Closed { round: Round, writes: Vec<Write> },
}

/// Which rounds of earlier views count, once and for all. `views` stores it and does not look inside.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Cut {
    /// The membership under which everything through this cut is durable.
    pub members: Vec<Member>,
    /// The first round that hubs stamp in the view that this cut opens.
    pub first_round: Round,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Status {
    /// Whether it holds every needed fragment that it may ever have acknowledged.
    pub whole: bool,
    pub watermark: Round,
    pub k: usize,
    pub disk_bytes: u64,
    /// What it holds as a home.
    pub objects: u64,
    pub object_bytes: u64,
    /// In plain words, why recovery or the log is stuck or throttled, and what to do about it.
    pub trouble: Option<String>,
}

/// A walk over all objects, page by page. Harbor's internal objects are left out.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Scan {
    /// Goes on from a cursor (0 at first) on any node, in any view. It returns every object that exists
    /// throughout, at least as fresh as what this node had acknowledged when it asked.
    Live { cursor: u64 },
    /// Starts a walk over one consistent state, which includes all that this node has acknowledged.
    Snapshot,
    /// Goes on with a `Snapshot`, from the cursor of its last page.
    SnapshotFrom { cursor: u64 },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Page {
    pub objects: Vec<(ObjectId, Value)>,
    /// `None` at the end.
    pub cursor: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ScanId(pub u64);

#[allow(unused_variables)]
impl Ledger {
    pub fn new(io: &mut Io, files: &[(File, u64)]) -> Ledger {
        todo!()
    }
    /// Seals older views and starts recovery, which ends in [`Ledger::take_cut`] on one node.
    pub fn enter(&mut self, io: &mut Io, view: &Arc<View>) {
        todo!()
    }
    pub fn take_cut(&mut self) -> Option<Cut> {
        todo!()
    }
    /// From here on, a home can [`Ledger::read`] its shards. Its messages may arrive before this call.
    pub fn go_live(&mut self, io: &mut Io, cut: &Cut) {
        todo!()
    }
    pub fn receive(&mut self, io: &mut Io, from: NodeId, message: Message) {
        todo!()
    }
    /// Messages to or from `peer` may have been lost. If both hold roles, the node ends the view itself.
    pub fn link_broken(&mut self, io: &mut Io, peer: NodeId) {
        todo!()
    }
    pub fn disk_done(&mut self, io: &mut Io, op: OpId, data: Vec<u8>) {
        todo!()
    }
    /// Called after every batch of inputs, so it must be cheap. Returns when it next needs a call.
    pub fn tick(&mut self, io: &mut Io) -> Time {
        todo!()
    }
    /// On a hub: every round through this one is durable, and applied to this node's shards.
    pub fn watermark(&self) -> Round {
        todo!()
    }
    /// On a hub: whether the ledger wants another round for its own upkeep, though no transaction does.
    pub fn wants_round(&self) -> bool {
        todo!()
    }
    /// On a hub: whether some home is over `Settings::memory_limit`.
    pub fn memory_full(&self) -> bool {
        todo!()
    }
    /// On a home: the object as of the watermark.
    pub fn read(&self, object: ObjectId) -> Value {
        todo!()
    }
    /// Answered by `Effect::Page`; with `None` if the view ends first or this node is cut off.
    pub fn scan(&mut self, io: &mut Io, scan: Scan, max_objects: usize) -> ScanId {
        todo!()
    }
    pub fn status(&self) -> Status {
        todo!()
    }
}
