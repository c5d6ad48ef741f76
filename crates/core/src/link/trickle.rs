//! A link that *trickles*: its packets go in pieces, each only when the last has its receipt.
//!
//! That gets past a fault that loses all large packets, even where a proxy joins small segments again. It costs a round
//! trip for each kilobyte, so a link does it only while a [trial](super::paths) shows that nothing else passes.
//!
//! Invariant: to the rest of the node this is a link like any other. It may lose packets, and never reorders them.

use super::context::LinkContext;
use crate::types::messages::{MessagePart, PathWord};
use crate::types::packet::{Body, Lane, Packet};
use crate::types::settings::Limits;
use crate::types::{Effect, Incarnation, NodeId, Rare, Time, wire};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// With a few receipts and all headers, it still fits the least MTU of IPv6.
const PIECE_BYTES: usize = 900;
/// For a path that has lost two of those in a row. It is no more than a heartbeat.
const LEAST_PIECE_BYTES: usize = 200;
const PART_HEADER_BYTES: usize = 4;
/// Control messages are sent again until they are answered, so a long queue would only hold copies.
const CONTROL_QUEUE_BYTES: usize = 32 << 10;

#[derive(Default)]
pub(super) struct Trickles {
    senders: BTreeMap<(NodeId, Lane), Sender>,
    receivers: BTreeMap<(NodeId, Lane), Receiver>,
    /// No link that has ceased to trickle had sent more pieces. No number comes twice, so no gap can hide.
    highest_count: u64,
    /// Some link has lost two pieces in a row. The fault may lie at this end, so all send the least size.
    is_narrowest: bool,
}

#[derive(Default)]
struct Sender {
    /// Encoded packets, how much of the first has gone, and their size in all.
    queue: VecDeque<Vec<u8>>,
    gone: usize,
    bytes: usize,
    /// How many pieces have been sent, and when the last was.
    count: u64,
    sent_at: Time,
    /// The piece that lacks its receipt.
    awaited: Option<u64>,
    awaited_bytes: usize,
    /// How many connections in a row have broken at a piece of over the least size.
    losses: u8,
}

#[derive(Default)]
struct Receiver {
    expected: Option<(Incarnation, u64)>,
    begun: Option<Vec<u8>>,
    heard: Time,
}

impl Trickles {
    pub fn begin(&mut self, peer: NodeId) {
        self.is_narrowest &= !self.senders.is_empty();
        for lane in Lane::FOR_WORK {
            self.senders
                .entry((peer, lane))
                .or_insert(Sender { count: self.highest_count, ..Sender::default() });
        }
    }

    /// When a piece last came from that peer.
    pub fn heard_at(&self, peer: NodeId) -> Option<Time> {
        Lane::FOR_WORK.iter().filter_map(|&lane| Some(self.receivers.get(&(peer, lane))?.heard)).max()
    }

    /// What waits here goes too, as what waited in the driver has.
    pub fn link_broken(&mut self, peer: NodeId, lane: Lane) {
        if let Some(sender) = self.senders.get_mut(&(peer, lane)) {
            let losses = sender.losses.saturating_add(u8::from(
                sender.awaited.is_some() && sender.awaited_bytes > LEAST_PIECE_BYTES,
            ));
            *sender = Sender { count: sender.count, losses, ..Sender::default() };
            self.is_narrowest |= losses >= 2;
        }
    }

    pub fn hear_receipt(&mut self, peer: NodeId, lane: Lane, number: u64) {
        if let Some(sender) = self.senders.get_mut(&(peer, lane))
            && sender.awaited.take_if(|awaited| *awaited <= number).is_some()
            && sender.awaited_bytes == PIECE_BYTES
        {
            sender.losses = 0;
        }
    }
}

impl Sender {
    /// A packet that finds the queue full is lost. On the data lane the link's credit runs out long before.
    fn push(&mut self, packet: &Packet, most_bytes: usize) {
        if self.bytes < most_bytes {
            let mut bytes = Vec::new();
            wire::append(&mut bytes, packet);
            self.bytes += bytes.len();
            self.queue.push_back(bytes);
        }
    }

    fn cut(&mut self, mut room: usize) -> Vec<MessagePart> {
        let mut parts = Vec::new();
        while let Some(packet) = self.queue.front().filter(|_| room > PART_HEADER_BYTES) {
            let bytes = &packet[self.gone..];
            let bytes = &bytes[..bytes.len().min(room - PART_HEADER_BYTES)];
            let (is_first, is_last) = (self.gone == 0, self.gone + bytes.len() == packet.len());
            parts.push(MessagePart { is_first, is_last, bytes: bytes.to_vec().into() });
            room -= bytes.len() + PART_HEADER_BYTES;
            (self.gone, self.bytes) = (self.gone + bytes.len(), self.bytes - bytes.len());
            if is_last {
                self.queue.pop_front();
                self.gone = 0;
            }
        }
        parts
    }

    fn number(&mut self, now: Time, parts: Vec<MessagePart>) -> PathWord {
        (self.count, self.sent_at) = (self.count + 1, now);
        PathWord::Piece { number: self.count, parts }
    }

    /// A receipt may be lost with no word to this end, so an empty piece asks for another after each `interval`.
    fn next_piece(&mut self, now: Time, room: usize, interval: Duration) -> Option<PathWord> {
        if self.queue.is_empty() {
            return None;
        }
        if self.awaited.is_some() {
            return (now >= self.sent_at + interval).then(|| self.number(now, Vec::new()));
        }
        self.awaited = Some(self.count + 1);
        self.awaited_bytes = self.bytes.min(room);
        let parts = self.cut(room);
        Some(self.number(now, parts))
    }
}

/// Takes the packets for links that trickle out of the effects, and sends the pieces that are due. Returns when it next
/// needs a call.
#[inline]
pub(super) fn divert(cx: &mut LinkContext) -> Time {
    if cx.outbox.trickles.senders.is_empty() { Time::NEVER } else { divert_some(cx) }
}

#[cold]
fn divert_some(cx: &mut LinkContext) -> Time {
    let (mut senders, limits) = (std::mem::take(&mut cx.outbox.trickles.senders), &cx.settings.limits);
    cx.effects.retain(|effect| {
        let Effect::Send(to, packet) = effect else { return true };
        let sender = senders.get_mut(&(*to, packet.lane()));
        let Some(sender) = sender.filter(|_| !matches!(packet.body, Body::Path { .. })) else { return true };
        let is_data = packet.lane() == Lane::Data;
        sender.push(
            packet,
            if is_data { Limits::queue_bytes(limits.window_bytes) } else { CONTROL_QUEUE_BYTES },
        );
        false
    });
    let (mut wake, interval) = (Time::NEVER, cx.settings.timing.longest_round_trip());
    let room = if cx.outbox.trickles.is_narrowest { LEAST_PIECE_BYTES } else { PIECE_BYTES };
    senders.retain(|&(to, lane), sender| {
        if !cx.outbox.paths.must_trickle(to) {
            while !sender.queue.is_empty() {
                let parts = sender.cut(limits.packet_bytes());
                cx.send_on_path(to, lane, sender.number(cx.now, parts));
            }
            cx.outbox.trickles.highest_count = sender.count.max(cx.outbox.trickles.highest_count);
            return false;
        }
        if let Some(piece) = sender.next_piece(cx.now, room, interval) {
            cx.reached(Rare::PieceTrickled);
            cx.send_on_path(to, lane, piece);
        }
        if !sender.queue.is_empty() {
            wake = wake.min(sender.sent_at + interval);
        }
        true
    });
    cx.outbox.trickles.senders = senders;
    wake
}

/// Returns the packets that this piece ends.
pub(super) fn receive(
    cx: &mut LinkContext,
    (from, sender): (NodeId, Incarnation),
    lane: Lane,
    number: u64,
    parts: Vec<MessagePart>,
) -> Vec<Packet> {
    cx.send_on_path(from, lane, PathWord::Receipt { to: sender, number });
    let receiver = cx.outbox.trickles.receivers.entry((from, lane)).or_default();
    receiver.heard = cx.now;
    if receiver.expected.replace((sender, number.wrapping_add(1))) != Some((sender, number)) {
        receiver.begun = None;
    }
    let is_unfinished = parts.last().is_some_and(|part| !part.is_last);
    let whole =
        parts.into_iter().filter_map(|part| wire::read::<Packet>(&part.join(&mut receiver.begun)?).ok());
    let packets =
        whole.filter(|packet| packet.lane() == lane && !matches!(packet.body, Body::Path { .. })).collect();
    if is_unfinished && lane == Lane::Data {
        cx.outbox.take_unfinished(cx.now, &cx.settings.timing, from, cx.effects);
    }
    packets
}
