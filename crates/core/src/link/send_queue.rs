//! The messages that wait for one link, cut into packets of a bounded size.
//!
//! Nearly always they all fit in the next packet. Those behind it stay as they are, and so share their values
//! with the rest of the node. A message that is longer than a packet goes in *parts*, which the receiver
//! joins again.

use crate::types::batch::Batch;
use crate::types::messages::{Message, MessagePart};
use crate::types::wire;
use std::collections::VecDeque;

#[derive(Default)]
pub(super) struct SendQueue {
    /// The next packet. It takes messages until it is full, so it may come to twice that size.
    next: Batch,
    /// A long message, encoded, and how much of it has gone.
    long: Option<(Vec<u8>, usize)>,
    behind: VecDeque<Message>,
}

impl SendQueue {
    pub fn is_empty(&self) -> bool {
        self.next.bytes() == 0 && !self.has_backlog()
    }

    /// Whether anything waits behind the next packet.
    pub fn has_backlog(&self) -> bool {
        self.long.is_some() || !self.behind.is_empty()
    }

    /// How many whole messages wait behind the next packet.
    pub fn backlog(&self) -> usize {
        self.behind.len()
    }

    #[inline]
    pub fn push(&mut self, message: Message, packet_bytes: usize) {
        if self.has_backlog() || self.next.bytes() >= packet_bytes {
            return self.behind.push_back(message);
        }
        if let Err(message) = self.next.push(message, packet_bytes) {
            self.behind.push_back(*message);
        }
    }

    /// The next packet's messages.
    #[inline]
    pub fn take(&mut self) -> Batch {
        self.next.take()
    }

    /// Fills the next packet from the backlog. Returns how many bytes that took to encode.
    pub fn refill(&mut self, packet_bytes: usize) -> usize {
        let mut encoded = 0;
        while self.next.bytes() < packet_bytes {
            if let Some((long, sent)) = &mut self.long {
                let end = long.len().min(*sent + packet_bytes);
                let (is_first, is_last) = (*sent == 0, end == long.len());
                let part = MessagePart { is_first, is_last, bytes: long[*sent..end].to_vec().into() };
                self.next.push(Message::Part(part), usize::MAX).expect("there is no limit");
                *sent = end;
                self.long.take_if(|_| is_last);
            } else if let Some(message) = self.behind.pop_front() {
                let Err(message) = self.next.push(message, packet_bytes) else { continue };
                let mut long = Vec::with_capacity(wire::size(&message));
                wire::append(&mut long, &message);
                encoded += long.len();
                self.long = Some((long, 0));
            } else {
                break;
            }
        }
        encoded + self.next.bytes()
    }
}

impl MessagePart {
    /// Adds this to `begun`, and returns the whole if it ends it. A message whose start was lost is lost
    /// whole.
    pub fn join(self, begun: &mut Option<Vec<u8>>) -> Option<Vec<u8>> {
        if self.is_first {
            *begun = Some(self.bytes.into_vec());
        } else {
            begun.as_mut()?.extend_from_slice(&self.bytes);
        }
        begun.take_if(|_| self.is_last)
    }
}
