//! Links that pass small packets and lose large ones, as one with the wrong MTU does.
//!
//! A member could attach over such a link again and again, and never get a large request through. So after it has lost
//! messages to its hub, it tests the link with a large packet. While that test is overdue it ignores the peer. The link
//! is then plainly dead, and the member gets another hub or a route, or refuses.
//!
//! The fault may be in the node's own interface. So while it ignores one peer, it tests all that it hears.

use crate::types::messages::ControlMessage;
use crate::types::packet::{Body, Packet};
use crate::types::{Incarnation, NodeId, Time};
use std::collections::BTreeMap;
use std::time::Duration;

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

#[derive(Default)]
pub(super) struct Reaction {
    pub tests_link: bool,
    pub drops_packet: bool,
}

impl BlackHoles {
    pub fn suspect(&mut self, peer: NodeId) {
        if !matches!(self.tests.get(&peer), Some(Test::Sent { .. })) {
            self.tests.insert(peer, Test::Due);
        }
    }

    /// For a packet that has come over the link itself. `patience` is the longest round trip.
    pub(super) fn hear(&mut self, now: Time, patience: Duration, from: NodeId, packet: &Packet) -> Reaction {
        let is_wary = now < self.wary_until;
        if self.tests.is_empty() && !is_wary {
            return Reaction::default();
        }
        let (first, last) = match (&packet.body, self.tests.get(&from)) {
            (Body::Control(ControlMessage::TestLink(_)), _) => return Reaction::default(),
            (Body::Control(ControlMessage::LinkWorks(_)), _) => {
                self.tests.insert(from, Test::Passed);
                return Reaction::default();
            }
            (_, Some(Test::Passed) | None) if !is_wary => {
                self.tests.remove(&from);
                return Reaction::default();
            }
            (_, Some(Test::Passed)) => return Reaction::default(),
            (_, Some(&Test::Sent { to, first, last })) if to == packet.sender => (first, Some(last)),
            _ => (now, None),
        };
        let reaction = Reaction {
            tests_link: last.is_none_or(|last| now - last >= patience),
            drops_packet: now - first >= 2 * patience,
        };
        if reaction.tests_link {
            self.tests.insert(from, Test::Sent { to: packet.sender, first, last: now });
        }
        if reaction.drops_packet {
            self.wary_until = now + 8 * patience;
        }
        reaction
    }
}
