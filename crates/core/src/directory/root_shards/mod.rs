//! A root whose work is split among several nodes. It is off unless `root_shards` is set: `journal/slices.md`
//! says when it pays.
//!
//! The root's arrows go to *root shards*, each with a range of objects. The root keeps its gate, and decides
//! the order, but mostly of *batches* that it does not open:
//!
//! ```text
//! site --batch--> root --one part each--> root shards --numbered orders--> sites, which merge them by number
//! ```
//!
//! | part | at | does |
//! |---|---|---|
//! | [`decision_batch`] | site, root | packs decisions into one part for each root shard |
//! | [`bypass`] | site | puts into batches the requests that the root's scheduler would not count |
//! | [`Dispatcher`] | root | hands the parts on, all in one order |
//! | [`root_shard`] | root shard | turns arrows |
//! | [`merger`] | site | puts the root shards' orders back into the root's order |
//!
//! Invariant: every root shard gets a part of every batch, so all count the same *places*. A site carries out
//! an order only when every root shard has gone past its place. So it sees just what an unsplit root would
//! have sent it.

mod bypass;
mod decision_batch;
mod merger;
mod root_shard;

pub(super) use bypass::Bypass;
pub(super) use merger::Merger;
pub(crate) use root_shard::RootShard;

use crate::context::Context;
use crate::types::NodeId;
use crate::types::messages::{DecisionBatch, RootShardMessage};
use crate::types::view::View;

pub(super) struct Dispatcher {
    root_shards: Vec<NodeId>,
    /// The root's own decisions since the last flush.
    pub own: DecisionBatch,
}

impl Dispatcher {
    pub fn new(view: &View) -> Dispatcher {
        Dispatcher { root_shards: view.root_shards.clone(), own: DecisionBatch::new(view.root_shards.len()) }
    }

    pub fn flush(&mut self, cx: &mut Context) {
        if let Some(batch) = self.own.take() {
            self.forward(cx, batch);
        }
    }

    pub fn forward(&self, cx: &mut Context, DecisionBatch { places, parts }: DecisionBatch) {
        if parts.len() != self.root_shards.len() {
            return cx.protocol_violation("a batch does not fit the root shards");
        }
        self.root_shards
            .iter()
            .zip(parts)
            .for_each(|(&root_shard, part)| cx.send(root_shard, RootShardMessage::RootShard(places, part)));
    }
}
