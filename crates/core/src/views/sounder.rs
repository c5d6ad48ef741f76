//! A node's part in a *sounding*: it calls the nodes that the leader names, and says which did not answer.
//! The leader's `chart` has the purpose.

use super::Message;
use super::context::Context;
use super::message::Reach;
use crate::{NodeId, Time};
use std::collections::BTreeSet;
use std::time::Duration;

#[derive(Default)]
pub(super) struct Sounder {
    nonce: u64,
    reach: Reach,
    until: Time,
    /// The leader, until it has been told.
    owed_to: Option<NodeId>,
}

impl Sounder {
    /// The leader asks until it has the result, so this also repeats any call or result that was lost.
    pub fn sound(
        &mut self,
        cx: &mut Context,
        leader: NodeId,
        nonce: u64,
        wait: Duration,
        nodes: &BTreeSet<NodeId>,
    ) {
        if nonce != self.nonce {
            (self.nonce, self.until) = (nonce, cx.now + wait.min(cx.pace.calm));
            self.reach = Reach { unheard: nodes.clone(), whole: 0 };
        }
        self.owed_to = Some(leader);
        self.reach.unheard.iter().for_each(|&node| cx.send(node, Message::Call(nonce)));
    }

    pub fn hear_reply(&mut self, from: NodeId, nonce: u64, is_whole: bool) {
        if nonce == self.nonce && self.reach.unheard.remove(&from) {
            self.reach.whole += usize::from(is_whole);
        }
    }

    pub fn tick(&mut self, cx: &mut Context) -> Time {
        if let Some(leader) = self.owed_to.take_if(|_| self.reach.unheard.is_empty() || cx.now >= self.until)
        {
            cx.send(leader, Message::Sounded(self.nonce, self.reach.clone()));
        }
        if self.owed_to.is_some() { self.until } else { Time::NEVER }
    }
}
