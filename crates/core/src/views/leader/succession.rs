//! Handing the lead to a node that would do better, or that stays.

use super::detector::Peer;
use super::view_changer::ViewChanger;
use super::{HANDOVERS, Leader, lag};
use crate::types::messages::{ClusterState, Condition, ControlMessage};
use crate::types::{NodeId, Rare};
use crate::views::consensus::Group;
use crate::views::context::ControlContext;
use std::cmp::Reverse;

impl Leader {
    pub fn has_asked_successor(&self) -> bool {
        !self.handovers.is_empty()
    }

    /// Whether it should give way to a node whose links may be quicker.
    pub fn lags(&self, cx: &ControlContext) -> bool {
        cx.now >= self.stays_until && self.detector.lag_of(cx.node.me, lag::VERDICT) > cx.timeouts.lag
    }

    /// Routes and the last resort need the leader's data links. But the view that avoids it comes first.
    pub(super) fn is_sick(&self, cx: &ControlContext) -> bool {
        self.view_changer.is_content() && self.view_changer.connectivity.sick.contains(&cx.node.me)
    }

    /// Unless the leader `gives_way` anyhow, a successor must be better placed to open the view. So
    /// leadership stops moving, even if the absentees are really gone.
    pub(super) fn successor(&self, cx: &ControlContext, group: &Group, gives_way: bool) -> Option<NodeId> {
        let (state, connectivity) = (group.state(), &self.view_changer.connectivity);
        let misses_some = connectivity.shows_absentees() && self.detector.peers.values().any(Peer::is_down);
        if !gives_way && !misses_some {
            return None;
        }
        // Even a node that is behind takes over from a removed leader. So that asks one only if no other will do.
        let may_do = |(node, peer): (&NodeId, &Peer)| {
            let has_failed = self.handovers.get(node).is_some_and(|&times| times >= HANDOVERS);
            stays(state, *node) && peer.is_up() && !peer.is_behind() && !has_failed
        };
        let wants_sound = !state.is_member(cx.node.me) && self.detector.peers.iter().any(may_do);
        let fit = |&(&node, peer): &(&NodeId, &Peer)| {
            let is_sound_enough = !wants_sound || peer.is_caught_up();
            let is_better = gives_way || connectivity.placing(node) > connectivity.placing(cx.node.me);
            may_take_over(cx, group, node, peer) && is_sound_enough && is_better
        };
        let (&successor, _) = self.detector.peers.iter().filter(fit).max_by_key(|&(&node, peer)| {
            let is_quick = self.detector.is_among_most(peer, cx.timeouts);
            (
                // Such a node most likely abstains.
                peer.condition != Some(Condition::CatchingUp),
                connectivity.placing(node),
                connectivity.allows(node) && !connectivity.sick.contains(&node),
                is_quick,
                peer.rank.is_watched,
                Reverse(peer.rank.number),
            )
        })?;
        Some(successor)
    }

    /// For a leader whose own data links seem to fail. It cannot tell who else is like that, but they are a minority. By
    /// rank, the lead could go round among them for ever.
    pub(super) fn draw_successor(&self, cx: &mut ControlContext, group: &Group) -> Option<NodeId> {
        let ViewChanger { connectivity, fallback, .. } = &self.view_changer;
        if !self.view_changer.has_tried_everything(group.state(), cx.node.me) {
            return None;
        }
        let fit = self.detector.peers.iter().filter(|&(&node, peer)| {
            may_take_over(cx, group, node, peer) && !peer.is_behind() && connectivity.allows(node)
        });
        let (shunned, others): (Vec<NodeId>, _) = fit
            .map(|(&node, _)| node)
            .partition(|&node| fallback.shuns(node) || connectivity.sick.contains(&node));
        cx.node.rng.choice(if others.is_empty() { shunned } else { others })
    }

    pub(super) fn hand_over(&mut self, cx: &mut ControlContext, group: &Group, successor: NodeId) {
        if cx.now >= self.next_handover && group.is_idle() {
            cx.node.reached(Rare::HandedOverLeadership);
            self.next_handover = cx.now + cx.timeouts.timeout;
            *self.handovers.entry(successor).or_default() += 1;
            cx.send(successor, ControlMessage::TakeOver { absentees_in: self.view_changer.absentees_in() });
        }
    }
}

fn stays(state: &ClusterState, node: NodeId) -> bool {
    state.is_member(node) && !state.leaving.contains(&node)
}

/// Whether another node is up, stays, and has all of Raft's log.
fn may_take_over(cx: &ControlContext, group: &Group, node: NodeId, peer: &Peer) -> bool {
    let state = group.state();
    let has_log =
        peer.identity.is_some_and(|(_, id)| state.voter_config.votes(id) && group.has_caught_up(id));
    node != cx.node.me && peer.is_up() && has_log && stays(state, node)
}
