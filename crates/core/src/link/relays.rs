//! Relaying packets around a dead link.
//!
//! Any two nodes that each reach a majority have a neighbour in common. So the leader, or the coordinator of a cold
//! start, can *open* a route to a member that only others hear. All packets between the two, on both lanes, then go by way
//! of a third. The member answers by the way that it was addressed. Data travels as a message on each of the two hops,
//! and so within their credits. A member's [detour](super::detours) to its hub is carried in the same way.
//!
//! Invariant: to the parts, a route is a link that may lose packets. The third node only passes them on, and they
//! keep their numbers, so a gap is noticed as on any link. `journal/partial-partitions.md` has the reasons.

use super::context::LinkContext;
use super::proofs::{Statement, Subject};
use super::routes::Route;
use crate::types::messages::{ControlMessage, RelayKind, RelayedPacket};
use crate::types::packet::{Body, Lane, Packet};
use crate::types::{Effect, NodeId, Rare, wire};
use serde_bytes::Bytes;
use std::cmp::Ordering;

/// A route is forgotten if it brings nothing for so many timeouts. Its opener tests the link as often.
const PATIENCE: u32 = 4;
/// The same for a detour, at the hub. The member is the first to give it up.
const DETOUR_PATIENCE: u32 = 12;

/// Passes it on, or returns the packet inside if that is for this node.
#[cold]
pub(super) fn receive(
    cx: &mut LinkContext,
    hop: NodeId,
    lane: Lane,
    relayed: RelayedPacket,
) -> Option<Packet> {
    let RelayedPacket { from, to, kind, .. } = relayed;
    if to != cx.me {
        if from == hop && way(cx, to, lane).is_none() {
            send(cx, to, lane, relayed);
        }
        return None;
    }
    let statement =
        Statement { via: hop, to, subject: Subject::Relayed(kind), bytes: Bytes::new(&relayed.packet) };
    if [cx.me, hop].contains(&from) || !statement.is_from(cx, from, &relayed.proof) {
        return None;
    }
    match kind {
        RelayKind::Test => signal(cx, from, hop, RelayKind::TestPassed),
        RelayKind::TestPassed => cx.outbox.detours.tested = Some(hop),
        RelayKind::Route | RelayKind::Detour | RelayKind::Answer => {}
    }
    let packet: Packet = wire::read(&relayed.packet).ok()?;
    if packet.lane() != lane || must_go_directly(&packet) {
        return None;
    }
    let routes = &mut cx.outbox.routes;
    match routes.by_peer.get_mut(&from) {
        Some(route) if route.via == hop => route.heard = cx.now,
        _ if kind == RelayKind::Route => {
            routes.insert(from, Route { via: hop, heard: cx.now, test_at: None })
        }
        _ => {}
    }
    follow(cx, from, &packet, (kind == RelayKind::Detour).then_some(hop));
    Some(packet)
}

/// A packet that has been overtaken says nothing of the way that its sender takes now.
pub(super) fn follow(cx: &mut LinkContext, from: NodeId, packet: &Packet, detour: Option<NodeId>) {
    if let Body::Data { view, number, .. } = packet.body
        && view == cx.outbox.view()
        && cx.outbox.compare(from, packet.sender, number) != Some(Ordering::Less)
    {
        cx.outbox.detours.follow(cx.now, from, detour);
    }
}

pub(super) fn test(cx: &mut LinkContext, to: NodeId, via: NodeId) {
    if way(cx, to, Lane::Data) != Some(via) {
        signal(cx, to, via, RelayKind::Test);
    }
}

fn signal(cx: &mut LinkContext, to: NodeId, via: NodeId, kind: RelayKind) {
    if way(cx, via, Lane::Data).is_none() {
        start(cx, to, via, Lane::Data, kind, Vec::new());
    }
}

/// The third node by way of which that lane goes, if any.
fn way(cx: &LinkContext, to: NodeId, lane: Lane) -> Option<NodeId> {
    cx.outbox.detours.via(to).filter(|_| lane == Lane::Data).or(cx.outbox.routes.via(to))
}

pub(super) fn forget_silent_ways(cx: &mut LinkContext) {
    let (now, timeout) = (cx.now, cx.settings.timing.suspect_after);
    let (routes, detours) = (&mut cx.outbox.routes.by_peer, &mut cx.outbox.detours.by_peer);
    if routes.is_empty() && detours.is_empty() {
        return;
    }
    routes.retain(|_, route| now - route.heard < timeout * PATIENCE);
    detours.retain(|_, detour| detour.heard.is_none_or(|heard| now - heard < timeout * DETOUR_PATIENCE));
}

/// Takes the packets for relayed peers out of the effects, and sends them on their routes. Returns whether any has
/// joined a link's queue, and so needs another flush.
pub(super) fn divert(cx: &mut LinkContext) -> bool {
    if cx.outbox.routes.by_peer.is_empty() && cx.outbox.detours.by_peer.is_empty() {
        return false;
    }
    let mut has_queued = false;
    for effect in std::mem::take(cx.effects) {
        match effect {
            Effect::Send(to, packet)
                if way(cx, to, packet.lane()).is_some() && !must_go_directly(&packet) =>
            {
                has_queued |= packet.lane() == Lane::Data;
                relay(cx, to, &packet);
            }
            effect => cx.effects.push(effect),
        }
    }
    has_queued
}

fn relay(cx: &mut LinkContext, to: NodeId, packet: &Packet) {
    let (via, kind) = match cx.outbox.detours.by_peer.get(&to).filter(|_| packet.lane() == Lane::Data) {
        Some(detour) => (detour.via, detour.heard.map_or(RelayKind::Detour, |_| RelayKind::Answer)),
        None => take_route(cx, to),
    };
    let mut bytes = Vec::new();
    wire::append(&mut bytes, packet);
    cx.reached(Rare::PacketRelayed);
    start(cx, to, via, packet.lane(), kind, bytes);
}

/// Also tests the link itself, if that is due.
fn take_route(cx: &mut LinkContext, to: NodeId) -> (NodeId, RelayKind) {
    let route = cx.outbox.routes.by_peer.get_mut(&to).expect("the peer has a route");
    let way = (route.via, route.test_at.map_or(RelayKind::Answer, |_| RelayKind::Route));
    if let Some(test_at) = route.test_at.as_mut().filter(|at| cx.now >= **at) {
        *test_at = cx.now + cx.settings.timing.suspect_after * PATIENCE;
        cx.effects.push(Effect::Send(to, cx.outbox.control(ControlMessage::TestLink)));
    }
    way
}

fn start(cx: &mut LinkContext, to: NodeId, via: NodeId, lane: Lane, kind: RelayKind, packet: Vec<u8>) {
    let proof = Statement { via, to, subject: Subject::Relayed(kind), bytes: Bytes::new(&packet) }.sign(cx);
    send(cx, via, lane, RelayedPacket { from: cx.me, to, kind, packet: packet.into(), proof });
}

fn send(cx: &mut LinkContext, hop: NodeId, lane: Lane, relayed: RelayedPacket) {
    match lane {
        Lane::Control => {
            cx.effects.push(Effect::Send(hop, cx.outbox.control(ControlMessage::Relayed(relayed))))
        }
        Lane::Data => cx.outbox.push(hop, relayed.into(), None),
        Lane::Trial | Lane::TrialInSegments => unreachable!("a trial goes by no route"),
    }
}

fn must_go_directly(packet: &Packet) -> bool {
    use ControlMessage::{LinkWorks, Relayed, TestLink};
    match &packet.body {
        Body::Control(message) => matches!(**message, Relayed(_) | TestLink | LinkWorks),
        body => matches!(body, Body::Path { .. }),
    }
}
