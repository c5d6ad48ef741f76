//! A node's part in a *connectivity probe*: it calls the nodes that the leader names, and says which did not
//! answer. `leader/connectivity.rs` says why.

use super::broken_calls::BrokenCalls;
use super::context::ControlContext;
use crate::types::messages::{ControlMessage, Reach};
use crate::types::packet::Lane;
use crate::types::{NodeId, Time};
use std::collections::BTreeSet;
use std::time::Duration;

#[derive(Default)]
pub(super) struct Prober {
    nonce: u64,
    reach: Reach,
    until: Time,
    /// Those whose machines have taken a connection that is still in its handshake, and all of whom that was true in this
    /// probe. Thousands of handshakes at once take seconds, and show no dead link.
    in_handshake: BTreeSet<(NodeId, Lane)>,
    excused: BTreeSet<NodeId>,
    /// Their links pass a call, and are known to be no better than stuck ones.
    poor: Vec<NodeId>,
    broken_calls: BrokenCalls,
    /// When it began, by the links' clock, if it tests the data lane.
    tests_data_since: Option<Time>,
    /// The leader, until it has been told.
    owed_to: Option<NodeId>,
}

impl Prober {
    /// The leader asks until it has the result, so this also repeats any call or result that was lost.
    pub fn probe(
        &mut self,
        cx: &mut ControlContext,
        leader: NodeId,
        nonce: u64,
        wait: Duration,
        nodes: &BTreeSet<NodeId>,
        tests_data: bool,
    ) {
        if nonce != self.nonce {
            (self.nonce, self.until) = (nonce, cx.now + wait.min(cx.timeouts.calm));
            self.reach = Reach { unheard: nodes.clone(), ..Reach::default() };
            self.poor.clear();
            self.broken_calls.forget_old(cx.now, cx.timeouts);
            self.excused = self.in_handshake.iter().map(|&(peer, _)| peer).collect();
            self.tests_data_since = tests_data.then_some(cx.node.now);
        }
        self.owed_to = Some(leader);
        self.reach.unheard.iter().for_each(|&node| cx.send(node, ControlMessage::Call(nonce)));
    }

    pub fn hear_reply(&mut self, cx: &mut ControlContext, from: NodeId, nonce: u64, is_caught_up: bool) {
        if nonce == self.nonce && self.reach.unheard.remove(&from) {
            self.reach.caught_up += usize::from(is_caught_up);
            // A route carries data only among nodes that are in one view.
            if cx.node.outbox.routes.via(from).is_some() {
                return;
            }
            if cx.node.outbox.is_poor(cx.node.now, &cx.node.settings.timing, from) {
                self.poor.push(from);
            } else if self.tests_data_since.is_some() {
                // It is called all the same, or nothing would show when it is mended.
                self.poor.extend(self.broken_calls.keeps_breaking(from).then_some(from));
                self.broken_calls.note_call(cx.now, from);
                self.reach.stuck.insert(from);
                cx.send(from, ControlMessage::DataCall(nonce));
            }
        }
    }

    pub fn link_broken(&mut self, cx: &ControlContext, peer: NodeId, lane: Lane) {
        if lane == Lane::Data {
            self.broken_calls.note_break(cx.now, cx.timeouts, peer);
        }
    }

    pub fn note_handshake(&mut self, peer: NodeId, lane: Lane, goes_on: bool) {
        if goes_on {
            self.in_handshake.insert((peer, lane));
            self.excused.insert(peer);
        } else {
            self.in_handshake.remove(&(peer, lane));
        }
    }

    pub fn hear_data_reply(&mut self, from: NodeId, nonce: u64) {
        if nonce == self.nonce {
            self.reach.stuck.remove(&from);
        }
    }

    pub fn tick(&mut self, cx: &mut ControlContext) -> Time {
        let is_over = self.reach.unheard.is_empty() && self.reach.stuck.is_empty() || cx.now >= self.until;
        if let Some(leader) = self.owed_to.take_if(|_| is_over) {
            // A reply may be behind large values that are still moving.
            self.reach.stuck.retain(|&node| Some(cx.node.outbox.busy_at(node)) < self.tests_data_since);
            let mut reach = self.reach.clone();
            reach.unheard.retain(|node| !self.excused.contains(node));
            reach.stuck.retain(|node| !self.excused.contains(node));
            reach.stuck.extend(&self.poor);
            cx.send(leader, ControlMessage::ProbeResult(self.nonce, reach));
        }
        if self.owed_to.is_some() { self.until } else { Time::NEVER }
    }
}
