//! The messages that a run publishes. They leave it with its writes, and so are taken back as those are.

use crate::error::Result;
use harbor_core::client::{Failure, MAX_OBJECT_BYTES, MAX_WRITE_BYTES};
use harbor_core::feed::message;
use harbor_core::{ObjectId, Value};

#[derive(Default)]
pub(crate) struct Published {
    /// Each as a write, with the bytes of all up to it.
    messages: Vec<((ObjectId, Value), usize)>,
}

/// What a message takes beside its bytes, as a write does.
const MESSAGE_BYTES: usize = 16;

impl Published {
    pub fn add(&mut self, channel: &[u8], body: &[u8]) -> Result<()> {
        let fits = |size| size <= MAX_OBJECT_BYTES && self.bytes() + size <= MAX_WRITE_BYTES;
        let write = fits(channel.len() + body.len()).then(|| message(channel, body));
        let write = write.filter(|(_, note)| fits(note.len())).ok_or(Failure::TooLarge)?;
        let bytes = self.bytes() + write.1.len() + MESSAGE_BYTES;
        self.messages.push((write, bytes));
        Ok(())
    }

    pub fn count(&self) -> usize {
        self.messages.len()
    }

    pub fn bytes(&self) -> usize {
        self.messages.last().map_or(0, |&(_, bytes)| bytes)
    }

    pub fn keep_first(&mut self, count: usize) {
        self.messages.truncate(count);
    }

    pub fn into_writes(self) -> impl Iterator<Item = (ObjectId, Value)> {
        self.messages.into_iter().map(|(write, _)| write)
    }
}
