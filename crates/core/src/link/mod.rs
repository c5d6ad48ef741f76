//! Links between nodes: messages go in order, in packets of a bounded size, and a gap is noticed.
//!
//! | part | owns |
//! |---|---|
//! | [`outbox`] | messages until their link is due, and the numbers of the packets that go and come |
//! | [`peers`] | the one table, which has a slot for each peer |
//! | [`pace`] | when a link is due |
//! | [`steps`] | when the steps of the tick fall |
//! | [`send_queue`] | one link's messages, cut into packets |
//! | [`flow`] | each link's credit of bytes |
//! | [`depth`] | how much of that is worth using for large work |
//! | [`health`] | how long each peer has been silent, and how slow its link is |
//! | [`probes`] | which of the links that the view depends on are being watched |
//! | [`reroutes`] | copies of packets, by way of a third node, while a link stands still |
//! | [`routes`], [`relays`] | the way through a third node, between the leader and members whose links to it are dead |
//! | [`detours`] | the same for the data of a member whose link to its hub stalls |
//! | [`paths`], [`trials`] | which links keep breaking, and what trials have shown that their paths carry |
//! | [`trickle`], [`pieces`] | packets in small pieces, one at a time, where nothing larger passes |
//! | [`proofs`] | (no state) the signatures on what a third node brings |

mod context;
mod depth;
mod detours;
mod flow;
mod health;
mod outbox;
mod pace;
mod paths;
mod peers;
mod pieces;
mod probes;
mod proofs;
mod relays;
mod reroutes;
mod routes;
mod send_queue;
mod steps;
mod trials;
mod trickle;

pub(crate) use context::LinkContext;
pub(crate) use depth::PathDepth;
pub(crate) use health::LinkSpeed;
pub(crate) use outbox::Outbox;
pub(crate) use proofs::HeardHeartbeats;
pub(crate) use steps::{LOOKS_IN_A_TICK, TickStep};

use crate::types::Rare;
use crate::types::batch::Batch;
use crate::types::membership::Generation;
use crate::types::messages::{ControlMessage, Message, MessagePart, PathWord, RelayedPacket};
use crate::types::packet::{Body, Lane, Packet, Reroute, RerouteKind};
use crate::types::planted::Bug;
use crate::types::view::View;
use crate::types::{Incarnation, NodeId, Time, ViewId, wire};
use pace::Pace;
use probes::Probes;
use proofs::{Statement, Subject};
use reroutes::Reroutes;
use serde_bytes::Bytes;
use std::cmp::Ordering;
use std::sync::Arc;
use std::time::Duration;

/// Any more are dropped, which shows as a gap.
const EARLY_PACKETS: usize = 4096;

#[derive(Default)]
pub(crate) struct Links {
    is_in_view: bool,
    view: Option<Arc<View>>,
    /// Whether that view needs this node.
    is_needed: bool,
    probes: Probes,
    reroutes: Reroutes,
    /// From peers that entered a view before this node did.
    early: Vec<(NodeId, Packet)>,
}

/// What a packet has for the other parts.
pub(crate) enum Received {
    Control(Incarnation, ControlMessage),
    /// `from` wrote the messages, though a third node may have brought them.
    Data {
        from: NodeId,
        after_gap: bool,
        messages: Batch,
    },
}

/// Bytes that are no message.
pub(crate) struct Undecodable;

impl Links {
    /// Returns the packets that came early, to be received again.
    pub fn enter(
        &mut self,
        cx: &mut LinkContext,
        view: ViewId,
        generation: Generation,
    ) -> Vec<(NodeId, Packet)> {
        cx.outbox.enter(view, generation);
        std::mem::replace(self, Links { is_in_view: true, ..Links::default() }).early
    }

    /// For a node of the view that has just been entered, which has links to others than its hub.
    pub fn learn_roles(&mut self, cx: &mut LinkContext, view: &Arc<View>) {
        assert_eq!(view.id, cx.outbox.view(), "roles belong to the view that was entered");
        cx.outbox.pace = Pace::new(view);
        (self.view, self.is_needed) = (Some(view.clone()), view.needs(cx.me));
    }

    pub fn receive(&mut self, cx: &mut LinkContext, from: NodeId, packet: Packet) -> Option<Received> {
        let current = cx.outbox.view();
        match packet.body {
            Body::Control(message) => return Some(Received::Control(packet.sender, *message)),
            Body::Data { view, .. } if view > current => {
                if self.early.len() < EARLY_PACKETS {
                    self.early.push((from, packet.detached()));
                }
            }
            Body::Data { view, number, messages } if view == current && self.is_in_view => {
                let heard_anyway = cx.settings.has_planted(Bug::HearReplacedProcess)
                    || cx.settings.has_planted(Bug::ReadmitReplacedProcess);
                if cx.outbox.is_replaced(from, packet.generation) && !heard_anyway {
                    cx.reached(Rare::PacketCameFromProcessBeenReplaced);
                    return None;
                }
                if let Some(timeout) = self.reroute_timeout(cx, from) {
                    self.reroutes.note_heard(cx.now, timeout, from);
                }
                // A copy may have come first.
                if cx.outbox.compare(from, packet.sender, number) != Some(Ordering::Less) {
                    return Some(unpack(cx, from, packet.sender, number, messages));
                }
            }
            Body::Reroute { view, ref reroute } if view == current && reroute.to != cx.me => {
                let timeout = self.reroute_timeout(cx, reroute.to).filter(|_| reroute.from == from)?;
                let roles = self.view.as_ref()?;
                let is_missed = |end| self.reroutes.has_missed(cx.now, timeout, roles, end);
                let is_question = matches!(reroute.kind, RerouteKind::Ask { .. });
                if !(is_question && (is_missed(from) || is_missed(reroute.to))) {
                    cx.outbox.send_aside(cx.now, reroute.to, packet, cx.effects);
                }
            }
            Body::Reroute { view, reroute } if view == current => {
                return self.end_reroute(cx, from, packet.sender, reroute);
            }
            Body::Flow(signal) => {
                if cx.outbox.take_signal(cx.now, from, packet.sender, signal, cx.effects) {
                    cx.outbox.note_busy_link(cx.now);
                }
            }
            Body::Data { .. } | Body::Reroute { .. } | Body::Path { .. } => {}
        }
        None
    }

    /// Notes a packet that has come over the link itself, and by no route.
    pub fn hear_directly(cx: &mut LinkContext, from: NodeId, packet: &Packet) {
        cx.outbox.paths.hear(cx.now, &cx.settings.timing, from, packet.sender);
        if let Body::Control(message) = &packet.body {
            cx.outbox.routes.hear_directly(from, message);
        } else if !cx.outbox.detours.by_peer.is_empty() {
            relays::follow(cx, from, packet, None);
        }
    }

    /// Returns the packets that a piece ends, to be received in their turn.
    #[cold]
    pub fn receive_on_path(
        cx: &mut LinkContext,
        (from, sender): (NodeId, Incarnation),
        lane: Lane,
        word: PathWord,
    ) -> Vec<Packet> {
        match word {
            PathWord::Call { number, is_silent, .. } => {
                if is_silent {
                    cx.outbox.paths.note_silence(cx.now, &cx.settings.timing, from);
                }
                cx.send_on_path(from, Lane::Control, PathWord::Echo(number))
            }
            PathWord::Echo(number) => trials::hear_echo(cx, from, number),
            PathWord::Piece { number, parts } => {
                return pieces::receive(cx, (from, sender), lane, number, parts);
            }
            PathWord::Receipt { to, number } if to == cx.outbox.incarnation => {
                cx.outbox.trickles.hear_receipt(from, lane, number)
            }
            PathWord::Receipt { .. } => {}
        }
        Vec::new()
    }

    /// For any lane's own connection, whether or not a route goes around it.
    pub fn connection_broken(cx: &mut LinkContext, peer: NodeId, lane: Lane) {
        cx.outbox.trickles.link_broken(peer, lane);
        trials::link_broken(cx, peer, lane);
    }

    /// If the hub answers, `via` becomes the tested way.
    pub fn test_detour(cx: &mut LinkContext, hub: NodeId, via: NodeId) {
        relays::test(cx, hub, via);
    }

    /// Passes it on, or returns the packet inside and its sender.
    pub fn receive_relayed(
        cx: &mut LinkContext,
        hop: NodeId,
        lane: Lane,
        relayed: RelayedPacket,
    ) -> Option<(NodeId, Packet)> {
        Some((relayed.from, relays::receive(cx, hop, lane, relayed)?))
    }

    /// Returns the long message, if this was its last part.
    pub fn receive_part(
        cx: &mut LinkContext,
        from: NodeId,
        part: MessagePart,
    ) -> Option<Result<Message, Undecodable>> {
        let encoded = cx.outbox.join(from, part)?;
        cx.reached(Rare::MessageCameInParts);
        let message = wire::read(&encoded).ok();
        Some(message.filter(|message| !matches!(message, Message::Part(_))).ok_or(Undecodable))
    }

    /// Returns when it next needs a call, and any needed node whose link has fallen silent. A view depends on
    /// every link between those, and its recovery on their links with plain members too.
    pub fn probe(&mut self, cx: &mut LinkContext, is_live: bool) -> (Time, Option<NodeId>) {
        let Some(view) = self.view.as_ref().filter(|_| self.is_needed || !is_live) else {
            return (Time::NEVER, None);
        };
        let (wake, silent) = self.probes.tick(cx, view);
        if silent.is_some() {
            cx.reached(Rare::LinkFellSilent);
        }
        (wake, silent)
    }

    /// Sends what is due, and returns when it next needs a call.
    pub fn flush(&mut self, cx: &mut LinkContext) -> Time {
        let wake = self.send_what_is_due(cx).min(trials::tick(cx));
        relays::forget_silent_ways(cx);
        let wake = if relays::divert(cx) { cx.now + Duration::from_micros(1) } else { wake };
        wake.min(pieces::divert(cx))
    }

    /// Puts packets on their routes, for effects that leave before the flush. Those of the data lane then wait for it.
    pub fn divert(cx: &mut LinkContext) {
        relays::divert(cx);
        pieces::divert(cx);
    }

    fn send_what_is_due(&mut self, cx: &mut LinkContext) -> Time {
        let rerouting = self.view.as_ref().and_then(|view| Some((view, reroutes::timeout(cx, view)?)));
        let mut sent = Vec::new();
        let wake = cx.outbox.flush(cx.now, cx.settings, cx.counters, cx.effects, |to, number, messages| {
            if rerouting.is_some_and(|(view, _)| view.needs(to)) {
                sent.push((to, number, messages.clone()));
            }
        });
        let Some((view, timeout)) = rerouting else { return wake };
        sent.iter().for_each(|(to, number, messages)| self.reroutes.note_sent(cx, *to, *number, messages));
        wake.min(self.reroutes.tick(cx, timeout, view))
    }

    #[cold]
    fn end_reroute(
        &mut self,
        cx: &mut LinkContext,
        via: NodeId,
        sender: Incarnation,
        Reroute { from, kind, .. }: Reroute,
    ) -> Option<Received> {
        let timeout = self.reroute_timeout(cx, from)?;
        let is_next = |number| cx.outbox.compare(from, sender, number) == Some(Ordering::Equal);
        let (number, messages) = match kind {
            RerouteKind::Ask { number, proof } => {
                if Statement::ask(via, cx.me, cx.outbox.view(), number).is_from(cx, from, &proof) {
                    self.reroutes.answer(cx, timeout, from, via, number);
                }
                return None;
            }
            RerouteKind::Copy { number, messages } if is_next(number) && cx.outbox.signer.is_none() => {
                (number, messages)
            }
            RerouteKind::SignedCopy { number, messages, proof } if is_next(number) => {
                let subject = Subject::Copy { sender, view: cx.outbox.view(), number };
                if !(Statement { via, to: cx.me, subject, bytes: Bytes::new(&messages) })
                    .is_from(cx, from, &proof)
                {
                    return None;
                }
                (number, wire::read(&messages).ok()?)
            }
            RerouteKind::Copy { .. } | RerouteKind::SignedCopy { .. } => return None,
        };
        cx.counters.rerouted += 1;
        self.reroutes.note_copy(from);
        Some(unpack(cx, from, sender, number, messages))
    }

    /// `None` unless the link to that peer may be rerouted.
    fn reroute_timeout(&self, cx: &LinkContext, peer: NodeId) -> Option<Duration> {
        let view = self.view.as_ref()?;
        reroutes::timeout(cx, view).filter(|_| peer != cx.me && view.needs(peer))
    }
}

fn unpack(cx: &mut LinkContext, from: NodeId, sender: Incarnation, number: u64, messages: Batch) -> Received {
    let after_gap = !cx.outbox.follows(cx.now, from, sender, number);
    Received::Data { from, after_gap, messages }
}
