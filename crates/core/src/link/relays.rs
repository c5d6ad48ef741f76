//! Relaying packets around a dead link.
//!
//! Any two nodes that each reach a majority have a neighbour in common. So the leader, or the coordinator of a cold
//! start, can *open* a route to a member that only others hear. All packets between the two, on both lanes, then go by way
//! of a third. The member answers by the way that it was addressed. Data travels as a message on each of the two hops,
//! and so within their credits.
//!
//! Invariant: to the parts, a route is a link that may lose packets. The third node only passes them on, and they
//! keep their numbers, so a gap is noticed as on any link. `journal/partial-partitions.md` has the reasons.

use super::context::LinkContext;
use super::routes::Route;
use crate::types::messages::{ControlMessage, RelayedPacket};
use crate::types::packet::{Body, Lane, Packet};
use crate::types::{Effect, NodeId, Rare, wire};

/// A route is forgotten if it brings nothing for so many timeouts. Its opener tests the link as often.
const PATIENCE: u32 = 4;

/// Passes it on, or returns the packet inside if that is for this node.
pub(super) fn receive(
    cx: &mut LinkContext,
    hop: NodeId,
    lane: Lane,
    relayed: RelayedPacket,
) -> Option<Packet> {
    let (RelayedPacket { from, to, .. }, routes) = (&relayed, &mut cx.outbox.routes);
    if *to != cx.me {
        if *from == hop && routes.via(*to).is_none() {
            send(cx, *to, lane, relayed);
        }
        return None;
    }
    let packet: Packet = postcard::from_bytes(&relayed.packet).ok()?;
    if [cx.me, hop].contains(from) || packet.lane() != lane || must_go_directly(&packet) {
        return None;
    }
    match routes.by_peer.get_mut(from) {
        Some(route) if route.via == hop => route.heard = cx.now,
        _ if relayed.is_from_opener => routes.insert(*from, Route { via: hop, heard: cx.now, test_at: None }),
        _ => {}
    }
    Some(packet)
}

/// Takes the packets for relayed peers out of the effects, and sends them on their routes. Returns whether any has
/// joined a link's queue, and so needs another flush.
pub(super) fn divert(cx: &mut LinkContext) -> bool {
    let (now, patience) = (cx.now, cx.settings.timing.suspect_after * PATIENCE);
    cx.outbox.routes.by_peer.retain(|_, route| now - route.heard < patience);
    if cx.outbox.routes.by_peer.is_empty() {
        return false;
    }
    let mut has_queued = false;
    for effect in std::mem::take(cx.effects) {
        match effect {
            Effect::Send(to, packet) if cx.outbox.routes.via(to).is_some() && !must_go_directly(&packet) => {
                has_queued |= packet.lane() == Lane::Data;
                send_on_route(cx, to, &packet);
            }
            effect => cx.effects.push(effect),
        }
    }
    has_queued
}

fn send_on_route(cx: &mut LinkContext, to: NodeId, packet: &Packet) {
    let route = cx.outbox.routes.by_peer.get_mut(&to).expect("the peer has a route");
    let (via, is_from_opener) = (route.via, route.test_at.is_some());
    if let Some(test_at) = route.test_at.as_mut().filter(|at| cx.now >= **at) {
        *test_at = cx.now + cx.settings.timing.suspect_after * PATIENCE;
        cx.effects.push(Effect::Send(to, cx.outbox.control(ControlMessage::TestLink)));
    }
    let mut bytes = Vec::new();
    wire::append(&mut bytes, packet);
    cx.reached(Rare::PacketRelayed);
    send(cx, via, packet.lane(), RelayedPacket { from: cx.me, to, is_from_opener, packet: bytes.into() });
}

fn send(cx: &mut LinkContext, hop: NodeId, lane: Lane, relayed: RelayedPacket) {
    match lane {
        Lane::Control => {
            cx.effects.push(Effect::Send(hop, cx.outbox.control(ControlMessage::Relayed(relayed))))
        }
        Lane::Data => cx.outbox.push(hop, relayed.into(), None),
    }
}

fn must_go_directly(packet: &Packet) -> bool {
    use ControlMessage::{LinkWorks, Relayed, TestLink};
    matches!(packet.body, Body::Control(Relayed(_) | TestLink | LinkWorks))
}
