//! Views: one Raft group of all nodes decides who the members are, who plays which role, and each cut.

mod view;

pub use view::{Cell, Member, Shard, View};

use crate::disk::{File, OpId};
use crate::io::Io;
use crate::ledger::Cut;
use crate::{Incarnation, NodeId, Time, ViewId};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

pub(crate) struct Views {}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Message {}

/// What `Views` tells the rest of the node, in order. Nothing comes until this incarnation is admitted.
pub(crate) enum Event {
    /// A view newer than any before. Older ones are over.
    Entered(Arc<View>),
    /// The cut that opens the view last entered is committed: serve.
    Live(Cut),
}

/// Why the current view cannot go on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Complaint {
    /// Messages between this role holder and another were lost, or that one has long been silent.
    Link(NodeId),
    /// The ledger gets nowhere, for instance because fewer than k + f members answer.
    Stalled,
}

/// An operator's word. It is passed on to the leader; watch [`Status`] for its effect.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Command {
    Add(Vec<Member>),
    Remove(Vec<NodeId>),
    /// Start with whoever is here, though members are missing. Acknowledged writes may be lost.
    ForceStart,
    /// This node is about to stop: give its roles and its leadership to others.
    StepDown,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Status {
    pub view: ViewId,
    pub live: bool,
    pub admitted: bool,
    pub leader: Option<NodeId>,
    /// Members that are not heard from. Only the leader knows.
    pub down: Vec<NodeId>,
    /// In plain words, why this node has no live view, and what to do about it.
    pub trouble: Option<String>,
}

#[allow(unused_variables)]
impl Views {
    pub fn new(io: &mut Io, files: &[(File, u64)]) -> Views {
        todo!()
    }
    pub fn receive(&mut self, io: &mut Io, from: NodeId, sender: Incarnation, message: Message) {
        todo!()
    }
    /// A connection to `peer`, on either lane, closed or could not be made: a hint that it is down.
    pub fn link_broken(&mut self, io: &mut Io, peer: NodeId) {
        todo!()
    }
    pub fn disk_done(&mut self, io: &mut Io, op: OpId, data: Vec<u8>) {
        todo!()
    }
    pub fn complain(&mut self, io: &mut Io, view: ViewId, complaint: Complaint) {
        todo!()
    }
    /// Asks for `cut` to open `view`. It commits only while that view is the newest. Retried until then.
    pub fn propose_cut(&mut self, io: &mut Io, view: ViewId, cut: Cut) {
        todo!()
    }
    pub fn command(&mut self, io: &mut Io, command: Command) {
        todo!()
    }
    /// Called after every batch of inputs, so it must be cheap. Returns when it next needs a call.
    pub fn tick(&mut self, io: &mut Io) -> Time {
        todo!()
    }
    pub fn next_event(&mut self) -> Option<Event> {
        todo!()
    }
    /// Any node that this one may need to reach: a member, a former one, or one that is joining.
    pub fn member(&self, id: NodeId) -> Option<&Member> {
        todo!()
    }
    pub fn status(&self) -> Status {
        todo!()
    }
}
