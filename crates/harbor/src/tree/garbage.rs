//! The list of subtrees that no collection has any more.
//!
//! A transaction that drops more parts than it could touch adds their tops to this list. It is an object like any
//! other, so that is atomic and durable. Later transactions delete a few parts each, and list their children instead.
//!
//! Each entry is a collection's id, with the numbers of some of its parts. A long list moves into parts of the
//! collection 0, and lists those.

use super::node::Node;
use super::parts::{PartId, Parts, TOP};
use super::root::{id_of, with_id};
use crate::encoding::bytes::Bytes;
use crate::encoding::envelope::Kind;
use crate::encoding::keys::{Key, unless_spoiled};
use crate::error::Result;
use harbor_core::client::Mode;
use std::collections::{BTreeMap, BTreeSet};

pub(crate) const LIST: PartId = PartId::new(0, TOP);
/// The entries in one part of a long list. The list itself may have twice as many.
const PAGE: usize = 1024;
/// A transaction can read so many, even if each is as large as an object can be.
pub(crate) const FEW_AT_ONCE: usize = 48;
/// Whoever drops a collection waits for such a step, and so cannot make garbage faster than it goes.
pub(crate) const MOST_AT_ONCE: usize = 4096;

/// Adds all of a collection.
pub(crate) fn add_collection(parts: &mut dyn Parts, id: u64) -> Result<()> {
    add(parts, id, &[TOP])
}

pub(super) fn add(parts: &mut dyn Parts, id: u64, numbers: &[u64]) -> Result<()> {
    let mut doomed = load(parts)?;
    doomed.extend(numbers.iter().map(|&number| PartId::new(id, number)));
    store(parts, doomed)
}

/// A hidden entry or a root, as it is restored from a backup: with `salt` added to each collection's id. For the cluster
/// may have the same collection still, or on its garbage list. The backup's own list is left for [`add_restored`].
pub(crate) fn salted(key: Key, kind: Kind, value: &[u8], salt: u64) -> Option<(Option<PartId>, Bytes)> {
    let renamed = |id: PartId| match id.collection() {
        0 => PartId::new(0, id.number() ^ salt),
        collection => PartId::new(collection ^ salt, id.number()),
    };
    let Some(id) = PartId::of(key) else {
        return id_of(kind, value).map(|id| (None, with_id(value, id ^ salt)));
    };
    let list = (id.collection() == 0).then(|| Node::parse(value.into()).ok()).flatten();
    let value = list.map_or_else(|| value.into(), |list| encode(&Vec::from_iter(decode(&list).map(renamed))));
    Some((Some(renamed(id)), value))
}

/// Adds the garbage that came with a backup, if there was any.
pub(crate) fn add_restored(parts: &mut dyn Parts, salt: u64) -> Result<()> {
    match parts.part(PartId::new(0, salt), Mode::Read)? {
        Some(_) => add(parts, 0, &[salt]),
        None => Ok(()),
    }
}

/// Adds what the pages of another list name of these collections.
pub(crate) fn add_listed(
    parts: &mut dyn Parts,
    pages: &[Vec<u8>],
    collections: &BTreeSet<u64>,
) -> Result<()> {
    let mut doomed = load(parts)?;
    for page in pages.iter().filter_map(|page| Node::parse(page[..].into()).ok()) {
        doomed.extend(decode(&page).filter(|id| collections.contains(&id.collection())));
    }
    store(parts, doomed)
}

/// Is shown all keys of one state, and finds the parts that neither a root nor the list leads to.
#[derive(Default)]
pub(crate) struct Census {
    rooted: BTreeSet<u64>,
    parts: Vec<PartId>,
    /// The list and its pages, each with all that it names.
    pages: BTreeMap<PartId, Vec<PartId>>,
}

impl Census {
    pub fn count(&mut self, key: Key, kind: Kind, value: &[u8]) {
        match PartId::of(key) {
            None => self.rooted.extend(id_of(kind, value)),
            Some(page) if page.collection() == 0 => {
                let list = Node::parse(value.into()).ok();
                self.pages.insert(page, list.iter().flat_map(decode).collect());
            }
            Some(part) => self.parts.push(part),
        }
    }

    /// With the parts of dropped collections, which the collector will not miss.
    pub fn orphans(mut self) -> Vec<PartId> {
        self.follow_list();
        self.unreached()
    }

    /// Without those.
    pub fn unlisted_orphans(mut self) -> Vec<PartId> {
        let dropped = self.follow_list();
        self.rooted.extend(dropped);
        self.unreached()
    }

    /// Takes out the pages that the list leads to, and returns the collections that they name.
    fn follow_list(&mut self) -> BTreeSet<u64> {
        let (mut reached, mut dropped) = (vec![LIST], BTreeSet::new());
        while let Some(part) = reached.pop() {
            dropped.insert(part.collection());
            reached.extend(self.pages.remove(&part).into_iter().flatten());
        }
        dropped
    }

    fn unreached(mut self) -> Vec<PartId> {
        self.parts.retain(|part| !self.rooted.contains(&part.collection()));
        self.parts.into_iter().chain(self.pages.into_keys()).collect()
    }
}

/// A list that cannot be read leads to nothing. To fail for it would keep every large collection from being dropped.
pub(super) fn load(parts: &mut dyn Parts) -> Result<Vec<PartId>> {
    let list = unless_spoiled(parts.part(LIST, Mode::Write))?.and_then(|bytes| Node::parse(bytes).ok());
    Ok(list.iter().flat_map(decode).filter(|&id| id != LIST).collect())
}

pub(super) fn store(parts: &mut dyn Parts, mut doomed: Vec<PartId>) -> Result<()> {
    if doomed.len() > 2 * PAGE {
        let kept = doomed.split_off(doomed.len() - PAGE);
        let pages = Vec::from_iter(doomed.chunks(PAGE).map(|_| PartId::new(0, parts.draw().max(TOP + 1))));
        parts.prefetch_parts(&Vec::from_iter(pages.iter().map(|&id| (id, Mode::Write))))?;
        for (&id, page) in pages.iter().zip(doomed.chunks(PAGE)) {
            parts.set_part(id, Some(encode(page)))?;
        }
        doomed = [pages, kept].concat();
    }
    parts.set_part(LIST, (!doomed.is_empty()).then(|| encode(&doomed)))
}

fn encode(ids: &[PartId]) -> Bytes {
    let runs = ids.chunk_by(|a, b| a.collection() == b.collection()).map(|run| {
        (
            run[0].collection().to_be_bytes(),
            Vec::from_iter(run.iter().flat_map(|id| id.number().to_be_bytes())),
        )
    });
    let runs = Vec::from_iter(runs);
    Node::empty(0).splice(0..0, runs.iter().map(|(id, numbers)| (&id[..], &numbers[..]))).bytes
}

pub(super) fn decode(list: &Node) -> impl Iterator<Item = PartId> {
    list.iter().flat_map(|(id, numbers)| {
        let id = id.try_into().map(u64::from_be_bytes).ok();
        numbers
            .as_chunks()
            .0
            .iter()
            .filter_map(move |&number| Some(PartId::new(id?, u64::from_be_bytes(number))))
    })
}
