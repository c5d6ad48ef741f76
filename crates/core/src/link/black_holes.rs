//! Links that pass small packets and lose large ones, as one with the wrong MTU does.
//!
//! A member could attach over such a link again and again, and never get a large request through. So after it has lost
//! messages to its hub, it tests the link with a large packet. While that test is overdue it ignores the peer. The link
//! is then plainly dead, and the member gets another hub or a route, or refuses.
//!
//! The fault may be in the node's own interface. So while it ignores one peer, it tests all that it hears.

use super::context::LinkContext;
use crate::types::messages::{ControlMessage, Padding};
use crate::types::packet::{Body, Packet};
use crate::types::{Effect, Incarnation, NodeId, Time};
use std::collections::BTreeMap;

#[derive(Default)]
pub(crate) struct BlackHoles {
    tests: BTreeMap<NodeId, Test>,
    /// Until then, every link is suspect that has not passed.
    wary_until: Time,
}

enum Test {
    /// As soon as the peer is heard. Most often it is just dead.
    Due,
    Sent {
        to: Incarnation,
        first: Time,
        last: Time,
    },
    Passed,
}

impl BlackHoles {
    pub fn suspect(&mut self, peer: NodeId) {
        if !matches!(self.tests.get(&peer), Some(Test::Sent { .. })) {
            self.tests.insert(peer, Test::Due);
        }
    }
}

/// For a packet that has come over the link itself.
pub(super) fn admits(cx: &mut LinkContext, from: NodeId, packet: &Packet) -> bool {
    let (now, patience) = (cx.now, cx.settings.timing.longest_round_trip());
    let BlackHoles { tests, wary_until } = &mut cx.outbox.black_holes;
    let is_wary = now < *wary_until;
    if tests.is_empty() && !is_wary {
        return true;
    }
    let first = match (&packet.body, tests.get(&from)) {
        (Body::Control(ControlMessage::TestLink(_)), _) => return true,
        (Body::Control(ControlMessage::LinkWorks(_)), _) => {
            tests.insert(from, Test::Passed);
            return true;
        }
        (_, Some(Test::Passed) | None) if !is_wary => {
            tests.remove(&from);
            return true;
        }
        (_, Some(Test::Passed)) => return true,
        (_, Some(&Test::Sent { to, first, last })) if to == packet.sender => {
            if now - last >= patience {
                test(cx, from, packet.sender, first);
            }
            first
        }
        _ => {
            test(cx, from, packet.sender, now);
            now
        }
    };
    let is_overdue = now - first >= 2 * patience;
    if is_overdue {
        cx.outbox.black_holes.wary_until = now + 8 * patience;
    }
    !is_overdue
}

fn test(cx: &mut LinkContext, peer: NodeId, to: Incarnation, first: Time) {
    cx.outbox.black_holes.tests.insert(peer, Test::Sent { to, first, last: cx.now });
    cx.effects.push(Effect::Send(peer, cx.outbox.control(ControlMessage::TestLink(Padding::default()))));
}
