//! Building a large collection anew from parts that may be missing, or of different ages.
//!
//! Such parts cannot be left as they are: counts would be wrong, and a split could give out a name that is taken.

use super::garbage;
use super::map::RawMap;
use super::memory::MemoryParts;
use super::node::Node;
use super::parts::{PartId, Parts, TALLIES, TOP};
use super::path::End;
use super::queue::RawQueue;
use super::root::{Holding, Root};
use super::sorted::{BY_NAME, BY_SCORE, by_name};
use crate::encoding::bytes::Bytes;
use crate::encoding::envelope::Kind;
use crate::error::Result;
use std::collections::BTreeMap;

/// What is left of all large collections.
pub(crate) struct OldParts(BTreeMap<PartId, Node>);

pub(crate) struct Mended {
    /// `None` if nothing is left of it.
    pub root: Option<Bytes>,
    /// Whether its tree led to a part that was not there, did not lead to one that was, or had miscounted its items.
    pub was_damaged: bool,
}

impl OldParts {
    /// Leaves out those that the garbage list leads to.
    pub fn new(parts: impl Iterator<Item = (PartId, Bytes)>) -> OldParts {
        let mut old =
            OldParts(parts.filter_map(|(id, bytes)| Some((id, Node::parse(bytes).ok()?))).collect());
        old.take_leaves(vec![garbage::LIST]);
        old
    }

    /// Writes the collection `id` to `new`. A map gets the entries of every leaf. A queue gets only those that its tree
    /// leads to, for nothing else says where they belong.
    pub fn mend(&mut self, new: &mut dyn Parts, key: &[u8], kind: Kind, id: u64) -> Result<Mended> {
        let (root, counted) = (Root::open(key, kind, None, None)?, self.stored_len(key, kind, id).ok());
        let tops = if kind == Kind::List { &[End::Back as u64, TOP, End::Front as u64][..] } else { &[TOP] };
        let (leaves, lacks_parts) = self.take_leaves(tops.iter().map(|&top| PartId::new(id, top)).collect());
        let strays = self.0.range(PartId::new(id, TALLIES + 1)..=PartId::new(id, u64::MAX));
        let strays = Vec::from_iter(strays.map(|(_, node)| node).filter(|node| node.is_leaf()));
        let was_damaged =
            lacks_parts || !strays.is_empty() || counted != Some(leaves.iter().map(Node::len).sum());
        if kind == Kind::List {
            let mut queue = RawQueue::new(root);
            for leaf in leaves.iter().filter(|leaf| leaf.len() > 0) {
                queue.push(new, End::Back, &Vec::from_iter(leaf.iter().map(|(_, item)| item)))?;
            }
            return Ok(Mended { root: queue.root().bytes(), was_damaged });
        }
        // A stray leaf most likely comes of a split that the tree has missed, and so is the newer.
        let entries = BTreeMap::from_iter(leaves.iter().chain(strays).flat_map(Node::iter));
        let mut map = RawMap::new(root);
        if kind == Kind::SortedSet {
            let members = members(&entries, lacks_parts).into_iter();
            map.set_scores(new, &members.map(|(name, score)| (name, Some(score))).collect())?;
        } else {
            entries.into_iter().try_for_each(|(key, value)| map.insert(new, key, value).map(drop))?;
        }
        Ok(Mended { root: map.root().bytes(), was_damaged })
    }

    /// How many entries the collection `id` says that it has.
    fn stored_len(&self, key: &[u8], kind: Kind, id: u64) -> Result<usize> {
        let (mut root, mut counts) = (Root::open(key, kind, None, None)?, MemoryParts::default());
        root.set(Holding::Large(id));
        let parts = self.0.range(PartId::new(id, TOP)..=PartId::new(id, TALLIES));
        counts.parts.extend(parts.map(|(&part, node)| (part, node.bytes.clone())));
        if kind == Kind::List {
            RawQueue::new(root).len(&mut counts)
        } else {
            RawMap::new(root).len(&mut counts)
        }
    }

    /// Removes all below these parts, the last of them first. Returns the leaves in order, and whether any part was missing.
    fn take_leaves(&mut self, mut due: Vec<PartId>) -> (Vec<Node>, bool) {
        let (mut leaves, mut lacks_parts) = (Vec::new(), false);
        while let Some(id) = due.pop() {
            match self.0.remove(&id) {
                Some(list) if id.lists_garbage() => due.extend(garbage::decode(&list)),
                Some(leaf) if leaf.is_leaf() => leaves.push(leaf),
                Some(inner) => {
                    let children =
                        inner.children().map(|(_, child)| PartId::new(id.collection(), child.number));
                    due.extend(Vec::from_iter(children).into_iter().rev());
                }
                None => lacks_parts = true,
            }
        }
        (leaves, lacks_parts)
    }
}

/// A sorted set has each twice. A name without its entry by score is stale, unless that may have been lost.
fn members<'a>(entries: &BTreeMap<&'a [u8], &'a [u8]>, lacks_parts: bool) -> BTreeMap<&'a [u8], u64> {
    let by_score = entries.keys().filter_map(|key| key.strip_prefix(BY_SCORE)?.split_first_chunk());
    let mut members = BTreeMap::from_iter(by_score.map(|(score, name)| (name, u64::from_be_bytes(*score))));
    let prefix = by_name(b"").len();
    for (key, score) in entries.iter().filter(|(key, _)| key.starts_with(BY_NAME)) {
        if let Some((name, score)) = key.get(prefix..).zip(score.first_chunk())
            && (lacks_parts || members.contains_key(name))
        {
            members.insert(name, u64::from_be_bytes(*score));
        }
    }
    members
}
