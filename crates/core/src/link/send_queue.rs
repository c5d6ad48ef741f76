//! The messages that wait for one link, cut into packets of a bounded size.
//!
//! Nearly always they all fit in the next packet. Those behind it stay as they are, and so share their values
//! with the rest of the node. A message that is longer than a packet goes in *parts*, which the receiver
//! joins again.

use crate::types::batch::Batch;
use crate::types::messages::{Message, MessagePart};
use crate::types::prefetch::Burst;
use crate::types::wire;
use std::collections::VecDeque;
use std::sync::Arc;

/// A link keeps a buffer of this size whatever it has sent, and a larger one only while its packets fill a quarter of it.
const RESTING_BYTES: usize = 32 << 10;
/// And none beyond this, so that a burst does not hold on to memory.
const MOST_KEPT_BYTES: usize = 512 << 10;
/// An epoch's long packet is followed by a few short ones, and then by the next.
const MOST_SHORT_PACKETS: u8 = 8;

#[derive(Default)]
pub(super) struct SendQueue {
    /// The next packet. It takes messages until it is full, so it may come to twice that size.
    next: Vec<u8>,
    is_awaited: bool,
    /// The last packet's buffer. The next is written there too, unless somebody still has that packet.
    last: Option<Arc<Vec<u8>>>,
    /// How many packets in a row have had no need of so large a one.
    short_packets: u8,
    /// A long message, encoded, and how much of it has gone.
    long: Option<(Vec<u8>, usize)>,
    /// Each with its encoded size.
    behind: VecDeque<(Message, usize)>,
    behind_bytes: usize,
}

impl SendQueue {
    pub fn is_empty(&self) -> bool {
        self.next.is_empty() && !self.has_backlog()
    }

    /// Whether anything waits behind the next packet.
    pub fn has_backlog(&self) -> bool {
        self.long.is_some() || !self.behind.is_empty()
    }

    /// How many whole messages wait behind the next packet.
    pub fn backlog(&self) -> usize {
        self.behind.len()
    }

    pub fn backlog_bytes(&self) -> usize {
        self.behind_bytes
    }

    pub fn note_usual(&self, lines: &mut crate::UsualLines) {
        if let Some(last) = self.last.as_deref() {
            lines.add(last);
            lines.add_buffer(last, 768);
        }
    }

    pub fn bytes(&self) -> usize {
        self.next.len() + self.long.as_ref().map_or(0, |(long, sent)| long.len() - sent) + self.behind_bytes
    }

    /// Where a message of so many bytes will be written.
    pub fn prefetch_room(&self, bytes: usize, burst: &mut Burst) {
        let last = self.last.as_deref().filter(|_| self.next.capacity() == 0);
        burst.add(last.unwrap_or(&self.next).as_ptr().wrapping_add(self.next.len()), bytes);
    }

    #[inline]
    pub fn push(&mut self, message: Message, packet_bytes: usize) {
        if self.has_backlog() || self.next.len() >= packet_bytes || !self.encode(&message, packet_bytes) {
            self.push_behind(message);
        }
    }

    #[cold]
    fn push_behind(&mut self, message: Message) {
        let bytes = wire::size(&message);
        self.behind.push_back((message, bytes));
        self.behind_bytes += bytes;
    }

    /// Returns whether it has been added, which it is unless it is longer than `most` bytes.
    fn encode(&mut self, message: &Message, most: usize) -> bool {
        if self.next.capacity() == 0
            && let Some(last) = &mut self.last
        {
            let likely_bytes = (last.len() * 3 / 2).min(RESTING_BYTES);
            self.next = Arc::get_mut(last).map_or_else(|| Vec::with_capacity(likely_bytes), std::mem::take);
            self.next.clear();
        }
        let fits = wire::append_within(&mut self.next, message, most).is_ok();
        self.is_awaited |= fits && message.is_awaited();
        fits
    }

    /// The next packet's messages.
    #[inline]
    pub fn take(&mut self) -> Batch {
        let (bytes, mut buffer) = (std::mem::take(&mut self.next), self.last.take().unwrap_or_default());
        let (length, room) = (bytes.len(), bytes.capacity());
        match Arc::get_mut(&mut buffer) {
            Some(unshared) => *unshared = bytes,
            None => buffer = Arc::new(bytes),
        }
        self.short_packets =
            if room <= (length * 4).max(RESTING_BYTES) { 0 } else { self.short_packets.saturating_add(1) };
        let is_kept = room <= MOST_KEPT_BYTES && self.short_packets <= MOST_SHORT_PACKETS;
        self.last = is_kept.then(|| buffer.clone());
        let mut batch = Batch::new(buffer, 0..length);
        batch.is_awaited = std::mem::take(&mut self.is_awaited);
        batch
    }

    /// Fills the next packet from the backlog. Returns how many bytes that took to encode.
    #[cold]
    pub fn refill(&mut self, packet_bytes: usize) -> usize {
        let mut encoded = 0;
        while self.next.len() < packet_bytes {
            if let Some((long, sent)) = &mut self.long {
                let end = long.len().min(*sent + packet_bytes);
                let (is_first, is_last) = (*sent == 0, end == long.len());
                let part = MessagePart { is_first, is_last, bytes: long[*sent..end].to_vec().into() };
                *sent = end;
                self.encode(&Message::Part(part), usize::MAX);
                self.long.take_if(|_| is_last);
            } else if let Some((message, bytes)) = self.behind.pop_front() {
                self.behind_bytes -= bytes;
                if self.encode(&message, packet_bytes) {
                    continue;
                }
                let mut long = Vec::with_capacity(bytes);
                wire::append(&mut long, &message);
                encoded += long.len();
                self.long = Some((long, 0));
            } else {
                break;
            }
        }
        encoded + self.next.len()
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

#[cfg(test)]
mod tests {
    use super::*;

    fn packet(queue: &mut SendQueue, bytes: &[u8]) -> Batch {
        queue.push(
            MessagePart { is_first: true, is_last: true, bytes: bytes.to_vec().into() }.into(),
            usize::MAX,
        );
        queue.take()
    }

    #[test]
    fn a_buffer_is_used_again_only_once_its_packet_is_gone() {
        let mut queue = SendQueue::default();
        let (first, second) = (packet(&mut queue, b"first"), packet(&mut queue, b"second"));
        assert!(first.ends_with(b"first") && second.ends_with(b"second"));
        let place = second.as_ptr();
        drop(second);
        let third = packet(&mut queue, b"first");
        assert_eq!((third.as_ptr(), &third[..]), (place, &first[..]));
    }

    #[test]
    fn a_large_buffer_is_kept_only_while_it_is_needed() {
        let mut queue = SendQueue::default();
        let epoch = [&[(2 * RESTING_BYTES, true)][..], &[(1, true); MOST_SHORT_PACKETS as usize]].concat();
        for (length, is_kept) in [&[(2 * MOST_KEPT_BYTES, false)][..], &epoch, &epoch, &[(1, false)]].concat()
        {
            packet(&mut queue, &vec![0; length]);
            assert_eq!(queue.last.is_some(), is_kept);
        }
    }
}
