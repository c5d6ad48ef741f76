//! Redis's sorted sets: a ranked map that has each member twice, by score and by name.
//!
//! The entries by name lie all over the tree, so one transaction cannot remove those of a long range. It drops the entries
//! by score alone, as whole subtrees, and so leaves *stale* names. The collector removes those as it comes to the dropped
//! leaves. The top counts them.
//!
//! A few of the lowest members, as a sliding window or a job queue loses them, leave their names too: nobody could foresee
//! those leaves. Whoever next changes a name in such a leaf sweeps it.
//!
//! Invariant: a name is a member's only if the entry by score that it points to exists. All stale names but
//! `MOST_LEFT` are in leaves on the garbage list.

use super::batch::Changes;
use super::map::RawMap;
use super::node::Node;
use super::parts::{PartId, Parts, TOP};
use super::path::Target;
use super::root::{Root, large_root};
use crate::encoding::bytes::Bytes;
use crate::encoding::envelope::Kind;
use crate::encoding::keys::unless_spoiled;
use crate::error::Result;
use harbor_core::client::Mode;
use std::collections::BTreeMap;
use std::ops::Range;

/// These entries come first, so that a member's rank is its entry's.
pub const BY_SCORE: &[u8] = b"a";
/// These have the score for their value.
pub const BY_NAME: &[u8] = b"b";
/// Names are left for a sweep only while there are so few, and at most one for so many members, and only if they are short.
const MOST_LEFT: usize = 4096;
const MEMBERS_FOR_EACH_LEFT: usize = 8;
const LEFT_KEY_BYTES: usize = 128;

/// The key of a member's entry by name. As in a hash, it begins with a hash of the name.
pub fn by_name(member: &[u8]) -> Vec<u8> {
    [BY_NAME, &crc32fast::hash(member).to_be_bytes(), member].concat()
}

/// The key of its entry by score.
pub fn by_score(score: u64, member: &[u8]) -> Vec<u8> {
    [BY_SCORE, &score.to_be_bytes(), member].concat()
}

/// The score that is stored as this number. The next score up has the next number.
pub fn score_of(ordered: u64) -> f64 {
    f64::from_bits(if ordered >> 63 == 0 { !ordered } else { ordered ^ 1 << 63 })
}

/// The score and the member in the key of an entry by score.
pub(super) fn score_and_member(key: &[u8]) -> (&[u8], &[u8]) {
    key.split_at(key.len().min(BY_SCORE.len() + size_of::<u64>()))
}

/// For a map that is a sorted set.
impl RawMap {
    /// How many members it has.
    pub fn members(&self, parts: &mut dyn Parts) -> Result<usize> {
        Ok(self.len(parts)?.saturating_sub(self.stale_names(parts)?) / 2)
    }

    /// How many of its names are of no member.
    pub fn stale_names(&self, parts: &mut dyn Parts) -> Result<usize> {
        Ok(self.0.load(parts, TOP, Mode::Read)?.header.stale_names().max(0) as usize)
    }

    /// Changes that count. A small set has none.
    pub fn add_stale_names(&mut self, parts: &mut dyn Parts, more: i64) -> Result<()> {
        if self.is_small() || more == 0 {
            return Ok(());
        }
        let top = self.0.load(parts, TOP, Mode::Write)?;
        self.0.store(parts, TOP, top.with(|header| header.tally = header.tally.saturating_add(more)))
    }

    /// The score of each name that is a member's.
    pub fn scores(
        &self,
        parts: &mut dyn Parts,
        names: &[impl AsRef<[u8]>],
        mode: Mode,
    ) -> Result<Vec<Option<u64>>> {
        let named = self.named_scores(parts, names, mode)?;
        self.live_scores(parts, names, named, mode)
    }

    /// What these names point to, even if they are stale.
    fn named_scores(
        &self,
        parts: &mut dyn Parts,
        names: &[impl AsRef<[u8]>],
        mode: Mode,
    ) -> Result<Vec<Option<u64>>> {
        let keys = Vec::from_iter(names.iter().map(|name| by_name(name.as_ref())));
        Ok(self.get_all(parts, &keys, mode)?.into_iter().map(|score| score_in(&score?)).collect())
    }

    /// Of the scores that these names point to, keeps those that are a member's.
    fn live_scores(
        &self,
        parts: &mut dyn Parts,
        names: &[impl AsRef<[u8]>],
        mut scores: Vec<Option<u64>>,
        mode: Mode,
    ) -> Result<Vec<Option<u64>>> {
        if self.stale_names(parts)? > 0 {
            let known = names
                .iter()
                .zip(&scores)
                .filter_map(|(name, score)| Some(by_score((*score)?, name.as_ref())));
            let found = self.get_all(parts, &Vec::from_iter(known), mode)?;
            for (score, found) in scores.iter_mut().filter(|score| score.is_some()).zip(found) {
                *score = found.and(*score);
            }
        }
        Ok(scores)
    }

    /// Gives each member its score, or with `None` removes it.
    pub fn set_scores(&mut self, parts: &mut dyn Parts, scores: &BTreeMap<&[u8], Option<u64>>) -> Result<()> {
        let names = Vec::from_iter(scores.keys());
        let named = self.named_scores(parts, &names, Mode::Write)?;
        let live = self.live_scores(parts, &names, named.clone(), Mode::Write)?;
        let mut changes = self.sweep_around(parts, names.iter().map(|name| by_name(name)))?;
        let stale = names.iter().zip(named.iter().zip(live)).filter(|(_, (named, live))| *named != live);
        changes.extend(stale.map(|(name, _)| (by_name(name), None)));
        self.add_stale_names(parts, -(changes.len() as i64))?;
        for ((name, new), old) in scores.iter().zip(named) {
            changes.extend(old.map(|old| (by_score(old, name), None)));
            changes.extend(new.map(|new| (by_score(new, name), Some(Vec::new()))));
            changes.insert(by_name(name), new.map(|new| new.to_be_bytes().into()));
        }
        let was_small = self.is_small();
        self.change(parts, &changes)?;
        self.check_order(parts, &changes, was_small)?;
        let highest = changes.iter().rfind(|(key, value)| key.starts_with(BY_SCORE) && value.is_some());
        highest.map_or(Ok(()), |(key, _)| self.note_growth(parts, key))
    }

    /// Tells the hints if this new entry by score is in the last leaf of such entries.
    fn note_growth(&self, parts: &mut dyn Parts, key: &[u8]) -> Result<()> {
        let Some(hints) = self.root().hints.as_ref().filter(|_| !self.is_small()) else { return Ok(()) };
        let (path, leaf) = self.0.find(parts, Target::Key(key), Mode::Write)?;
        if !path.fences().1.starts_with(BY_SCORE) {
            hints.learn_growing(self.0.part(path.leaf), leaf.header.named);
        }
        Ok(())
    }

    /// The removal of the names that share a leaf with one of `keys`, and point below the lowest member.
    fn sweep_around(&self, parts: &mut dyn Parts, keys: impl Iterator<Item = Vec<u8>>) -> Result<Changes> {
        let (mut swept, has_stale_names) = (Changes::new(), self.stale_names(parts)? > 0);
        let mut keys = Vec::from_iter(keys.take_while(|_| has_stale_names));
        if keys.is_empty() {
            return Ok(swept);
        }
        keys.sort_unstable();
        let (first, prefix) = (self.0.find(parts, Target::First, Mode::Write)?.1, by_name(b"").len());
        let lowest = first.entry(0)?.0;
        for (_, leaf, _) in self.leaves_of(parts, &keys, |key| key, Mode::Write)? {
            for (key, score) in leaf.iter().filter(|(key, _)| key.starts_with(BY_NAME)) {
                let target = score_in(score).zip(key.get(prefix..));
                if target.is_some_and(|(score, name)| *by_score(score, name) < *lowest) {
                    swept.insert(key.to_vec(), None);
                }
            }
        }
        Ok(swept)
    }

    /// Removes so many of its lowest members, if their names may be left for a sweep. Returns whether it did.
    pub fn trim_lowest(&mut self, parts: &mut dyn Parts, count: usize) -> Result<bool> {
        let most = MOST_LEFT.min(self.members(parts)? / MEMBERS_FOR_EACH_LEFT);
        if self.is_small() || self.stale_names(parts)? + count > most {
            return Ok(false);
        }
        let lowest = self.slice(parts, 0..count)?;
        if lowest.iter().any(|(key, _)| key.len() > LEFT_KEY_BYTES) {
            return Ok(false);
        }
        self.add_stale_names(parts, lowest.len() as i64)?;
        self.change(parts, &lowest.iter().map(|(key, _)| (key.to_vec(), None)).collect()).map(|_| true)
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
        let scores = self.scores(parts, &names, Mode::Write)?;
        let stale = names.iter().zip(scores).filter(|(_, score)| score.is_none());
        let growth = self.change(parts, &stale.map(|(name, _)| (by_name(name), None)).collect())?;
        self.add_stale_names(parts, growth as i64)
    }
}

fn score_in(value: &[u8]) -> Option<u64> {
    value.first_chunk().copied().map(u64::from_be_bytes)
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
        let node = unless_spoiled(parts.part(top, Mode::Write))?.and_then(|bytes| Node::parse(bytes).ok());
        if node.is_none_or(|node| node.header.stale_names() <= 0) {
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
