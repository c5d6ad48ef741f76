//! What the two ends of a link say about the link itself.

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct MessagePart {
    pub is_first: bool,
    pub is_last: bool,
    pub bytes: ByteBuf,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ProbeMessage {
    /// On the sender's clock. It comes back in the echo.
    Probe { sent_us: u64 },
    /// `is_busy`: some link of the sender's is carrying large values.
    Echo { sent_us: u64, is_busy: bool },
}
