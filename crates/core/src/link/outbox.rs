//! Packets: batching messages per link, pacing the links, bounding their bytes, and noticing gaps.
//!
//! Invariant: parts see a peer's messages of the current view in order, and are told of a gap before
//! anything that follows it. This holds whatever the driver loses, so long as it does not reorder.
//!
//! Invariant: whatever the parts send, no packet on the data lane is longer than `Limits::frame_bytes`, and
//! no more than `Limits::queue_bytes` of them are on their way over one link. The rest waits here.

use super::detours::Detours;
use super::flow::Flow;
use super::pace::Pace;
use super::paths::Paths;
use super::peers::{PeerSlot, Peers};
use super::routes::Routes;
use super::send_queue::SendQueue;
use super::trickle::Trickles;
use crate::types::Rare;
use crate::types::batch::Batch;
use crate::types::inspect::Counters;
use crate::types::membership::Generation;
use crate::types::messages::{ControlMessage, LogMessage, Message, MessagePart, ProbeMessage};
use crate::types::packet::{Body, Packet, Signal};
use crate::types::planted::Bug;
use crate::types::settings::{HEADER_BYTES, Settings, Timing};
use crate::types::signer::Signer;
use crate::types::{Effect, Incarnation, NodeId, Time, ViewId, wire};
use smallvec::SmallVec;
use std::cmp::Ordering;
use std::time::Duration;

pub(crate) struct Outbox {
    me: NodeId,
    pub(super) incarnation: Incarnation,
    generation: Generation,
    view: ViewId,
    pub peers: Peers,
    /// Peers with unsent messages, in the order in which they got their first.
    waiting: SmallVec<[NodeId; 8]>,
    /// None of them is due before this.
    first_due: Time,
    /// Peers that have been sent anything since [`Outbox::take_used`] that the view may depend on.
    used: Vec<NodeId>,
    to_self: Vec<Message>,
    packet_bytes: usize,
    flow: Flow,
    own_busy_at: Time,
    others_busy_at: Time,
    pub pace: Pace,
    pub routes: Routes,
    pub detours: Detours,
    pub(super) paths: Paths,
    pub(super) trickles: Trickles,
    pub signer: Option<Box<dyn Signer>>,
}

impl Outbox {
    pub fn new(settings: &Settings, incarnation: Incarnation) -> Outbox {
        let never_splits = settings.has_planted(Bug::NeverSplit);
        Outbox {
            me: settings.id,
            incarnation,
            generation: Generation::default(),
            view: ViewId(0),
            peers: Peers::default(),
            waiting: SmallVec::new(),
            first_due: Time::NEVER,
            used: Vec::new(),
            to_self: Vec::new(),
            packet_bytes: if never_splits { usize::MAX } else { settings.limits.packet_bytes() },
            flow: Flow::new(incarnation, &settings.limits),
            own_busy_at: Time(0),
            others_busy_at: Time(0),
            pace: Pace::default(),
            routes: Routes::default(),
            detours: Detours::default(),
            paths: Paths::default(),
            trickles: Trickles::default(),
            signer: None,
        }
    }

    /// Drops all that belongs to the older view.
    pub(super) fn enter(&mut self, view: ViewId, generation: Generation) {
        (self.view, self.generation, self.pace) = (view, generation, Pace::default());
        self.peers.enter_view();
        self.detours.enter_view();
        (self.waiting, self.used, self.to_self, self.first_due) = Default::default();
    }

    /// The driver has lost what it had for that peer. What waits here goes too, and shows as part of the same
    /// gap.
    pub fn link_broken(&mut self, peer: NodeId) {
        let Some(PeerSlot { outgoing: link, credit, .. }) = self.peers.0.get_mut(&peer) else { return };
        credit.link_broken();
        if link.messages.has_backlog() {
            (link.messages, link.count, link.sent) = (SendQueue::default(), 0, link.sent + 1);
            self.waiting.retain(|&mut waiting| waiting != peer);
        }
    }

    /// For a seat whose line has closed. The next begins afresh.
    pub fn forget(&mut self, peer: NodeId) {
        if self.peers.0.remove(&peer).is_some() {
            self.waiting.retain(|&mut other| other != peer);
            self.used.retain(|&other| other != peer);
        }
    }

    /// For a part that waits for `peer`, to call at least once in each probe period. Probes the peer if it has
    /// been quiet for as long as `after`, and returns how long it has left a probe unanswered.
    pub fn watch(&mut self, now: Time, timing: &Timing, peer: NodeId, after: Duration) -> Duration {
        if peer == self.me {
            return Duration::ZERO;
        }
        let PeerSlot { health, credit, .. } = self.peers.entry(peer);
        let (silence, is_due) = health.look(now, timing, credit.busy_at, after);
        if is_due {
            self.probe(now, peer);
            if silence >= timing.longest_round_trip() && !self.is_on_line(peer) {
                self.paths.note_silence(now, timing, peer);
            }
        }
        silence
    }

    /// A line has no other lanes, and so no trials.
    fn is_on_line(&self, peer: NodeId) -> bool {
        self.me.is_seat() || peer.is_seat()
    }

    /// Asks for an echo, at once.
    pub fn probe(&mut self, now: Time, peer: NodeId) {
        self.push(peer, ProbeMessage::Probe { sent_us: now.0 }.into(), None);
    }

    /// When the link with that peer was last busy, either way. An awaited message may be queued behind that
    /// traffic.
    pub fn busy_at(&self, peer: NodeId) -> Time {
        self.peers.get(peer).map_or(Time(0), |peer| peer.credit.busy_at)
    }

    /// The same for any link of this node's.
    pub fn own_busy_at(&self) -> Time {
        self.own_busy_at
    }

    /// The same for any link of this node's, or of another hub's that an epoch must cross.
    pub fn any_busy_at(&self) -> Time {
        self.own_busy_at.max(self.others_busy_at)
    }

    /// When a single packet to that peer was last seen to be long on its way.
    pub fn narrow_at(&self, peer: NodeId) -> Time {
        self.peers.get(peer).map_or(Time(0), |peer| peer.credit.narrow_at)
    }

    /// Whether the data link with that peer works and breaks, again and again.
    pub fn flaps(&self, now: Time, timing: &Timing, peer: NodeId) -> bool {
        self.paths.flaps(peer, |at| now - at < timing.longest_round_trip())
    }

    /// Whether that link passes a call, and still is unfit for a role: it flaps, or trickles either way.
    pub fn is_poor(&self, now: Time, timing: &Timing, peer: NodeId) -> bool {
        self.flaps(now, timing, peer)
            || self.paths.must_trickle(peer)
            || self.trickles.heard_at(peer).is_some_and(|at| now - at < 2 * timing.longest_round_trip())
    }

    pub fn hear_of_busy_link(&mut self, now: Time) {
        self.others_busy_at = now;
    }

    pub fn view(&self) -> ViewId {
        self.view
    }

    pub fn control(&self, message: ControlMessage) -> Packet {
        self.packet(Body::Control(message.into()))
    }

    pub(super) fn packet(&self, body: Body) -> Packet {
        Packet { sender: self.incarnation, generation: self.generation, body }
    }

    /// Notes a peer's generation, and says whether a later one has been heard. From then on the earlier
    /// process must be ignored: the later one has been told what was done under its id, and relies on there
    /// being no more.
    pub(super) fn is_replaced(&mut self, from: NodeId, generation: Generation) -> bool {
        let newest = &mut self.peers.entry(from).incoming.generation;
        *newest = generation.max(*newest);
        generation < *newest
    }

    /// Unless it is `paced_by` some timing, the message leaves at once.
    pub fn push(&mut self, to: NodeId, message: Message, paced_by: Option<&Timing>) {
        if to == self.me {
            return self.to_self.push(message);
        }
        let link = &mut self.peers.entry(to).outgoing;
        if link.messages.is_empty() {
            self.waiting.push(to);
            link.due = Time::NEVER;
        }
        if !link.used && !matches!(message, Message::Probe(_) | Message::Log(LogMessage::Repair(_))) {
            link.used = true;
            self.used.push(to);
        }
        link.due = link.due.min(paced_by.map_or(Time(0), |timing| self.pace.due(&message, timing, link)));
        link.must_wake |= match message {
            Message::Log(_) => false,
            Message::Hub(_) => paced_by.is_none(),
            _ => true,
        };
        link.messages.push(message, self.packet_bytes);
        link.count += 1;
        self.first_due = if link.messages.has_backlog() { Time(0) } else { self.first_due.min(link.due) };
    }

    /// Whatever waits for that link leaves at once.
    pub fn hurry(&mut self, to: NodeId) {
        if let Some(peer) = self.peers.0.get_mut(&to) {
            (peer.outgoing.due, self.first_due) = (Time(0), Time(0));
        }
    }

    /// Sends a packet outside the link's order, or drops it if the link has no room.
    pub(super) fn send_aside(&mut self, now: Time, to: NodeId, packet: Packet, effects: &mut Vec<Effect>) {
        let (bytes, credit) = (wire::size(&packet), &mut self.peers.entry(to).credit);
        if self.flow.has_room(credit) {
            effects.push(Effect::Send(to, packet));
            self.flow.count(now, to, credit, bytes, false, effects);
        }
    }

    pub fn take_unfinished(&mut self, now: Time, timing: &Timing, from: NodeId, effects: &mut Vec<Effect>) {
        let PeerSlot { credit, health, .. } = self.peers.entry(from);
        let word = self.flow.receive_unfinished(now, credit, health.heard, timing.progress_period());
        effects.extend(word.map(|packet| Effect::Send(from, packet)));
    }

    /// Returns whether it shows that this node moves data in bulk.
    pub fn take_signal(
        &mut self,
        now: Time,
        from: NodeId,
        sender: Incarnation,
        signal: Signal,
        effects: &mut Vec<Effect>,
    ) -> bool {
        self.flow.receive(now, from, &mut self.peers.entry(from).credit, sender, signal, effects)
    }

    /// Only for a link to a member. A guest's word must not excuse this node's own delays.
    pub(super) fn note_busy_link(&mut self, now: Time) {
        self.own_busy_at = now;
    }

    /// How many messages to that peer wait behind a full packet.
    pub fn backlog(&self, to: NodeId) -> usize {
        self.peers.get(to).map_or(0, |peer| peer.outgoing.messages.backlog())
    }

    pub fn backlog_bytes(&self, to: NodeId) -> usize {
        self.peers.get(to).map_or(0, |peer| peer.outgoing.messages.backlog_bytes())
    }

    /// Whether more for that peer would only stand in the link's queue.
    pub fn is_deep(&self, window_bytes: usize, to: NodeId) -> bool {
        self.peers
            .get(to)
            .is_some_and(|peer| peer.credit.is_deep(window_bytes, peer.outgoing.messages.bytes()))
    }

    /// Whether anything has been sent to that peer in this view.
    pub fn has_link(&self, to: NodeId) -> bool {
        let link = self.peers.get(to).map(|peer| &peer.outgoing);
        to == self.me || link.is_some_and(|link| link.sent > 0 || !link.messages.is_empty())
    }

    pub(super) fn has_used(&self) -> bool {
        !self.used.is_empty()
    }

    pub(super) fn take_used(&mut self) -> Vec<NodeId> {
        for &peer in &self.used {
            self.peers.entry(peer).outgoing.used = false;
        }
        std::mem::take(&mut self.used)
    }

    pub fn has_to_self(&self) -> bool {
        !self.to_self.is_empty()
    }

    /// Swaps what this node has sent itself for an empty list, and returns whether there was anything.
    pub fn take_to_self(&mut self, messages: &mut Vec<Message>) -> bool {
        std::mem::swap(&mut self.to_self, messages);
        !messages.is_empty()
    }

    /// The number of the next packet expected from that peer.
    pub(super) fn expected_from(&self, from: NodeId) -> u64 {
        self.expected(from).map_or(0, |(_, number)| number)
    }

    fn expected(&self, from: NodeId) -> Option<(Incarnation, u64)> {
        self.peers.get(from)?.incoming.expected
    }

    /// Compares a packet's number with the next one expected. `None` if no other has come from that process.
    pub(super) fn compare(&self, from: NodeId, sender: Incarnation, number: u64) -> Option<Ordering> {
        self.expected(from).filter(|(of, _)| *of == sender).map(|(_, expected)| number.cmp(&expected))
    }

    /// Notes a packet of the current view, and says whether it directly follows the last from that peer.
    pub(super) fn follows(&mut self, now: Time, from: NodeId, sender: Incarnation, number: u64) -> bool {
        let PeerSlot { incoming, health, .. } = self.peers.entry(from);
        health.hear(now);
        health.process = Some(sender);
        let expected = incoming.expected.replace((sender, number.wrapping_add(1)));
        let follows = expected.unwrap_or((sender, 0)) == (sender, number);
        if !follows {
            incoming.begun = None;
        }
        follows
    }

    /// Returns the encoded message, if this was its last part.
    pub(super) fn join(&mut self, from: NodeId, part: MessagePart) -> Option<Vec<u8>> {
        part.join(&mut self.peers.entry(from).incoming.begun)
    }

    /// Sends what is due, and returns when the rest will be.
    ///
    /// Backlogs get only so much work at a call, in turn, so that the node soon gets back to its heartbeats.
    pub(super) fn flush(
        &mut self,
        now: Time,
        settings: &Settings,
        counters: &mut Counters,
        effects: &mut Vec<Effect>,
        mut note_sent: impl FnMut(NodeId, u64, &Batch),
    ) -> Time {
        if now < self.first_due {
            return self.first_due;
        }
        self.first_due = Time::NEVER;
        let (mut wake, mut work) = (Time::NEVER, 0);
        let (most_work, soon) = (settings.limits.poll_bytes(), now + Duration::from_micros(1));
        let mut served = Vec::new();
        self.waiting.retain(|&mut to| {
            let PeerSlot { outgoing: link, credit, .. } = self.peers.entry(to);
            let has_backlog = link.messages.has_backlog();
            let due = match has_backlog {
                false => link.due,
                true if work < most_work => now,
                true => soon,
            };
            if now < due {
                wake = wake.min(due);
                self.first_due = self.first_due.min(if has_backlog { now } else { due });
                return true;
            }
            while self.flow.has_room(credit) {
                if has_backlog {
                    work += link.messages.refill(self.packet_bytes);
                }
                let mut messages = link.messages.take();
                messages.can_wait = !std::mem::take(&mut link.must_wake) && !has_backlog;
                counters.waking_packets += u64::from(!messages.can_wait);
                let bytes = messages.len() + HEADER_BYTES;
                counters.packets_sent += 1;
                counters.messages_sent += std::mem::take(&mut link.count);
                note_sent(to, link.sent, &messages);
                let body = Body::Data { view: self.view, number: link.sent, messages };
                effects.push(Effect::Send(
                    to,
                    Packet { sender: self.incarnation, generation: self.generation, body },
                ));
                (link.sent, link.last_sent) = (link.sent + 1, now);
                self.flow.count(now, to, credit, bytes, link.messages.has_backlog(), effects);
                if link.messages.is_empty() {
                    return false;
                }
                if work >= most_work {
                    wake = wake.min(soon);
                    served.push(to);
                    return false;
                }
            }
            counters.count(Rare::LinkWaitsForCredit);
            wake = wake.min(self.flow.remind(now, to, credit, settings.timing.suspect_after, effects));
            served.push(to);
            false
        });
        if !served.is_empty() {
            self.first_due = now;
            self.waiting.extend(served);
        }
        wake
    }
}
