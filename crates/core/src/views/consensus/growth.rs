//! When joiners may become members.
//!
//! Invariant: no minority of the members can start an earlier membership, whatever copies their disks are put back to,
//! unless the operator has said that those copies are destroyed. `journal/founding.md` has the argument, and
//! `tests/model/growth.rs` checks it.

use crate::types::NodeId;
use crate::types::membership::{Growth, Member};
use crate::types::messages::ClusterState;
use crate::types::quorum::fewest_to_start;

impl ClusterState {
    /// Whether the membership may change to `next`. It always may if nobody joins.
    pub fn may_become(&self, next: &[Member]) -> bool {
        let joiners = || next.iter().filter(|member| !self.is_member(member.id));
        let is_known_to_all = next.iter().all(|member| !self.growth.unaware.contains(&member.id));
        let is_allowed = next.len() <= self.growth.most_members(self.members().len())
            || joiners().any(|joiner| self.growth.vouched_for.contains(&joiner.id));
        joiners().next().is_none() || is_known_to_all && is_allowed
    }

    /// Comes before the order's own joiners are listed: they get no log without it.
    pub(super) fn await_witnesses(&mut self) {
        let expected = self.members().iter().chain(self.view_members()).chain(&self.joining);
        self.growth.unaware = expected.map(|member| member.id).collect();
    }

    /// The newest view's membership has just become the cluster's.
    pub(super) fn note_membership(&mut self) {
        let fewest = fewest_to_start(self.members().len());
        let is_vouched_for = self.growth.vouched_for.iter().any(|&joiner| self.is_member(joiner));
        self.growth.fewest = if is_vouched_for { fewest } else { fewest.min(self.growth.fewest) };
        self.forget_settled_joiners();
    }

    pub(super) fn forget_settled_joiners(&mut self) {
        let is_joining = |node: &NodeId| Member::find(&self.joining, *node).is_some();
        self.growth.vouched_for.retain(is_joining);
        let is_awaited = |node: &NodeId| !self.joining.is_empty() && self.expects(*node);
        self.growth.unaware = self.growth.unaware.iter().copied().filter(is_awaited).collect();
    }
}

impl Growth {
    pub(crate) fn of_founders(founders: usize) -> Growth {
        Growth { fewest: fewest_to_start(founders.max(1)), ..Growth::default() }
    }
}
