//! Rerouting packets around a stalled link.
//!
//! Every epoch waits for every link between hubs, and there are hundreds. One lost segment stops a TCP
//! connection for 200 ms, and so would stop every commit. So a role holder that misses a busy peer asks it,
//! by way of a third node, for copies of its packets, which come back the same way. `journal/stalled-links.md` has
//! the measurements.
//!
//! A host that stalls is missed too, and copies would only add to its backlog. The third node tells the two apart: it
//! passes the question on only if it has heard both ends all along.
//!
//! Invariant: a copy is opened only if it is the very packet that is expected next on its link, and the
//! original is then dropped. So parts see what they would have seen anyway, only sooner, and any reroute may
//! be lost.

use super::context::LinkContext;
use super::proofs::{Statement, Subject};
use crate::types::Rare;
use crate::types::batch::Batch;
use crate::types::membership::Member;
use crate::types::packet::{Body, Reroute, RerouteKind};
use crate::types::view::View;
use crate::types::{NodeId, Time, wire};
use serde_bytes::Bytes;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// After this many packets in quick succession, a peer's silence means something.
const BUSY: u32 = 8;
/// A peer that has been asked this often, and had nothing to copy, is simply idle.
const FRUITLESS_ASKS: u32 = 8;

#[derive(Default)]
pub(super) struct Reroutes {
    heard: BTreeMap<NodeId, Pulse>,
    sent: BTreeMap<NodeId, Trail>,
    next_look: Time,
}

/// How a peer's packets have been coming over its own link.
#[derive(Default)]
struct Pulse {
    last: Time,
    streak: u32,
    /// When its last gap ended.
    steady_since: Time,
    /// When it was last asked for copies, and through which node.
    asked: Option<(Time, NodeId)>,
    /// How often it has been asked since a copy last came.
    asks: u32,
}

/// What a peer has been sent lately.
#[derive(Default)]
struct Trail {
    packets: VecDeque<(Time, u64, Batch)>,
    /// Through which node it wants copies, and until when.
    copying: Option<(NodeId, Time)>,
}

/// How long a busy link may be silent. `None` if this node takes no reroutes in this view. Nobody waits for a standby.
pub(super) fn timeout(cx: &LinkContext, view: &View) -> Option<Duration> {
    cx.settings.timing.reroute_after.filter(|_| view.cells.len() >= 3 && view.needs(cx.me))
}

impl Reroutes {
    pub fn note_heard(&mut self, now: Time, timeout: Duration, from: NodeId) {
        let pulse = self.heard.entry(from).or_default();
        let streak = if now - pulse.last < timeout { pulse.streak.saturating_add(1) } else { 1 };
        let steady_since = if pulse.is_in_gap(now, timeout) { now } else { pulse.steady_since };
        *pulse = Pulse { last: now, streak, steady_since, ..Pulse::default() };
    }

    /// For a hub: whether that peer, which it should hear, has had a gap so lately that a question may concern it.
    pub fn has_missed(&self, now: Time, timeout: Duration, view: &View, peer: NodeId) -> bool {
        let is_steady = |pulse: &Pulse| !pulse.is_in_gap(now, timeout) && now - pulse.steady_since >= timeout;
        (view.is_hub(peer) || view.sites.is_empty()) && !self.heard.get(&peer).is_some_and(is_steady)
    }

    pub fn note_copy(&mut self, from: NodeId) {
        self.heard.entry(from).or_default().asks = 0;
    }

    pub fn note_sent(&mut self, cx: &mut LinkContext, to: NodeId, number: u64, messages: &Batch) {
        let trail = self.sent.entry(to).or_default();
        trail.packets.push_back((cx.now, number, messages.clone()));
        if let Some((via, _)) = trail.copying {
            send_copy(cx, via, to, number, messages);
        }
    }

    pub fn answer(
        &mut self,
        cx: &mut LinkContext,
        timeout: Duration,
        asker: NodeId,
        via: NodeId,
        first: u64,
    ) {
        // A link usually stalls in both directions, and this route has just been shown to work.
        if let Some(pulse) = self.heard.get_mut(&asker)
            && (1..FRUITLESS_ASKS).contains(&pulse.asks)
            && pulse.asked.is_some_and(|(_, tried)| tried != via)
        {
            pulse.ask(cx, via, asker);
        }
        let others = self.sent.iter().filter(|&(&peer, trail)| peer != asker && trail.copying.is_some());
        let has_room = is_few(others.count() + 1, self.sent.len());
        let Some(trail) = self.sent.get_mut(&asker).filter(|_| has_room) else { return };
        let Some(start) = trail.packets.iter().position(|&(_, number, _)| number == first) else { return };
        // A link that was idle has just been used again, and that packet has crossed the question.
        if cx.now - trail.packets[start].0 < cx.settings.timing.widest_rtt.min(timeout / 2)
            && trail.copying.is_none()
        {
            return;
        }
        let until = cx.now + timeout * 2;
        if trail.copying.replace((via, until)).is_none_or(|(former, _)| former != via) {
            cx.reached(Rare::PacketsRerouted);
            for (_, number, messages) in trail.packets.range(start..) {
                send_copy(cx, via, asker, *number, messages);
            }
        }
    }

    /// Returns when it next needs a call. An idle node needs none.
    pub fn tick(&mut self, cx: &mut LinkContext, timeout: Duration, view: &View) -> Time {
        if cx.now >= self.next_look {
            self.next_look = cx.now + timeout / 5;
            self.forget(cx, timeout);
            self.ask_the_silent(cx, timeout, view);
        }
        if self.heard.is_empty() && self.sent.is_empty() { Time::NEVER } else { self.next_look }
    }

    /// A packet is kept for as long as the last request for a copy may take to come.
    fn forget(&mut self, cx: &LinkContext, timeout: Duration) {
        let memory = timeout * (FRUITLESS_ASKS / 2 + 1) + cx.settings.timing.widest_rtt * 2;
        self.sent.retain(|_, trail| {
            while trail.packets.pop_front_if(|(sent, ..)| cx.now - *sent > memory).is_some() {}
            trail.copying.take_if(|(_, until)| *until <= cx.now);
            !trail.packets.is_empty()
        });
        self.heard.retain(|_, pulse| {
            cx.now - pulse.last < timeout || (pulse.streak >= BUSY && pulse.asks < FRUITLESS_ASKS)
        });
    }

    fn ask_the_silent(&mut self, cx: &mut LinkContext, timeout: Duration, view: &View) {
        let now = cx.now;
        let is_silent = |pulse: &Pulse| now - pulse.last >= timeout;
        let silent =
            Vec::from_iter(self.heard.iter().filter(|(_, pulse)| is_silent(pulse)).map(|(&peer, _)| peer));
        if !is_few(silent.len(), self.heard.len()) {
            return self.heard.retain(|_, pulse| !is_silent(pulse));
        }
        // If nothing comes at all, the stall is this machine's.
        if self.heard.values().all(|pulse| now - pulse.last >= timeout / 2) {
            return;
        }
        // A route is given time for a round trip before another is tried.
        let tries_a_way = 1 + (cx.settings.timing.widest_rtt * 2).div_duration_f32(timeout) as u32;
        for (&peer, pulse) in self.heard.iter_mut().filter(|(_, pulse)| is_silent(pulse)) {
            let via = match pulse.asked {
                Some((asked, _)) if now - asked < timeout / 2 => continue,
                Some((_, via)) if pulse.asks < tries_a_way => via,
                _ => pick_a_way(cx, view, peer, &silent),
            };
            pulse.ask(cx, via, peer);
        }
    }
}

impl Pulse {
    /// A little before the timeout, since no two nodes see quite the same gap.
    fn is_in_gap(&self, now: Time, timeout: Duration) -> bool {
        now - self.last >= timeout * 7 / 8
    }

    fn ask(&mut self, cx: &mut LinkContext, via: NodeId, peer: NodeId) {
        (self.asked, self.asks) = (Some((cx.now, via)), self.asks + 1);
        let number = cx.outbox.expected_from(peer);
        let proof = Statement::ask(via, peer, cx.outbox.view(), number).sign(cx);
        send(cx, via, peer, RerouteKind::Ask { number, proof });
    }
}

/// If nearly all of a node's links are stalled, the trouble is with the node, and copies would only add to
/// it.
fn is_few(stalled: usize, links: usize) -> bool {
    stalled <= (links * 3).div_ceil(4)
}

/// Any other hub will do. Best is one that is heard, in the same site as either end.
fn pick_a_way(cx: &mut LinkContext, view: &View, peer: NodeId, silent: &[NodeId]) -> NodeId {
    let site = |id| Member::find(&view.members, id).map(|member| member.site);
    let ends = [cx.me, peer];
    let hubs = view.hubs().filter(|hub| !ends.contains(hub));
    let (best, rest): (Vec<_>, Vec<_>) =
        hubs.partition(|hub| !silent.contains(hub) && ends.map(site).contains(&site(*hub)));
    cx.rng.choice(if best.is_empty() { rest } else { best }).expect("there are three hubs")
}

fn send_copy(cx: &mut LinkContext, via: NodeId, to: NodeId, number: u64, messages: &Batch) {
    if cx.outbox.signer.is_none() {
        return send(cx, via, to, RerouteKind::Copy { number, messages: messages.clone() });
    }
    let mut bytes = Vec::new();
    wire::append(&mut bytes, messages);
    let subject = Subject::Copy { sender: cx.outbox.incarnation, view: cx.outbox.view(), number };
    let proof = Statement { via, to, subject, bytes: Bytes::new(&bytes) }.sign(cx);
    send(cx, via, to, RerouteKind::SignedCopy { number, messages: bytes.into(), proof });
}

fn send(cx: &mut LinkContext, via: NodeId, to: NodeId, kind: RerouteKind) {
    let body = Body::Reroute { view: cx.outbox.view(), reroute: Reroute { from: cx.me, to, kind } };
    cx.outbox.send_aside(cx.now, via, cx.outbox.packet(body), cx.effects);
}
