//! The members of a cluster, and the commands that change them.

use super::ids::NodeId;
use super::quorum::most_members;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// Numbers the processes that have been admitted under one node id, from 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Generation(pub(crate) u64);

/// An operator's command. It is passed on to the leader; watch the [`Membership`] for its effect, and repeat it
/// if it has none. It is dropped if it would undo a command that its node had not yet seen carried out.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Command {
    /// They join once every member that stays has stored this, and only within [`Growth::most_members`].
    Add(Vec<Member>),
    Remove(Vec<NodeId>),
    /// Count these members' disks as lost, so that a cluster that waits for them can start. Each then is one of
    /// the minority that may fail, exactly as if it had been started on an empty disk.
    WriteOff(Vec<NodeId>),
    /// This node is about to stop: give its roles and its leadership to others.
    StepDown,
    /// [`Command::Add`] with no bound, on the operator's word that no copy of a disk from before they have joined will
    /// ever be started.
    AddVouched(Vec<Member>),
}

/// Who is in the cluster, as far as one node has heard. It may lag, but it never tells of a change that could still
/// be taken back, or that still needs the nodes that leave. Each list is sorted.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    /// Empty until this node has joined.
    pub members: Vec<NodeId>,
    /// Nodes that have been added, and are no members yet.
    pub joining: Vec<NodeId>,
    /// Nodes that are to be removed. The cluster may still need them, and their disks.
    pub leaving: Vec<NodeId>,
    /// Nodes that have been removed. They may be stopped and erased, and their ids are never used again.
    pub removed: Vec<NodeId>,
    /// This node serves, and the data is spread over the disks of the `members`. Until then another change may pause commits.
    pub at_rest: bool,
}

/// What keeps the members of an earlier time from becoming a minority, which could start a second cluster on old disks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Growth {
    /// The fewest nodes that could start any membership of which a copy may still exist.
    pub fewest: usize,
    /// Those that are not yet known to have stored the newest order to add.
    pub unaware: BTreeSet<NodeId>,
    /// The joiners of an [`Command::AddVouched`].
    pub vouched_for: BTreeSet<NodeId>,
}

impl Growth {
    /// How large a cluster of so many `members` may become. One that an older format let grow further can keep its size.
    pub fn most_members(&self, members: usize) -> usize {
        most_members(self.fewest).max(members)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub id: NodeId,
    pub site: u16,
    /// Numbered within its site.
    pub rack: u16,
    /// Where other nodes reach it. Only drivers read this.
    pub address: String,
}

impl Member {
    /// `members` is sorted by id, as a view's are.
    pub(crate) fn find(members: &[Member], id: NodeId) -> Option<&Member> {
        members.binary_search_by_key(&id, |member| member.id).ok().map(|at| &members[at])
    }
}
