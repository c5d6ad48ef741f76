//! Flow control: credit for each link, so that the driver's queue is bounded whatever the parts send.
//!
//! A sender counts its bytes. After each packet's worth it sends a *mark* with the count, which comes back as
//! a receipt. It sends no more while a window of bytes lacks its receipt. The counts outlast views, as the
//! queues do.
//!
//! Marks and receipts also show a link that is *busy*: moving, with more to come. Whatever is awaited over
//! such a link may be behind all that, so its delay is no sign of a failure. On a narrow line one packet alone
//! takes that long. The driver then tells of its bytes as they come, and the receiver tells the sender.

use super::depth::PathDepth;
use crate::types::packet::{Body, Packet, Signal};
use crate::types::settings::Limits;
use crate::types::{Effect, Incarnation, NodeId, Time};
use std::time::Duration;

pub(super) struct Flow {
    incarnation: Incarnation,
    window_bytes: u64,
    packet_bytes: u64,
}

#[derive(Default)]
pub(super) struct LinkCredit {
    /// The count of bytes: now, at the last mark, and at the last receipt.
    sent: u64,
    marked: u64,
    received: u64,
    marked_at: Time,
    /// The peer's last mark.
    heard: u64,
    /// When an unfinished packet was first seen, or its sender last told.
    unfinished_at: Time,
    /// When the peer last said that it was still receiving a packet.
    pub narrow_at: Time,
    /// When the link was last busy, either way.
    pub busy_at: Time,
    depth: PathDepth,
    timed: Option<TimedMark>,
}

/// The one mark at a time whose receipt is timed.
struct TimedMark {
    at: Time,
    sent: u64,
    /// The bytes without a receipt that it follows: those before the last mark, and those since.
    ahead: u32,
    bytes: u32,
}

impl Flow {
    pub fn new(incarnation: Incarnation, limits: &Limits) -> Flow {
        let (window_bytes, packet_bytes) = (limits.window_bytes as u64, limits.packet_bytes() as u64);
        Flow { incarnation, window_bytes, packet_bytes }
    }

    pub fn has_room(&self, link: &LinkCredit) -> bool {
        link.sent - link.received < self.window_bytes
    }

    /// Counts a packet that has just been sent. `has_more`: others wait behind it.
    pub fn count(
        &self,
        now: Time,
        to: NodeId,
        link: &mut LinkCredit,
        bytes: usize,
        has_more: bool,
        effects: &mut Vec<Effect>,
    ) {
        link.sent += bytes as u64;
        if link.sent - link.marked >= self.packet_bytes {
            let (ahead, bytes) =
                (link.marked.saturating_sub(link.received) as u32, (link.sent - link.marked) as u32);
            link.timed.get_or_insert(TimedMark { at: now, sent: link.sent, ahead, bytes });
            self.mark(now, to, link, has_more, effects);
        }
    }

    /// For a link that has no room. Its receipts may have been lost with no word to this end, so it is marked
    /// again after each `interval`. Returns when that is next due.
    pub fn remind(
        &self,
        now: Time,
        to: NodeId,
        link: &mut LinkCredit,
        interval: Duration,
        effects: &mut Vec<Effect>,
    ) -> Time {
        let due = link.marked_at + interval;
        if now < due {
            return due;
        }
        self.mark(now, to, link, true, effects);
        now + interval
    }

    /// Returns whether it shows that this node moves data in bulk.
    pub fn receive(
        &self,
        now: Time,
        from: NodeId,
        link: &mut LinkCredit,
        sender: Incarnation,
        signal: Signal,
        effects: &mut Vec<Effect>,
    ) -> bool {
        let is_busy = match signal {
            Signal::Mark { sent, has_more } => {
                effects
                    .push(Effect::Send(from, Signal::Receipt { to: sender, sent }.packet(self.incarnation)));
                std::mem::replace(&mut link.heard, sent) != sent && has_more
            }
            Signal::Receipt { to, sent }
                if to == self.incarnation && link.received < sent && sent <= link.sent =>
            {
                link.received = sent;
                if let Some(TimedMark { at, ahead, bytes, .. }) = link.timed.take_if(|mark| mark.sent <= sent)
                {
                    link.depth.note_trip(
                        self.window_bytes as usize,
                        ahead as usize,
                        bytes as usize,
                        now - at,
                    );
                }
                link.sent - sent >= self.packet_bytes
            }
            Signal::Receipt { .. } => false,
            // One narrow link excuses nothing else of this node's.
            Signal::Receiving => {
                (link.busy_at, link.narrow_at) = (now, now);
                false
            }
        };
        if is_busy {
            link.busy_at = now;
        }
        is_busy
    }

    /// Notes more of a packet. The last whole one came at `heard`. Returns the word for its sender, once in each `period`.
    pub fn receive_unfinished(
        &self,
        now: Time,
        link: &mut LinkCredit,
        heard: Time,
        period: Duration,
    ) -> Option<Packet> {
        if link.unfinished_at <= heard {
            link.unfinished_at = now;
        }
        (now - link.unfinished_at >= period).then(|| {
            (link.unfinished_at, link.busy_at) = (now, now);
            Signal::Receiving.packet(self.incarnation)
        })
    }

    fn mark(&self, now: Time, to: NodeId, link: &mut LinkCredit, has_more: bool, effects: &mut Vec<Effect>) {
        (link.marked, link.marked_at) = (link.sent, now);
        effects.push(Effect::Send(to, Signal::Mark { sent: link.sent, has_more }.packet(self.incarnation)));
    }
}

impl LinkCredit {
    /// The driver has dropped its queue.
    pub fn link_broken(&mut self) {
        (self.marked, self.received, self.timed) = (self.sent, self.sent, None);
    }

    /// With so many more bytes that have yet to be sent.
    pub fn is_deep(&self, window_bytes: usize, queued: usize) -> bool {
        !self.depth.has_room(window_bytes, (self.sent - self.received) as usize + queued)
    }
}

impl Signal {
    /// It belongs to no view, and so to no generation.
    fn packet(self, sender: Incarnation) -> Packet {
        Packet { sender, generation: Default::default(), body: Body::Flow(self) }
    }
}
