//! A link that *trickles*: its packets go in pieces, each only when the last has its receipt.
//!
//! That gets past a fault that loses all large packets, even where a proxy joins small segments again. It costs a round
//! trip for each kilobyte, so a link does it only while a [trial](super::paths) shows that nothing else passes.
//!
//! Invariant: to the rest of the node this is a link like any other. It may lose packets, and never reorders them.

use crate::types::messages::{MessagePart, PathWord};
use crate::types::packet::{Lane, Packet};
use crate::types::{Incarnation, NodeId, Time, wire};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// With a few receipts and all headers, it still fits the least MTU of IPv6.
pub(super) const PIECE_BYTES: usize = 900;
/// For a path that has lost two of those in a row. It is no more than a heartbeat.
pub(super) const LEAST_PIECE_BYTES: usize = 200;
const PART_HEADER_BYTES: usize = 4;

#[derive(Default)]
pub(super) struct Trickles {
    pub senders: BTreeMap<(NodeId, Lane), Sender>,
    pub receivers: BTreeMap<(NodeId, Lane), Receiver>,
    /// No link that has ceased to trickle had sent more pieces. No number comes twice, so no gap can hide.
    pub highest_count: u64,
    /// Some link has lost two pieces in a row. The fault may lie at this end, so all send the least size.
    pub is_narrowest: bool,
}

#[derive(Default)]
pub(super) struct Sender {
    /// Encoded packets, how much of the first has gone, and their size in all.
    pub queue: VecDeque<Vec<u8>>,
    pub gone: usize,
    pub bytes: usize,
    /// How many pieces have been sent, and when the last was.
    pub count: u64,
    pub sent_at: Time,
    /// The piece that lacks its receipt.
    pub awaited: Option<u64>,
    pub awaited_bytes: usize,
    /// How many connections in a row have broken at a piece of over the least size.
    pub losses: u8,
}

#[derive(Default)]
pub(super) struct Receiver {
    pub expected: Option<(Incarnation, u64)>,
    pub begun: Option<Vec<u8>>,
    pub heard: Time,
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
    pub fn push(&mut self, packet: &Packet, most_bytes: usize) {
        if self.bytes < most_bytes {
            let mut bytes = Vec::new();
            wire::append(&mut bytes, packet);
            self.bytes += bytes.len();
            self.queue.push_back(bytes);
        }
    }

    pub fn cut(&mut self, mut room: usize) -> Vec<MessagePart> {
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

    pub fn number(&mut self, now: Time, parts: Vec<MessagePart>) -> PathWord {
        (self.count, self.sent_at) = (self.count + 1, now);
        PathWord::Piece { number: self.count, parts }
    }

    /// A receipt may be lost with no word to this end, so an empty piece asks for another after each `interval`.
    pub fn next_piece(&mut self, now: Time, room: usize, interval: Duration) -> Option<PathWord> {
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
