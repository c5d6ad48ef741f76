//! When joiners may become members, and members may leave.
//!
//! Invariant: no minority of the members can start an earlier membership, whatever copies their disks are put back to and
//! whatever removed nodes do, unless the operator has said that those copies are destroyed. `journal/founding.md` and
//! `journal/removed-nodes.md` have the argument, and `tests/model/growth.rs` checks it.

use crate::types::NodeId;
use crate::types::membership::Member;
use crate::types::messages::ClusterState;
use crate::types::quorum::{fewest_to_start, witnesses};
use crate::types::veterans::Veterans;
use std::collections::BTreeSet;

impl ClusterState {
    /// Whether the membership may change to `next`.
    pub fn may_become(&self, next: &[Member]) -> bool {
        let (members, next) = (ids(self.members()), ids(next));
        let needed = if next.is_subset(&members) { witnesses(next.len()) } else { next.len() };
        members == next
            || next.difference(&self.growth.unaware).count() >= needed
                && self.growth.allows_now(&members, &next)
    }

    /// Whether these could leave too. An order that waited for the operator's word would hold up every cold start.
    pub fn may_remove(&self, nodes: &[NodeId]) -> bool {
        let members = ids(self.members());
        let mut next = &members - &self.leaving;
        nodes.iter().for_each(|node| _ = next.remove(node));
        nodes.iter().all(|node| !members.contains(node)) || self.growth.allows(&members, &next)
    }

    /// The word for these nodes has ended. If the members that are to leave now may not, that order ends too.
    pub(super) fn keep_those_that_need_the_word(&mut self, nodes: &[NodeId]) {
        if !self.may_remove(nodes) {
            self.leaving = &self.leaving - &ids(self.members());
            self.await_witnesses();
            self.forget_settled_orders();
        }
    }

    /// Whether members may have left by now, if this is an old log. An order can be taken back too late.
    pub fn has_leavers(&self) -> bool {
        !self.leaving.is_empty() || !ids(self.members()).is_subset(&ids(self.view_members()))
    }

    /// Comes before the order's own joiners are listed: they get no log without it.
    pub(super) fn await_witnesses(&mut self) {
        self.growth.begin_stage();
        let expected = self.members().iter().chain(self.view_members()).chain(&self.joining);
        self.growth.unaware = expected.map(|member| member.id).collect();
    }

    /// The newest view's membership has just become the cluster's.
    pub(super) fn note_membership(&mut self) {
        let (before, members) = (ids(&self.members_before), ids(self.members()));
        if before != members {
            self.growth.veterans = match self.growth.has_lasting_word_for(&before, &members) {
                true => Veterans::default(),
                false => self.growth.veterans.after(&before, &members),
            };
            self.growth.begin_stage();
        }
        self.forget_settled_orders();
    }

    /// The present membership counts until the word is confirmed once more, after the change.
    pub(super) fn confirm(&mut self, stage: u64) {
        if stage == self.growth.stage {
            (self.growth.veterans, self.growth.is_confirmed) = (Veterans::default(), true);
        }
    }

    pub(super) fn forget_settled_orders(&mut self) {
        let is_moving =
            |node: &NodeId| Member::find(&self.joining, *node).is_some() || self.leaving.contains(node);
        self.growth.vouched_for.retain(is_moving);
        self.growth.briefly.retain(is_moving);
        let is_changing = !self.joining.is_empty() || !self.leaving.is_empty();
        let is_awaited = |node: &NodeId| is_changing && self.expects(*node);
        self.growth.unaware = self.growth.unaware.iter().copied().filter(is_awaited).collect();
    }

    /// Older formats kept no earlier memberships. But each needed the `fewest`, of whom at worst all the removed have gone.
    /// And a member that no order has ever named was in them all. Either may come to be the better bound.
    pub(in crate::views) fn reckon_veterans(&mut self, fewest: usize) {
        let members = ids(self.members());
        let unnamed = members.iter().copied().filter(|node| !self.orders.contains_key(node)).collect();
        let removed = self.seen_off().count();
        let spare = members.len().saturating_sub(fewest.saturating_sub(removed));
        // The present membership is reckoned with at the next change.
        let largest = if removed == 0 { members.len().saturating_sub(1) } else { members.len() + removed };
        let may_spare_one = (1..=largest).any(|size| fewest_to_start(size) < size);
        self.growth.veterans = Veterans::at_least([(members, spare), (unnamed, may_spare_one.into())]);
        self.await_witnesses();
        self.forget_settled_orders();
    }
}

fn ids(members: &[Member]) -> BTreeSet<NodeId> {
    members.iter().map(|member| member.id).collect()
}
