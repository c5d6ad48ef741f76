//! What members say to each other, and to their hubs, to repair a log.

use crate::types::ids::Epoch;
use crate::types::recovery_point::{Span, ViewTag};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

/// What a member lacks before it has caught up.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Lack {
    /// It lacks nothing from this epoch on.
    pub end: Epoch,
    /// How many epochs it would repair. Zero if only a checkpoint can help it.
    pub epochs: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Repairing {
    Ask(Wanted),
    /// The donor's own batches of the first of those epochs, as far as it has them all.
    Answer(Wanted, Vec<ByteBuf>),
    /// The batch that the donor gave of this epoch is wrong.
    Refute(ViewTag, Epoch),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Wanted {
    pub tag: ViewTag,
    /// In order.
    pub gaps: Vec<Span>,
    /// The answer ends with the batch that reaches this.
    pub bytes: u64,
}

impl Wanted {
    pub fn epochs(&self) -> impl Iterator<Item = Epoch> {
        self.gaps.iter().flat_map(|gap| gap.first.0..=gap.last.0).map(Epoch)
    }
}
