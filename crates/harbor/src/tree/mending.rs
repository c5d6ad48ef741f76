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

/// What is left of one.
pub(crate) struct Remains {
    kind: Kind,
    /// Those that its tree leads to, in order.
    leaves: Vec<Node>,
    strays: Vec<Node>,
    lacks_parts: bool,
    /// Whether its tree led to a part that was not there, did not lead to one that was, or had miscounted its items.
    pub is_damaged: bool,
}

impl Remains {
    /// Writes the collection to `new`, and returns its root, unless nothing is left of it. A map gets the entries of every
    /// leaf. A queue gets only those that its tree leads to, for nothing else says where they belong.
    pub fn rebuild(&self, new: &mut dyn Parts, key: &[u8]) -> Result<Option<Bytes>> {
        // It may have been moved to a key beside which its largest entry has no room.
        let filled = self.fill(new, Root::open(b"", self.kind, None, None)?)?;
        let root = Root::open(key, self.kind, filled.bytes(), None)?;
        let all = match &root.content {
            Holding::Small(all) if all.len() > 0 && !root.has_room_for(all) => all.clone(),
            _ => return Ok(root.bytes()),
        };
        if self.kind == Kind::List {
            let mut queue = RawQueue::new(root);
            queue.make_large(new, &all).map(|()| queue.root().bytes())
        } else {
            let mut map = RawMap::new(root);
            map.make_large(new, all).map(|()| map.root().bytes())
        }
    }

    fn fill(&self, new: &mut dyn Parts, root: Root) -> Result<Root> {
        if self.kind == Kind::List {
            let mut queue = RawQueue::new(root);
            for leaf in self.leaves.iter().filter(|leaf| leaf.len() > 0) {
                queue.push(new, End::Back, &Vec::from_iter(leaf.iter().map(|(_, item)| item)))?;
            }
            return Ok(queue.root().clone());
        }
        // A stray leaf most likely comes of a split that the tree has missed, and so is the newer.
        let entries = BTreeMap::from_iter(self.leaves.iter().chain(&self.strays).flat_map(Node::iter));
        let mut map = RawMap::new(root);
        if self.kind == Kind::SortedSet {
            let members = members(&entries, self.lacks_parts).into_iter();
            map.set_scores(new, &members.map(|(name, score)| (name, Some(score))).collect())?;
        } else {
            entries.into_iter().try_for_each(|(key, value)| map.insert(new, key, value).map(drop))?;
        }
        Ok(map.root().clone())
    }
}

impl OldParts {
    /// Leaves out those that the garbage list leads to.
    pub fn new(parts: impl Iterator<Item = (PartId, Bytes)>) -> OldParts {
        let mut old =
            OldParts(parts.filter_map(|(id, bytes)| Some((id, Node::parse(bytes).ok()?))).collect());
        old.take_leaves(vec![garbage::LIST]);
        old
    }

    /// Takes out the collection `id`.
    pub fn take(&mut self, kind: Kind, id: u64) -> Remains {
        let counted = self.stored_len(kind, id).ok();
        let tops = if kind == Kind::List { &[End::Back as u64, TOP, End::Front as u64][..] } else { &[TOP] };
        let (leaves, lacks_parts) = self.take_leaves(tops.iter().map(|&top| PartId::new(id, top)).collect());
        let strays = self.0.range(PartId::new(id, TALLIES + 1)..=PartId::new(id, u64::MAX));
        let strays = Vec::from_iter(strays.map(|(_, node)| node.clone()).filter(Node::is_leaf));
        let is_damaged =
            lacks_parts || !strays.is_empty() || counted != Some(leaves.iter().map(Node::len).sum());
        Remains { kind, leaves, strays, lacks_parts, is_damaged }
    }

    /// How many entries the collection `id` says that it has.
    fn stored_len(&self, kind: Kind, id: u64) -> Result<usize> {
        let (mut root, mut counts) = (Root::open(b"", kind, None, None)?, MemoryParts::default());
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

#[cfg(test)]
impl MemoryParts {
    /// A map that is one leaf of one entry, however large. Returns its root.
    pub(crate) fn forge_map(&mut self, value: &[u8]) -> Bytes {
        let mut map = RawMap::new(Root::open(&vec![0; 1 << 20], Kind::Map, None, None).unwrap());
        map.make_large(self, Node::empty(0).splice(0..0, [(&b"ship"[..], value)])).unwrap();
        map.root().bytes().unwrap()
    }
}
