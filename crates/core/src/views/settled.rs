//! The last change of members that holds: its recovery point is committed, and Raft's voters have changed with it.
//!
//! Until then the old members are still needed, to rebuild the data or to start after a power cut. So nothing outside
//! the protocol learns of a change sooner.

use crate::types::NodeId;
use crate::types::membership::Membership;
use crate::types::messages::{ClusterState, RaftLog};
use std::collections::BTreeSet;

#[derive(Default)]
pub(super) struct Settled {
    members: BTreeSet<NodeId>,
    removed: BTreeSet<NodeId>,
}

impl Settled {
    /// Any log is right about who was removed. But only one that has `admitted` this process is sure not to be old.
    pub fn follow(&mut self, log: &RaftLog, admitted: bool) {
        if log.has_begun() && log.state.voters_are_the_members() {
            self.removed.extend(log.state.seen_off());
            if admitted {
                self.members = log.state.members().iter().map(|member| member.id).collect();
            }
        }
    }

    /// A node that leaves is sent no entry that shows so.
    pub fn hear_dismissal(&mut self, me: NodeId, members: Vec<NodeId>) {
        let before = std::mem::replace(&mut self.members, members.into_iter().collect());
        self.removed.extend(before.difference(&self.members).chain([&me]));
    }

    /// With what `state` has under way.
    pub fn membership(&self, state: &ClusterState, at_rest: bool) -> Membership {
        let placed = state.members().iter().filter(|_| !self.members.is_empty());
        let coming = BTreeSet::from_iter(placed.chain(&state.joining).map(|member| member.id));
        let going = BTreeSet::from_iter(state.seen_off().chain(state.leaving.iter().copied()));
        Membership {
            members: self.members.iter().copied().collect(),
            joining: (&coming - &self.members).difference(&self.removed).copied().collect(),
            leaving: going.difference(&self.removed).copied().collect(),
            removed: self.removed.iter().copied().collect(),
            at_rest,
        }
    }
}
