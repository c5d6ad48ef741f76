//! The messages of one packet, encoded one after another.
//!
//! A message is encoded as it is sent, and decoded as it is handled, so that it is in the cache both times. In between
//! only the kernel need copy it: a batch is a range of the buffer in which its link wrote it, or into which it was read.

use super::messages::Message;
use super::wire;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::fmt;
use std::ops::{Deref, Range};
use std::sync::Arc;

/// A packet's messages. Whoever made the buffer may use it again once all its batches have been dropped.
#[derive(Clone, Default)]
pub struct Batch {
    buffer: Option<Arc<Vec<u8>>>,
    range: Range<usize>,
    /// Whether a hot object's next step waits for it: it has a handoff, or orders one. Only the sender knows.
    pub(crate) is_awaited: bool,
    /// Whether a busy hub may leave it unread until its next look, even while it listens. Only the sender knows.
    pub can_wait: bool,
}

pub(crate) struct Reader<'a> {
    rest: &'a [u8],
    /// It stopped at bytes that are no message.
    pub is_garbled: bool,
}

impl Batch {
    pub fn new(buffer: Arc<Vec<u8>>, range: Range<usize>) -> Batch {
        Batch { buffer: Some(buffer), range, is_awaited: false, can_wait: false }
    }

    pub(crate) fn read(&self) -> Reader<'_> {
        Reader { rest: self, is_garbled: false }
    }
}

impl From<&[u8]> for Batch {
    #[inline]
    fn from(bytes: &[u8]) -> Batch {
        if bytes.is_empty() { Batch::default() } else { Batch::new(Arc::new(bytes.into()), 0..bytes.len()) }
    }
}

impl Deref for Batch {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        self.buffer.as_ref().map_or(&[], |buffer| &buffer[self.range.clone()])
    }
}

impl Iterator for Reader<'_> {
    type Item = Message;

    fn next(&mut self) -> Option<Message> {
        if self.rest.is_empty() {
            return None;
        }
        let message = wire::take(&mut self.rest).ok();
        if message.is_none() {
            (self.rest, self.is_garbled) = (&[], true);
        }
        message
    }
}

impl Serialize for Batch {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self)
    }
}

impl<'de> Deserialize<'de> for Batch {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Batch, D::Error> {
        <&[u8]>::deserialize(deserializer).map(Batch::from)
    }
}

impl fmt::Debug for Batch {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_list().entries(self.read()).finish()
    }
}
