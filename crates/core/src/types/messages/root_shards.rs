//! What passes between the sites, the root and its shards, if it has any.

use super::directory::Down;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct DecisionBatch {
    /// How many decisions it holds.
    pub places: u32,
    /// One for each root shard.
    pub parts: Vec<BatchPart>,
}

/// Steps, each with the place in the batch of the decision that it belongs to.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct BatchPart(pub ByteBuf);

/// Numbers the root's decisions within a view.
pub(crate) type Sequence = u64;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum RootShardMessage {
    Vertex(ToVertex),
    /// One root shard's part of a batch of this many decisions.
    RootShard(u32, BatchPart),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ToVertex {
    /// From a site to the root.
    Batch(DecisionBatch),
    /// From a root shard to a site.
    Order(Sequence, Down),
    /// The root shard has sent all its orders before this place.
    Before(Sequence),
}
