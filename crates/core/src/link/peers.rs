//! All that is kept for one peer is in one place, so that a message or a packet looks it up in one table.

use super::flow::LinkCredit;
use super::health::{Health, LinkSpeed};
use super::send_queue::SendQueue;
use crate::table::Map;
use crate::types::membership::Generation;
use crate::types::prefetch::Burst;
use crate::types::{Incarnation, NodeId, Time};
use std::time::Duration;

#[derive(Default)]
pub(crate) struct Peers(pub(super) Map<NodeId, PeerSlot>);

#[derive(Default)]
pub(super) struct PeerSlot {
    pub outgoing: Outgoing,
    pub incoming: Incoming,
    /// These two outlast views. The driver's queues do, and a link that was slow in the last is slow in the next.
    pub credit: LinkCredit,
    pub health: Health,
}

#[derive(Default)]
pub(super) struct Outgoing {
    pub messages: SendQueue,
    pub count: u64,
    /// When its most urgent message must leave.
    pub due: Time,
    /// It has a message for which a hub that is listening must be woken.
    pub must_wake: bool,
    pub used: bool,
    pub sent: u64,
    pub last_sent: Time,
    /// The peer is a member that has been promised a tick. What can wait goes with that, or else at this time.
    pub held_until: Time,
}

#[derive(Default)]
pub(super) struct Incoming {
    /// The process that was last heard, and the number of its next packet.
    pub expected: Option<(Incarnation, u64)>,
    /// The newest that has been heard.
    pub generation: Generation,
    /// The start of a long message, until its last part comes.
    pub begun: Option<Vec<u8>>,
}

impl Peers {
    pub(super) fn get(&self, peer: NodeId) -> Option<&PeerSlot> {
        self.0.get(&peer)
    }

    pub(super) fn entry(&mut self, peer: NodeId) -> &mut PeerSlot {
        self.0.entry(peer).or_default()
    }

    /// Where a message of so many bytes to that peer will be written.
    pub fn prefetch_room(&self, peer: NodeId, bytes: usize, burst: &mut Burst) {
        self.get(peer).into_iter().for_each(|peer| peer.outgoing.messages.prefetch_room(bytes, burst));
    }

    pub fn note_usual(&self, peer: NodeId, lines: &mut crate::UsualLines) {
        if let Some(peer) = self.get(peer) {
            lines.add(peer);
            peer.outgoing.messages.note_usual(lines);
        }
    }

    pub(super) fn enter_view(&mut self) {
        for peer in self.0.values_mut() {
            (peer.outgoing, peer.incoming) = Default::default();
            peer.health.enter_view();
        }
    }

    /// How many bytes wait behind a full packet, and for whom.
    pub fn backlogs(&self) -> impl Iterator<Item = (usize, NodeId)> {
        self.0.iter().map(|(&peer, slot)| (slot.outgoing.messages.backlog_bytes(), peer))
    }

    pub fn speed(&self, peer: NodeId) -> LinkSpeed {
        self.get(peer).map(|peer| peer.health.speed).unwrap_or_default()
    }

    pub fn note_round_trip(&mut self, peer: NodeId, took: Duration) -> LinkSpeed {
        self.entry(peer).health.note_round_trip(took)
    }

    pub fn heard_at(&self, peer: NodeId) -> Time {
        self.get(peer).map_or(Time(0), |peer| peer.health.heard)
    }

    pub fn sent_at(&self, peer: NodeId) -> Time {
        self.get(peer).map_or(Time(0), |peer| peer.outgoing.last_sent)
    }

    pub fn hold_for_tick(&mut self, peer: NodeId, until: Time) {
        self.0.get_mut(&peer).into_iter().for_each(|peer| peer.outgoing.held_until = until);
    }

    pub fn is_held_for_tick(&self, now: Time, peer: NodeId) -> bool {
        self.get(peer).is_some_and(|peer| now < peer.outgoing.held_until)
    }

    pub(super) fn process(&self, peer: NodeId) -> Option<Incarnation> {
        self.get(peer)?.health.process
    }

    /// Whether a watcher has probed that peer, and nothing has come from it since.
    pub fn is_probed(&self, peer: NodeId) -> bool {
        self.get(peer).is_some_and(|peer| peer.health.is_probed())
    }
}
