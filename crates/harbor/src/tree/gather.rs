//! Bringing the leaves of several keys to hand, before any of them is read.
//!
//! A run is lost if something that it has read changes during a later trip. One that read each leaf as it came would
//! lose to the writers of the first while it mended a stale hint for the second. So this only peeks.

use super::btree::Tree;
use super::node::Node;
use super::parts::{PartId, Parts, TOP};
use super::path::{Path, Target};
use crate::error::Result;
use harbor_core::client::Mode;
use std::collections::BTreeMap;

/// A tree is seldom higher than this. If the leaves are still not at hand, they are found as they are used.
const MOST_TRIPS: usize = 6;

/// A run cannot guess at many more parts than this, since each might be as large as an object can be.
pub(super) const MOST_GUESSED: usize = 60;

impl Tree {
    /// The leaf that the hints suggest for `key`, or the first node on the way of which they know nothing.
    pub fn hinted(&self, key: &[u8]) -> PartId {
        let mut path = Path::default();
        while let Some(node) = self.root.hints.as_ref().and_then(|hints| hints.node(self.part(path.leaf))) {
            if path.descend(node, Target::Key(key)).is_err() {
                break;
            }
        }
        self.part(path.leaf)
    }

    /// All nodes on the way to these sorted keys, as far as the hints know.
    pub fn hinted_paths(&self, mut keys: &[&[u8]], inner: Mode) -> Vec<(PartId, Mode)> {
        let (id, mut wanted) = (self.part(TOP).collection(), BTreeMap::new());
        while let Some(path) = keys.first().and_then(|key| self.guess(Target::Key(key))) {
            wanted.extend(path.wanted(id, inner, Mode::Write));
            let high = path.fences().1;
            keys = &keys[keys.partition_point(|&key| high.is_empty() || key < high).max(1)..];
        }
        wanted.into_iter().collect()
    }

    /// Fetches the leaves of these keys for writing, and mends the hints that lead to them.
    ///
    /// They must be at most [`MOST_GUESSED`]. Each trip also brings the part `beside`.
    pub fn gather(&self, parts: &mut dyn Parts, keys: &[&[u8]], beside: Option<PartId>) -> Result<()> {
        let mut is_stale = vec![false; keys.len()];
        for _ in 0..MOST_TRIPS {
            let mut wanted = Vec::new();
            for (key, is_stale) in std::iter::zip(keys, &mut is_stale) {
                let id = self.hinted(key);
                *is_stale |= parts.has_part_at_hand(id)
                    && !at_hand(parts, id)?.is_some_and(|leaf| leaf.is_leaf() && leaf.covers(key));
                if *is_stale { self.trace(parts, key, &mut wanted)? } else { wanted.push((id, Mode::Write)) }
            }
            if wanted.iter().all(|&(id, _)| parts.has_part_at_hand(id)) {
                break;
            }
            wanted.extend(beside.map(|id| (id, Mode::Write)));
            wanted.sort_unstable_by_key(|&(id, mode)| (id, mode == Mode::Read));
            wanted.dedup_by_key(|&mut (id, _)| id);
            parts.guess_parts(&wanted)?;
        }
        Ok(())
    }

    /// Adds the whole way to `key`: by the nodes that are at hand, which it learns, and otherwise by the hints.
    fn trace(&self, parts: &mut dyn Parts, key: &[u8], wanted: &mut Vec<(PartId, Mode)>) -> Result<()> {
        let (mut path, mut is_true) = (Path::default(), true);
        loop {
            let id = self.part(path.leaf);
            if path.steps.last().is_some_and(|step| step.node.header.height == 1) {
                // By a path that is in doubt, it would only queue for the wrong leaf again.
                wanted.extend(is_true.then_some((id, Mode::Write)));
                return Ok(());
            }
            let hints = self.root.hints.as_ref();
            let node =
                at_hand(parts, id)?.inspect(|node| hints.iter().for_each(|hints| hints.learn(id, node)));
            is_true &= node.is_some();
            let node = node.or_else(|| hints?.node(id));
            wanted
                .push((id, if node.as_ref().is_some_and(Node::is_leaf) { Mode::Write } else { Mode::Read }));
            if node
                .filter(|node| !node.is_leaf())
                .is_none_or(|node| path.descend(node, Target::Key(key)).is_err())
            {
                return Ok(());
            }
        }
    }
}

/// It makes no trip, and does not count as read.
fn at_hand(parts: &mut dyn Parts, id: PartId) -> Result<Option<Node>> {
    let bytes = if parts.has_part_at_hand(id) { parts.peek_part(id, Mode::Read)? } else { None };
    bytes.map(Node::parse).transpose()
}
