//! The members of a cluster, and the commands that change them.

use super::feed::FeedPolicy;
use super::ids::NodeId;
use super::quorum::most_members;
use super::veterans::Veterans;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// Numbers the processes that have been admitted under one node id, from 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Generation(pub(crate) u64);

/// An operator's command. It is passed on to the leader; watch the [`Membership`] for its effect, and repeat it
/// if it has none. It is dropped if it would undo a command that its node had not yet seen carried out.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Command {
    /// They join once every member that stays has stored this, and only if the [`Growth`] allows it.
    Add(Vec<Member>),
    /// They leave once [enough](super::quorum::witnesses) of the others have stored this. It is dropped unless the
    /// [`Growth`] allows it.
    Remove(Vec<NodeId>),
    /// Count these members' disks as lost, so that a cluster that waits for them can start. Each then is one of
    /// the minority that may fail, exactly as if it had been started on an empty disk.
    WriteOff(Vec<NodeId>),
    /// This node is about to stop: give its roles and its leadership to others.
    StepDown,
    /// [`Command::Add`] with no bound, on the operator's word that no copy of a disk from before they have joined will
    /// ever be started.
    AddVouched(Vec<Member>),
    /// [`Command::Remove`] with no bound, on the same word.
    RemoveVouched(Vec<NodeId>),
    /// [`Command::AddVouched`] for a command that may be interrupted. It only announces the word, which [`Command::Confirm`]
    /// gives. That lapses unless this is repeated every few seconds.
    AddVouchedBriefly(Vec<Member>),
    /// The same for [`Command::RemoveVouched`]. A removal that needs the word lapses with it.
    RemoveVouchedBriefly(Vec<NodeId>),
    /// The word that every copy of a disk which exists now is destroyed, from one who has seen this [`Growth::stage`].
    /// It says nothing of later copies, so it stays true however late it comes. At any other stage it is dropped.
    Confirm(u64),
    /// The feed's policy from the next view on. It is dropped unless the number is the next [revision](super::feed::Feed::revision).
    Feed(u64, FeedPolicy),
}

/// How long the operator's word is to hold. The newest order about a node decides.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Word {
    NotGiven,
    Brief,
    Lasting,
}

impl Command {
    /// Those that it asks to add.
    pub fn joiners(&self) -> &[Member] {
        match self {
            Command::Add(them) | Command::AddVouched(them) | Command::AddVouchedBriefly(them) => them,
            _ => &[],
        }
    }

    /// All that it names.
    pub(crate) fn nodes(&self) -> Vec<NodeId> {
        match self {
            Command::Remove(nodes)
            | Command::RemoveVouched(nodes)
            | Command::RemoveVouchedBriefly(nodes)
            | Command::WriteOff(nodes) => nodes.clone(),
            _ => self.joiners().iter().map(|member| member.id).collect(),
        }
    }

    pub(crate) fn word(&self) -> Word {
        match self {
            Command::AddVouched(_) | Command::RemoveVouched(_) => Word::Lasting,
            Command::AddVouchedBriefly(_) | Command::RemoveVouchedBriefly(_) => Word::Brief,
            _ => Word::NotGiven,
        }
    }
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
    pub veterans: Veterans,
    /// Those that are not yet known to have stored the newest order to add or remove.
    pub unaware: BTreeSet<NodeId>,
    /// The joiners and leavers for whose change the operator has given the word.
    pub vouched_for: BTreeSet<NodeId>,
    /// Those of them for whom it holds only while it is repeated.
    pub briefly: BTreeSet<NodeId>,
    /// It rises with each order and each change of members.
    pub stage: u64,
    /// Whether every copy from before this stage is destroyed.
    pub is_confirmed: bool,
}

impl Growth {
    /// Whether the `members` may change to the `next`, once any word that is announced has been confirmed.
    pub fn allows(&self, members: &BTreeSet<NodeId>, next: &BTreeSet<NodeId>) -> bool {
        self.has_word_for(members, next) || self.keeps_bound(members, next)
    }

    /// Whether they may now. A copy that is made after the word shows the order, and a start from it waits for all the `next`.
    pub(crate) fn allows_now(&self, members: &BTreeSet<NodeId>, next: &BTreeSet<NodeId>) -> bool {
        self.has_lasting_word_for(members, next)
            || self.is_confirmed && self.has_word_for(members, next)
            || self.keeps_bound(members, next)
    }

    fn keeps_bound(&self, members: &BTreeSet<NodeId>, next: &BTreeSet<NodeId>) -> bool {
        members == next || next.len() <= most_members(self.veterans.after(members, next).fewest())
    }

    pub(crate) fn begin_stage(&mut self) {
        (self.stage, self.is_confirmed) = (self.stage.saturating_add(1), false);
    }

    pub(crate) fn word(&self, node: NodeId) -> Word {
        match (self.vouched_for.contains(&node), self.briefly.contains(&node)) {
            (false, _) => Word::NotGiven,
            (true, true) => Word::Brief,
            (true, false) => Word::Lasting,
        }
    }

    pub(crate) fn set_word(&mut self, node: NodeId, word: Word) {
        self.vouched_for.remove(&node);
        self.briefly.remove(&node);
        self.vouched_for.extend((word != Word::NotGiven).then_some(node));
        self.briefly.extend((word == Word::Brief).then_some(node));
    }

    pub(crate) fn has_lasting_word_for(&self, members: &BTreeSet<NodeId>, next: &BTreeSet<NodeId>) -> bool {
        members.symmetric_difference(next).any(|&node| self.word(node) == Word::Lasting)
    }

    fn has_word_for(&self, members: &BTreeSet<NodeId>, next: &BTreeSet<NodeId>) -> bool {
        members.symmetric_difference(next).any(|node| self.vouched_for.contains(node))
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
