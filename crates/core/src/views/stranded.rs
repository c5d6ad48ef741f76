//! A node that has lost the leader asks the other members about it. One that still hears the leader tells it so, and
//! the leader then gives way to a node with better links, or opens a route by way of that member.
//! If there has been no leader for a while, each coordinator of a cold start that has asked is told, and does the latter.
//!
//! In a large cluster it asks only a few, and may miss the one follower that would do. Then most of its neighbours are
//! stranded too, so it soon meets one that has got a route. On hearing that, the leader has all its followers *search*.
//!
//! Asking and telling work on a disk that is empty or old.

use super::context::ControlContext;
use crate::types::messages::{ClusterState, ControlMessage};
use crate::types::{NodeId, Time};
use std::collections::BTreeMap;

/// How many members are asked in each timeout. If this node is with a majority, over half of them hear it.
const ASKED_AT_ONCE: usize = 4;
/// A large cluster with no leader must not open every link that it has. So there the same few rounds repeat,
/// unless this node seems to be the only one that asks.
const LARGE: usize = 64;
const ROUNDS_IF_LARGE: usize = 4;
/// Of the calls of a search.
pub(super) const NONCE: u64 = u64::MAX;

#[derive(Default)]
pub(super) struct Stranded {
    ask_at: Time,
    round: usize,
    shift: usize,
    has_company: bool,
    /// Those that wait for a member, each with the time until which it is told.
    coordinators: BTreeMap<NodeId, Time>,
}

impl Stranded {
    /// It leads, or has all that its leader has applied. A node that the leader cannot hear soon falls behind.
    pub fn note_in_step(&mut self, cx: &ControlContext) {
        self.ask_at = cx.now + 2 * (cx.timeouts.timeout + cx.timeouts.slow_heartbeat);
    }

    pub fn hear_coordinator(&mut self, cx: &ControlContext, coordinator: NodeId) {
        self.coordinators.insert(coordinator, cx.now + 4 * cx.timeouts.timeout);
    }

    /// That node has no leader either. Nodes that start together need no routes, so this one first waits a while.
    pub fn hear_other(&mut self, cx: &mut ControlContext, other: NodeId, has_waited: bool) {
        self.has_company = true;
        self.coordinators.retain(|_, until| cx.now < *until);
        for &coordinator in self.coordinators.keys().filter(|&&node| has_waited && node != other) {
            cx.send(coordinator, ControlMessage::IsStranded(other));
        }
    }

    pub fn tick(&mut self, cx: &mut ControlContext, state: &ClusterState) {
        if cx.now < self.ask_at {
            return;
        }
        self.ask_at = cx.now + cx.timeouts.timeout;
        let members = state.members();
        // Each round is spread evenly over the members, and so are all rounds together.
        let stride = members.len().div_ceil(ASKED_AT_ONCE);
        let rounds = if members.len() > LARGE { ROUNDS_IF_LARGE } else { stride };
        let first = usize::from(cx.node.me.0) + self.shift + self.round * stride / rounds;
        for member in members.iter().skip(first % stride).step_by(stride) {
            cx.send(member.id, ControlMessage::Ping);
        }
        self.round = (self.round + 1) % rounds;
        self.shift += usize::from(self.round == 0 && !std::mem::take(&mut self.has_company));
    }
}
