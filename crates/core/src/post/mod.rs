//! Packets: batching messages per link, pacing the links, and noticing gaps.
//!
//! Invariant: parts see a peer's messages of the current view in order, and are told of a gap before
//! anything that follows it. This holds whatever the driver loses, so long as it does not reorder.

mod batch;

pub(crate) use batch::Batch;

use crate::detours::Detour;
use crate::inspect::Counters;
use crate::settings::Timing;
use crate::table::Map;
use crate::views::Generation;
use crate::{Effect, Incarnation, NodeId, Time, ViewId, custody, directory, ledger, probes, views};
use serde::{Deserialize, Serialize};
use std::cmp::Ordering;
use std::sync::Arc;
use std::time::Duration;

/// What a driver carries from node to node. It is opaque, but can be serialized.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Packet {
    pub(crate) sender: Incarnation,
    /// The sender's, if it is in a view.
    pub(crate) generation: Generation,
    pub(crate) body: Body,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Body {
    Control(views::Message),
    /// The messages are shared, so that the sender can keep them at no cost, in case it must take a detour.
    Data {
        view: ViewId,
        number: u64,
        messages: Arc<Batch>,
    },
    Detour {
        view: ViewId,
        detour: Detour,
    },
}

/// Each lane between two nodes is a connection of its own, so that a backlog of data delays no heartbeat.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Lane {
    Control,
    Data,
}

impl Packet {
    /// Whether a hot object's next step waits for it.
    pub fn is_awaited(&self) -> bool {
        matches!(&self.body, Body::Data { messages, .. } if messages.is_awaited)
    }

    /// Whether all its messages can be read. A node finds that out as it goes, so only a fuzzer needs to ask.
    pub fn is_legible(&self) -> bool {
        let Body::Data { messages, .. } = &self.body else { return true };
        let mut reader = Batch::clone(messages).read();
        reader.by_ref().for_each(drop);
        !reader.is_garbled
    }

    /// Its packed messages, if it has any, for a fuzzer to mangle.
    pub fn packed_mut(&mut self) -> Option<&mut Vec<u8>> {
        let Body::Data { messages, .. } = &mut self.body else { return None };
        Some(Arc::make_mut(messages).packed_mut()).filter(|packed| !packed.is_empty())
    }

    pub fn lane(&self) -> Lane {
        match self.body {
            Body::Control(_) => Lane::Control,
            Body::Data { .. } | Body::Detour { .. } => Lane::Data,
        }
    }
}

macro_rules! messages {
    ($($part:ident($message:ty),)*) => {
        #[derive(Clone, Debug, Serialize, Deserialize)]
        pub(crate) enum Message { $($part($message),)* }
        $(impl From<$message> for Message {
            fn from(message: $message) -> Message { Message::$part(message) }
        })*
    };
}

messages! {
    Directory(directory::Message),
    Hub(custody::ToHub),
    Member(custody::ToMember),
    Ledger(ledger::Message),
    Probe(probes::Message),
    Slices(directory::slices::Message),
}

impl Message {
    /// How often a busy link may carry a packet for this message's sake. What a node pays for is packets in all,
    /// so the fewer links of a kind it has, the more often each may be used.
    pub fn pace(&self, timing: &Timing) -> Duration {
        match self {
            Message::Directory(_) | Message::Slices(_) => {
                (timing.link_pace / 2).min(Duration::from_millis(1))
            }
            Message::Hub(custody::ToHub::Move { .. }) => timing.mesh_pace,
            // A member speaks only when it is awake anyway. Holding its words back would cost another wake-up.
            Message::Hub(_) => Duration::ZERO,
            _ => timing.link_pace,
        }
    }
}

#[derive(Default)]
struct Outgoing {
    messages: Batch,
    count: u64,
    /// That of the most pressing message.
    pace_us: u64,
    used: bool,
    sent: u64,
    last_sent: Time,
}

pub(crate) struct Post {
    me: NodeId,
    incarnation: Incarnation,
    generation: Generation,
    view: ViewId,
    outgoing: Map<NodeId, Outgoing>,
    /// Peers with unsent messages, in the order in which they got their first.
    waiting: Vec<NodeId>,
    /// Peers that have been sent more than probes since [`Post::take_used`].
    used: Vec<NodeId>,
    to_self: Vec<Message>,
    expected: Map<NodeId, (Incarnation, u64)>,
    /// The newest of each peer that has been heard in this view.
    generations: Map<NodeId, Generation>,
}

impl Post {
    pub fn new(me: NodeId, incarnation: Incarnation) -> Post {
        Post {
            me,
            incarnation,
            generation: Generation::default(),
            view: ViewId(0),
            outgoing: Map::default(),
            waiting: Vec::new(),
            used: Vec::new(),
            to_self: Vec::new(),
            expected: Map::default(),
            generations: Map::default(),
        }
    }

    /// Drops all that belongs to the older view.
    pub fn enter(&mut self, view: ViewId, generation: Generation) {
        *self = Post { view, generation, ..Post::new(self.me, self.incarnation) };
    }

    pub fn view(&self) -> ViewId {
        self.view
    }

    pub fn control(&self, message: views::Message) -> Packet {
        self.packet(Body::Control(message))
    }

    pub fn packet(&self, body: Body) -> Packet {
        Packet { sender: self.incarnation, generation: self.generation, body }
    }

    /// Notes a peer's generation, and says whether a later one has been heard. From then on the earlier process
    /// must count for nothing: the later has been told what was done in its name, and relies on that being all.
    pub fn is_replaced(&mut self, from: NodeId, generation: Generation) -> bool {
        let newest = self.generations.entry(from).or_default();
        *newest = generation.max(*newest);
        generation < *newest
    }

    pub fn push(&mut self, to: NodeId, message: Message, pace: Duration) {
        if to == self.me {
            return self.to_self.push(message);
        }
        let link = self.outgoing.entry(to).or_default();
        if link.count == 0 {
            self.waiting.push(to);
            link.pace_us = u64::MAX;
        }
        if !link.used && !matches!(message, Message::Probe(_)) {
            link.used = true;
            self.used.push(to);
        }
        link.messages.push(message);
        link.count += 1;
        link.pace_us = link.pace_us.min(pace.as_micros() as u64);
    }

    /// Whether anything has been sent to that peer in this view.
    pub fn has_link(&self, to: NodeId) -> bool {
        to == self.me || self.outgoing.contains_key(&to)
    }

    pub fn has_used(&self) -> bool {
        !self.used.is_empty()
    }

    pub fn take_used(&mut self) -> Vec<NodeId> {
        for peer in &self.used {
            self.outgoing.get_mut(peer).expect("a used link exists").used = false;
        }
        std::mem::take(&mut self.used)
    }

    /// Swaps what this node has sent itself for an empty list, and returns whether there was anything.
    pub fn take_to_self(&mut self, messages: &mut Vec<Message>) -> bool {
        std::mem::swap(&mut self.to_self, messages);
        !messages.is_empty()
    }

    /// The number of the packet that the peer owes next.
    pub fn expected_from(&self, from: NodeId) -> u64 {
        self.expected.get(&from).map_or(0, |&(_, number)| number)
    }

    /// Where a packet stands to the one that its sender owes next. `None` if no other has come from that process.
    pub fn compare(&self, from: NodeId, sender: Incarnation, number: u64) -> Option<Ordering> {
        self.expected.get(&from).filter(|(of, _)| *of == sender).map(|(_, expected)| number.cmp(expected))
    }

    /// Notes a packet of the current view, and says whether it directly follows the last from that peer.
    pub fn follows(&mut self, from: NodeId, sender: Incarnation, number: u64) -> bool {
        let expected = self.expected.insert(from, (sender, number.wrapping_add(1)));
        expected.unwrap_or((sender, 0)) == (sender, number)
    }

    /// Sends what is due, and returns when the rest will be.
    pub fn flush(&mut self, now: Time, counters: &mut Counters, effects: &mut Vec<Effect>) -> Time {
        let mut wake = Time::NEVER;
        self.waiting.retain(|&to| {
            let link = self.outgoing.get_mut(&to).expect("a waiting peer has a link");
            let due = link.due();
            if now < due {
                wake = wake.min(due);
                return true;
            }
            counters.packets_sent += 1;
            counters.messages_sent += std::mem::take(&mut link.count);
            let body =
                Body::Data { view: self.view, number: link.sent, messages: link.messages.take().into() };
            effects.push(Effect::Send(
                to,
                Packet { sender: self.incarnation, generation: self.generation, body },
            ));
            (link.sent, link.last_sent) = (link.sent + 1, now);
            false
        });
        wake
    }
}

impl Outgoing {
    /// A link that has been quiet sends at once. Busy ones share a grid of times, so one wake-up serves all.
    fn due(&self) -> Time {
        match self.pace_us {
            0 => Time(0),
            pace => Time(((self.last_sent.0 + pace / 2) / pace + 1) * pace),
        }
    }
}
