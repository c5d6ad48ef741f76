//! Whom a forced start may do without.
//!
//! A forced view drops the logs of those who miss its recovery. So that waits for every member's report, however
//! slow, unless the view writes the member off. The leader writes off only those that the operator has given up
//! and that it takes for dead, and ends the view if it changes its mind.

use super::detector::{FailureDetector, Peer, Standing};
use crate::types::NodeId;
use crate::types::messages::ClusterState;
use crate::views::context::ControlContext;
use std::collections::BTreeSet;

pub(super) struct Survivors<'a> {
    state: &'a ClusterState,
    detector: &'a FailureDetector,
    pub dead: BTreeSet<NodeId>,
}

impl<'a> Survivors<'a> {
    /// `None` unless a start is being forced.
    pub fn of(cx: &ControlContext, state: &'a ClusterState, detector: &'a FailureDetector) -> Option<Self> {
        let is_minority = 2 * state.leaving.len() >= state.members().len();
        let is_dead = |&node: &NodeId| {
            let Some(peer) = detector.peers.get(&node) else { return true };
            if !state.written_off.contains(&node) {
                return false;
            }
            // A minority has started without it. It gets one chance to report, or a crash loop would hold all up.
            if is_minority && state.leaving.contains(&node) && peer.has_restarted {
                return true;
            }
            let took_part = state.has_taken_part(node) || peer.answered.is_some();
            peer.down_since.is_some_and(|since| !took_part || cx.now - since >= cx.timeouts.longest_absence)
        };
        let dead = || state.members().iter().map(|member| member.id).filter(is_dead).collect();
        state.forced.then(|| Survivors { state, detector, dead: dead() })
    }

    /// Whether each could report to a new view.
    pub fn are_ready(&self) -> bool {
        self.peers().all(|(_, peer)| {
            !peer.is_down() && matches!(peer.standing, Standing::Admitted | Standing::Retiring)
        })
    }

    /// Those that hold the start up until they return, or the operator gives them up.
    pub fn silent(&self) -> Vec<NodeId> {
        let is_awaited = |node: &NodeId| !self.state.written_off.contains(node);
        self.peers().filter(|(_, peer)| peer.is_down()).map(|(node, _)| node).filter(is_awaited).collect()
    }

    /// Whether the newest view has written off one that has been heard since, or is counted on again. It must not open.
    pub fn are_left_out(&self) -> bool {
        let counts = |node, peer: &Peer| peer.answered.is_some() || !self.state.written_off.contains(&node);
        self.state.placement().is_some_and(|placement| {
            self.peers().any(|(node, peer)| counts(node, peer) && placement.written_off.contains(&node))
        })
    }

    /// Whether the newest view is forced, and waits for just these.
    pub fn fit_the_view(&self) -> bool {
        let placement = self.state.placement().filter(|placement| placement.forced);
        placement.is_some_and(|placement| self.dead.is_subset(&placement.written_off)) && !self.are_left_out()
    }

    fn peers(&self) -> impl Iterator<Item = (NodeId, &Peer)> {
        let living = self.state.members().iter().filter(|member| !self.dead.contains(&member.id));
        living.filter_map(|member| Some((member.id, self.detector.peers.get(&member.id)?)))
    }
}
