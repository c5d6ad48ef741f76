//! Finding out that those who are ahead in the line of succession are gone too.
//!
//! A node far down the line waits minutes for its turn, so that hundreds never campaign at once. When it has heard
//! neither a leader nor a candidate for a while, it calls a few members with lower ids: the one before it, the second,
//! the fourth, and so on. If none is sound, it goes to the head of the line. The lowest survivor always does, and few others.
//!
//! Those ahead may also be alive, and reach no majority. Such a candidate names a few that it misses to each node that has
//! answered it. One that reaches most of them is better placed, and goes to the head of the line too.

use super::context::ControlContext;
use crate::types::membership::Member;
use crate::types::messages::ControlMessage;
use crate::types::{NodeId, Time};
use std::collections::BTreeSet;

/// No connectivity probe has this one.
pub(super) const NONCE: u64 = 0;
/// Of the calls to those whom a candidate misses.
pub(super) const UNREACHED_NONCE: u64 = u64::MAX - 1;
const UNREACHED_AT_ONCE: usize = 3;
/// So many timeouts of silence come before each round of calls.
const PATIENCE: u32 = 3;

#[derive(Default)]
pub(super) struct Lookout {
    /// The last sign of somebody else who could lead.
    last_sign: Time,
    /// When it will stand, unless somebody replies to its calls.
    stand_at: Option<Time>,
    /// How many more must reply, of those whom a candidate misses.
    wanted_replies: usize,
}

/// Who has answered this node's campaigns.
#[derive(Default)]
pub(super) struct Canvass {
    answered: BTreeSet<NodeId>,
    before: BTreeSet<NodeId>,
}

impl Canvass {
    pub fn hear(&mut self, from: NodeId) {
        self.answered.insert(from);
    }

    /// The last campaign has failed. While each finds somebody new, links are still opening, and more calls would only slow that.
    pub fn end(&mut self, cx: &mut ControlContext, members: &[Member]) {
        let answered = std::mem::take(&mut self.answered);
        if answered.is_subset(&self.before) && 2 * (answered.len() + 1) <= members.len() {
            let ids = members.iter().map(|member| member.id);
            let missed = Vec::from_iter(ids.filter(|id| *id != cx.node.me && !answered.contains(id)));
            // Each gets the same few every time, so that it opens few links.
            let stride = missed.len().div_ceil(UNREACHED_AT_ONCE);
            for &node in &answered {
                let few = missed.iter().copied().skip(usize::from(node.0) % stride).step_by(stride);
                cx.send(node, ControlMessage::Unreached(few.collect()));
            }
        }
        self.before.extend(answered);
    }
}

impl Lookout {
    pub fn note_sign(&mut self, at: Time) {
        (self.last_sign, self.stand_at) = (at, None);
    }

    pub fn call_unreached(&mut self, cx: &mut ControlContext, nodes: &[NodeId]) {
        let nodes = &nodes[..nodes.len().min(UNREACHED_AT_ONCE)];
        self.wanted_replies = nodes.len() / 2 + 1;
        nodes.iter().for_each(|&node| cx.send(node, ControlMessage::Call(UNREACHED_NONCE)));
    }

    /// Many may be as well placed. The first to stand puts the others off.
    pub fn hear_unreached(&mut self, cx: &mut ControlContext) {
        if self.wanted_replies == 1 {
            let wait = cx.timeouts.timeout.mul_f32(cx.node.rng.f32() * (1.0 + 4.0 * cx.timeouts.size));
            self.stand_at.get_or_insert(cx.now + wait + cx.timeouts.writes_of_election());
        }
        self.wanted_replies = self.wanted_replies.saturating_sub(1);
    }

    /// Returns when to call again. If that is now, the node should stand for election: its `turn` has come, or nobody is ahead.
    pub fn tick(&mut self, cx: &mut ControlContext, members: &[Member], led_until: Time, turn: Time) -> Time {
        let wait = cx.timeouts.timeout;
        let call_at = self.last_sign.max(led_until) + wait * PATIENCE + cx.timeouts.writes_of_election();
        if self.stand_at.is_none() && call_at + 2 * wait >= turn {
            return turn;
        }
        if self.stand_at.is_none() && cx.now >= call_at {
            let place = members.partition_point(|member| member.id < cx.node.me);
            for ahead in (0..usize::BITS).map_while(|step| place.checked_sub(1 << step)) {
                cx.send(members[ahead].id, ControlMessage::Call(NONCE));
            }
            // With a bare majority, two who stand at once split the vote.
            self.stand_at = Some(cx.now + wait.mul_f32(1.0 + cx.node.rng.f32()));
        }
        self.stand_at.unwrap_or(call_at).min(turn)
    }
}
