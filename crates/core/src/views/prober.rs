//! A node's part in a *connectivity probe*: it calls the nodes that the leader names, and says which did not
//! answer. `leader/connectivity.rs` says why.

use super::context::ControlContext;
use crate::types::messages::{ControlMessage, Reach};
use crate::types::{NodeId, Time};
use std::collections::BTreeSet;
use std::time::Duration;

#[derive(Default)]
pub(super) struct Prober {
    nonce: u64,
    reach: Reach,
    until: Time,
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
    ) {
        if nonce != self.nonce {
            (self.nonce, self.until) = (nonce, cx.now + wait.min(cx.timeouts.calm));
            self.reach = Reach { unheard: nodes.clone(), caught_up: 0 };
        }
        self.owed_to = Some(leader);
        self.reach.unheard.iter().for_each(|&node| cx.send(node, ControlMessage::Call(nonce)));
    }

    pub fn hear_reply(&mut self, from: NodeId, nonce: u64, is_caught_up: bool) {
        if nonce == self.nonce && self.reach.unheard.remove(&from) {
            self.reach.caught_up += usize::from(is_caught_up);
        }
    }

    pub fn tick(&mut self, cx: &mut ControlContext) -> Time {
        if let Some(leader) = self.owed_to.take_if(|_| self.reach.unheard.is_empty() || cx.now >= self.until)
        {
            cx.send(leader, ControlMessage::ProbeResult(self.nonce, self.reach.clone()));
        }
        if self.owed_to.is_some() { self.until } else { Time::NEVER }
    }
}
