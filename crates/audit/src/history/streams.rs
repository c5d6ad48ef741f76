//! What the clients of a stream did and saw. Each stream has one group, and loses no entry to trimming.

use serde::{Deserialize, Serialize};

use super::Call;

/// A time and a sequence number.
pub type EntryId = (u64, u64);
/// A producer, and the number of its job.
pub type Job = (usize, u32);
pub type StreamEntry = (EntryId, Job);

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct StreamCall {
    pub call: Call,
    pub stream: usize,
    pub op: StreamOp,
}

/// A call that is in doubt has seen nothing.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum StreamOp {
    Add(Job, Option<EntryId>),
    /// A reader that keeps its own place has got these, and would have taken `limit`.
    Follow {
        after: EntryId,
        limit: usize,
        entries: Vec<StreamEntry>,
    },
    /// The group has delivered these for the first time.
    Deliver(Vec<StreamEntry>),
    Claim(Vec<StreamEntry>),
    /// With whether it was pending.
    Acknowledge(EntryId, bool),
    /// After all other calls.
    Census {
        entries: Vec<StreamEntry>,
        last_delivered: EntryId,
        pending: Vec<EntryId>,
    },
}
