//! The signs by which the two ends of a link tell one that is slow from one that is dead.

use super::Node;
use crate::link::Links;
use crate::roles::Roles;
use crate::types::messages::{Complaint, ControlMessage, PathWord};
use crate::types::packet::{Body, Lane, Packet, Signal};
use crate::types::{Incarnation, NodeId, Time};

impl Node {
    /// For each read on the data lane that brings more of a packet, but not its end. That tells a narrow link from a dead one.
    pub fn receive_unfinished(&mut self, now: Time, from: NodeId) {
        self.client.cx.advance(now);
        self.client.receive_unfinished(from);
    }

    /// That peer's machine has taken a connection whose handshake `goes_on`; or that has ended, well or not.
    pub fn note_handshake(&mut self, peer: NodeId, lane: Lane, goes_on: bool) {
        if Lane::FOR_WORK.contains(&lane) {
            self.views.note_handshake(peer, lane, goes_on);
        }
    }

    #[cold]
    pub(super) fn receive_on_path(&mut self, from: (NodeId, Incarnation), lane: Lane, word: PathWord) {
        for packet in Links::receive_on_path(&mut self.client.cx.for_links(), from, lane, word) {
            Links::hear_directly(&mut self.client.cx.for_links(), from.0, &packet);
            self.open(from.0, packet);
        }
    }

    /// A role holder whose links flap so widely that no majority is left need not wait for the view to stall.
    pub(super) fn complain_if_links_flap(&mut self, broken: NodeId) {
        let cx = &self.client.cx;
        let flaps = |peer| cx.outbox.flaps(cx.now, &cx.settings.timing, peer);
        if let Some(view) = self.view.as_ref().filter(|view| flaps(broken) && view.needs(cx.me))
            && 2 * view.members.iter().filter(|member| flaps(member.id)).count() >= view.members.len()
        {
            self.complaints.push(Complaint::Link(cx.me));
        }
    }

    #[cold]
    pub(super) fn answer_ping(&mut self, member: NodeId) {
        let is_attached =
            self.roles.as_mut().and_then(Roles::hub_mut).is_some_and(|hub| hub.is_attached(member));
        self.client.cx.send_control(member, ControlMessage::IsAttached(is_attached));
    }

    /// A hub that no request reaches has nothing to commit. So it makes an epoch, which stalls if the fault is its own.
    pub(super) fn test_own_links(&mut self, member: NodeId) {
        self.log.note_deaf_member(member);
        self.client.member.test_as_hub(&mut self.client.cx);
    }

    /// Whether it only says that a member is still receiving the log, while others wait for that member.
    #[inline]
    pub(super) fn is_no_excuse(&self, from: NodeId, packet: &Packet) -> bool {
        matches!(packet.body, Body::Flow(Signal::Receiving))
            && self.roles.as_ref().and_then(Roles::hub).is_some_and(|hub| hub.is_held_up_by(from))
    }
}
