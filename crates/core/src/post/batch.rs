//! The messages of one packet.
//!
//! A message is packed into bytes as it is sent, and unpacked as it is read, so that it is in the cache both times.
//! Whole messages that wait for their link would be five times the size, and cold. The ledger's are few and large, so
//! they stay whole, and are not copied once more.

use super::Message;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use smallvec::SmallVec;
use std::fmt;

/// A link's next packet is likely to be as long as its last, but a burst should not hold on to memory.
const RESERVED_BYTES: usize = 32 << 10;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Batch {
    packed: ByteBuf,
    /// Each with the length that `packed` had when it was sent.
    whole: SmallVec<[(usize, crate::ledger::Message); 1]>,
    /// Whether a hot object's next step waits for it: it has a relay, or orders one.
    #[serde(skip)]
    pub is_awaited: bool,
}

pub(crate) struct Reader {
    packed: ByteBuf,
    read: usize,
    whole: std::iter::Peekable<smallvec::IntoIter<[(usize, crate::ledger::Message); 1]>>,
    /// It stopped at bytes that are no message.
    pub is_garbled: bool,
}

impl Batch {
    pub fn push(&mut self, message: Message) {
        use crate::custody::ToMember::{Pass, Supply};
        self.is_awaited |= matches!(message, Message::Member(Pass { .. } | Supply { .. }));
        match message {
            Message::Ledger(message) => self.whole.push((self.packed.len(), message)),
            _ => crate::wire::append(&mut self.packed, &message),
        }
    }

    /// Leaves an empty one in its place.
    pub fn take(&mut self) -> Batch {
        let packed = ByteBuf::with_capacity((self.packed.len() * 3 / 2).min(RESERVED_BYTES));
        std::mem::replace(self, Batch { packed, ..Batch::default() })
    }

    pub fn packed_mut(&mut self) -> &mut Vec<u8> {
        &mut self.packed
    }

    pub fn read(self) -> Reader {
        Reader { packed: self.packed, read: 0, whole: self.whole.into_iter().peekable(), is_garbled: false }
    }
}

impl Iterator for Reader {
    type Item = Message;

    fn next(&mut self) -> Option<Message> {
        let rest = &self.packed[self.read..];
        if let Some((_, message)) = self.whole.next_if(|&(after, _)| after <= self.read || rest.is_empty()) {
            return Some(Message::Ledger(message));
        }
        if rest.is_empty() {
            return None;
        }
        let Ok((message, rest)) = postcard::take_from_bytes(rest) else {
            self.is_garbled = true;
            return None;
        };
        self.read = self.packed.len() - rest.len();
        Some(message)
    }
}

impl fmt::Debug for Batch {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_list().entries(self.clone().read()).finish()
    }
}
