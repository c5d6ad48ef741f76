//! Redis's sorted sets: a ranked map that has each member twice, by score and by name.
//!
//! The entries by name lie all over the tree, so one transaction cannot remove those of a long range. It drops the entries
//! by score alone, as whole subtrees, and so leaves *stale* names. The collector removes those as it comes to the dropped
//! leaves. The top counts them.
//!
//! Invariant: a name is a member's only if the entry by score that it points to exists. Each stale name is in a leaf on
//! the garbage list.

use super::map::RawMap;
use super::node::Node;
use super::parts::{PartId, Parts, TOP};
use super::path::Target;
use super::root::{Root, large_root};
use crate::encoding::bytes::Bytes;
use crate::encoding::envelope::Kind;
use crate::error::Result;
use harbor_core::client::Mode;
use std::ops::Range;

/// These entries come first, so that a member's rank is its entry's.
pub const BY_SCORE: &[u8] = b"a";
/// These have the score for their value.
pub const BY_NAME: &[u8] = b"b";
/// A set is filled by so much at a time, since a split goes over the whole node for each piece.
const FILL_BYTES: usize = 16 << 10;

/// The key of a member's entry by name. As in a hash, it begins with a hash of the name.
pub fn by_name(member: &[u8]) -> Vec<u8> {
    [BY_NAME, &crc32fast::hash(member).to_be_bytes(), member].concat()
}

/// The key of its entry by score.
pub fn by_score(score: u64, member: &[u8]) -> Vec<u8> {
    [BY_SCORE, &score.to_be_bytes(), member].concat()
}

/// For a map that is a sorted set.
impl RawMap {
    /// How many members it has.
    pub fn members(&self, parts: &mut dyn Parts) -> Result<usize> {
        Ok(self.len(parts)?.saturating_sub(self.stale_names(parts)?) / 2)
    }

    /// How many of its names are of no member.
    pub fn stale_names(&self, parts: &mut dyn Parts) -> Result<usize> {
        Ok(self.0.load(parts, TOP, Mode::Read)?.header.tally.max(0) as usize)
    }

    /// Changes that count. A small set has none.
    pub fn add_stale_names(&mut self, parts: &mut dyn Parts, more: i64) -> Result<()> {
        if self.is_small() {
            return Ok(());
        }
        let top = self.0.load(parts, TOP, Mode::Write)?;
        self.0.store(parts, TOP, top.with(|header| header.tally = header.tally.saturating_add(more)))
    }

    /// Of the scores that these names point to, keeps those that are a member's.
    pub fn keep_live(
        &self,
        parts: &mut dyn Parts,
        names: &[impl AsRef<[u8]>],
        scores: &mut [Option<u64>],
        mode: Mode,
    ) -> Result<()> {
        let known =
            names.iter().zip(&*scores).filter_map(|(name, score)| Some(by_score((*score)?, name.as_ref())));
        let keys = Vec::from_iter(known);
        self.prefetch(parts, &keys, mode)?;
        for (score, key) in scores.iter_mut().filter(|score| score.is_some()).zip(keys) {
            *score = self.get_in_mode(parts, &key, mode)?.and(*score);
        }
        Ok(())
    }

    /// Gives an empty set these members, each name once, with its score. It writes whole leaves, and not an entry at a time.
    pub fn fill<'a>(
        &mut self,
        parts: &mut dyn Parts,
        members: impl Iterator<Item = (&'a [u8], u64)>,
    ) -> Result<()> {
        assert!(self.is_empty(), "only an empty set is filled");
        let entries = members.flat_map(|(name, score)| {
            [(by_score(score, name), None), (by_name(name), Some(score.to_be_bytes()))]
        });
        let mut entries = Vec::from_iter(entries);
        entries.sort_unstable();
        let mut rest =
            entries.iter().map(|(key, score)| (&key[..], score.as_ref().map_or(&[][..], |score| score)));
        loop {
            let (mut some, mut bytes) = (Vec::new(), 0);
            while bytes < FILL_BYTES
                && let Some((key, value)) = rest.next()
            {
                self.root().check_room(key.len() + value.len())?;
                bytes += key.len() + value.len();
                some.push((key, value));
            }
            let Some(&(first, _)) = some.first() else { return Ok(()) };
            let (path, last) = self.0.find(parts, Target::Key(first), Mode::Write)?;
            let longer = last.splice(last.len()..last.len(), some);
            self.0.replace(parts, path, last, longer)?;
        }
    }

    /// Removes the members of these ranks from a large set, however many they are.
    pub fn drop_members(&mut self, parts: &mut dyn Parts, ranks: Range<usize>) -> Result<()> {
        self.add_stale_names(parts, ranks.len() as i64)?;
        let unlisted = self.0.remove_ranks(parts, ranks)?;
        self.remove_names_of(parts, &unlisted)
    }

    /// For entries by score that it has lost. A member that has been added again stays.
    fn remove_names_of(&mut self, parts: &mut dyn Parts, lost: &[Bytes]) -> Result<()> {
        let mut names =
            Vec::from_iter(lost.iter().filter_map(|key| key.get(BY_SCORE.len() + size_of::<u64>()..)));
        names.sort_unstable();
        names.dedup();
        let keys = Vec::from_iter(names.iter().map(|name| by_name(name)));
        self.prefetch(parts, &keys, Mode::Write)?;
        let mut scores = Vec::new();
        for key in &keys {
            let stored = self.get_in_mode(parts, key, Mode::Write)?;
            scores.push(stored.and_then(|score| Some(u64::from_be_bytes(*score.first_chunk()?))));
        }
        self.keep_live(parts, &names, &mut scores, Mode::Read)?;
        let mut removed = 0;
        for (key, _) in keys.iter().zip(scores).filter(|(_, score)| score.is_none()) {
            removed += i64::from(self.remove(parts, key)?.is_some());
        }
        self.add_stale_names(parts, -removed)
    }
}

/// For the collector, which is about to delete these parts. It removes at most so many of the names that they have left
/// stale. Leaves that it has not finished with are taken out, and returned.
pub(super) fn remove_stale_names(
    parts: &mut dyn Parts,
    doomed: &mut Vec<(PartId, Option<Node>)>,
    mut most: usize,
) -> Result<Vec<PartId>> {
    let is_by_score =
        |node: &Node| node.is_leaf() && node.entry(0).is_ok_and(|(key, _)| key.starts_with(BY_SCORE));
    let has_names =
        |(id, node): &(PartId, Option<Node>)| id.collection() != 0 && node.as_ref().is_some_and(is_by_score);
    let mut tops = Vec::from_iter(
        doomed.iter().filter(|part| has_names(part)).map(|(id, _)| PartId::top(id.collection())),
    );
    tops.sort_unstable();
    tops.dedup();
    // A set that goes whole needs no care.
    tops.retain(|top| doomed.iter().all(|(id, _)| id != top));
    parts.prefetch_parts(&Vec::from_iter(tops.iter().map(|&top| (top, Mode::Write))))?;
    let mut unfinished = Vec::new();
    for top in tops {
        let node = parts.part(top, Mode::Write)?.and_then(|bytes| Node::parse(bytes).ok());
        if node.is_none_or(|node| node.header.tally <= 0) {
            continue;
        }
        let mut lost = Vec::new();
        for (id, leaf) in
            doomed.extract_if(.., |part| part.0.collection() == top.collection() && has_names(part))
        {
            let leaf = leaf.unwrap_or_default();
            let taken = leaf.len().min(most);
            most -= taken;
            lost.extend(leaf.shared(0..taken).map(|(key, _)| key));
            unfinished.extend((taken < leaf.len()).then_some(id));
            if taken > 0 {
                parts.set_part(id, (taken < leaf.len()).then(|| leaf.splice(0..taken, []).bytes))?;
            }
        }
        let root = Root::open(&[], Kind::SortedSet, Some(large_root(top.collection())), None)?;
        match RawMap::new(root).remove_names_of(parts, &lost) {
            // A set that is damaged must not stop the collector for good.
            Err(crate::Error::Encoding { .. }) => {}
            result => result?,
        }
    }
    Ok(unfinished)
}
