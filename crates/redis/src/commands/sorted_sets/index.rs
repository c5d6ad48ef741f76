//! A sorted set is one ranked map that has each member twice: under its score and name, to find its rank, and under its
//! name, to find its score. After a long range has been removed, some names are [stale](harbor::collections::raw::sorted).

use super::score::{from_ordered, to_ordered};
use crate::error::Outcome;
use crate::keyspace::fields::name_of;
use crate::keyspace::{Keyspace, Kind, check_item_size};
use crate::resp::Arg;
use harbor::collections::raw::RawMap;
pub use harbor::collections::raw::sorted::{BY_NAME, BY_SCORE, by_name, by_score};
use harbor::{Bytes, Mode};
use std::ops::Range;

/// A longer range leaves its names to the collector. Each would take a leaf.
const MOST_REMOVED_BY_NAME: usize = 256;

pub type Scored = (Arg, f64);

pub struct SortedSet<'a> {
    key: &'a [u8],
    pub map: RawMap,
    /// As it was opened.
    pub len: usize,
    /// Whether some names may be of no member.
    pub has_stale_names: bool,
    has_changed: bool,
}

impl<'a> SortedSet<'a> {
    /// One that is missing is empty.
    pub fn open(keyspace: &mut Keyspace, key: &'a [u8]) -> Outcome<Self> {
        let map = keyspace.map(Kind::SortedSet, key)?;
        let (len, has_stale_names) = (map.members(keyspace)?, map.stale_names(keyspace)? > 0);
        Ok(SortedSet { key, len, has_stale_names, map, has_changed: false })
    }

    /// Replaces whatever the key holds. No member may come twice.
    pub fn store(keyspace: &mut Keyspace, key: &[u8], members: &[Scored]) -> Outcome<()> {
        keyspace.delete(key)?;
        members.iter().try_for_each(|(member, _)| check_item_size(key, member.len()))?;
        let mut set = SortedSet::open(keyspace, key)?;
        set.map.fill(keyspace, members.iter().map(|(member, score)| (&member[..], to_ordered(*score))))?;
        SortedSet { has_changed: !members.is_empty(), ..set }.save(keyspace)
    }

    /// Of many members, with one trip for each level of the tree.
    pub fn scores(
        &self,
        keyspace: &mut Keyspace,
        members: &[impl AsRef<[u8]>],
        mode: Mode,
    ) -> Outcome<Vec<Option<f64>>> {
        keyspace.check()?;
        let keys = Vec::from_iter(members.iter().map(|member| by_name(member.as_ref())));
        self.map.prefetch(keyspace, &keys, mode)?;
        let stored = keys.iter().map(|key| self.map.get_in_mode(keyspace, key, mode));
        let scores = stored.map(|score| Ok(score?.map(|score| split(&score).0)));
        let mut scores = scores.collect::<Outcome<Vec<_>>>()?;
        if self.has_stale_names {
            self.map.keep_live(keyspace, members, &mut scores, mode)?;
        }
        Ok(scores.into_iter().map(|score| score.map(from_ordered)).collect())
    }

    pub fn score(&self, keyspace: &mut Keyspace, member: &[u8]) -> Outcome<Option<f64>> {
        Ok(self.scores(keyspace, &[member], Mode::Read)?[0])
    }

    /// Fetches all that it takes to remove these members, and to give each its new score, if it has one.
    pub fn prepare(&self, keyspace: &mut Keyspace, members: &[&Arg], new_scores: &[f64]) -> Outcome<()> {
        let old_scores = self.scores(keyspace, members, Mode::Write)?;
        let old = members.iter().zip(old_scores).filter_map(|(member, score)| Some((member, score?)));
        let places = old.chain(members.iter().zip(new_scores.iter().copied()));
        let keys = Vec::from_iter(places.map(|(member, score)| by_score(to_ordered(score), member)));
        Ok(self.map.prefetch(keyspace, &keys, Mode::Write)?)
    }

    /// How many members come before this score, in its ordered form, and name.
    pub fn rank(&self, keyspace: &mut Keyspace, score: u64, member: &[u8]) -> Outcome<usize> {
        Ok(self.map.rank(keyspace, &by_score(score, member))?.min(self.len))
    }

    /// The members that have these ranks.
    pub fn slice(&self, keyspace: &mut Keyspace, ranks: Range<usize>) -> Outcome<Vec<Scored>> {
        keyspace.check()?;
        let entries = if ranks.is_empty() { Vec::new() } else { self.map.slice(keyspace, ranks)? };
        Ok(entries.iter().map(ranked).collect())
    }

    pub fn at(&self, keyspace: &mut Keyspace, rank: usize) -> Outcome<Scored> {
        Ok(self.slice(keyspace, rank..rank + 1)?.pop().ok_or("ERR the sorted set is damaged")?)
    }

    /// The first rank from `rank` on whose member is not less than `name`. It takes a step for each score.
    pub fn skip_to(&self, keyspace: &mut Keyspace, mut rank: usize, name: &[u8]) -> Outcome<usize> {
        while rank < self.len {
            match self.at(keyspace, rank)? {
                (member, _) if *member >= *name => break,
                (_, score) => rank = self.rank(keyspace, to_ordered(score), name)?.max(rank + 1),
            }
        }
        Ok(rank)
    }

    /// The same backwards: the rank just past the last member before `rank` that is less than `name`.
    pub fn skip_back_to(&self, keyspace: &mut Keyspace, mut rank: usize, name: &[u8]) -> Outcome<usize> {
        while rank > 0 {
            match self.at(keyspace, rank - 1)? {
                (member, _) if *member < *name => break,
                (_, score) => rank = self.rank(keyspace, to_ordered(score), name)?.min(rank - 1),
            }
        }
        Ok(rank)
    }

    pub fn insert(&mut self, keyspace: &mut Keyspace, member: &[u8], score: f64) -> Outcome<()> {
        check_item_size(self.key, member.len())?;
        let score = to_ordered(score);
        if let Some(old) = self.map.insert(keyspace, &by_name(member), &score.to_be_bytes())?
            && self.map.remove(keyspace, &by_score(split(&old).0, member))?.is_none()
        {
            self.map.add_stale_names(keyspace, -1)?;
        }
        self.map.insert(keyspace, &by_score(score, member), b"")?;
        self.has_changed = true;
        Ok(())
    }

    /// Saves the rest, and returns how many of them it had.
    pub fn remove(mut self, keyspace: &mut Keyspace, members: &[&Arg]) -> Outcome<usize> {
        self.prepare(keyspace, members, &[])?;
        let mut removed = 0;
        for member in members {
            if self.has_stale_names && self.score(keyspace, member)?.is_none() {
                continue;
            }
            let Some(old) = self.map.remove(keyspace, &by_name(member))? else { continue };
            self.map.remove(keyspace, &by_score(split(&old).0, member))?;
            (removed, self.has_changed) = (removed + 1, true);
        }
        self.save(keyspace).map(|()| removed)
    }

    /// Removes and returns the members that have these ranks, and saves the rest.
    pub fn drain(self, keyspace: &mut Keyspace, ranks: Range<usize>) -> Outcome<Vec<Scored>> {
        let members = self.slice(keyspace, ranks.clone())?;
        self.remove_ranks(keyspace, ranks).map(|()| members)
    }

    /// Saves the rest. It works however many they are.
    pub fn remove_ranks(mut self, keyspace: &mut Keyspace, ranks: Range<usize>) -> Outcome<()> {
        // A few large members can be too much too.
        let is_long = ranks.len() > MOST_REMOVED_BY_NAME || keyspace.was_too_large && !ranks.is_empty();
        if is_long && !self.map.is_small() {
            self.map.drop_members(keyspace, ranks)?;
            (self.has_changed, self.has_stale_names) = (true, true);
            return self.save(keyspace);
        }
        let members = self.slice(keyspace, ranks)?;
        self.remove(keyspace, &Vec::from_iter(members.iter().map(|(member, _)| member))).map(drop)
    }

    pub fn save(self, keyspace: &mut Keyspace) -> Outcome<()> {
        match self.has_changed {
            false => Ok(()),
            true if self.has_stale_names && self.map.members(keyspace)? == 0 => {
                keyspace.delete(self.key).map(drop)
            }
            true => keyspace.save(self.key, self.map.root()),
        }
    }
}

/// Reads an entry that is by score.
pub fn ranked((key, _): &(Bytes, Bytes)) -> Scored {
    let (score, member) = split(key.get(BY_SCORE.len()..).unwrap_or_default());
    (member.to_vec(), from_ordered(score))
}

/// Reads an entry that is by name.
pub fn scored((key, score): &(Bytes, Bytes)) -> Scored {
    (name_of(key.get(BY_NAME.len()..).unwrap_or_default()).to_vec(), from_ordered(split(score).0))
}

/// A score, and what follows it.
fn split(bytes: &[u8]) -> (u64, &[u8]) {
    bytes.split_first_chunk().map_or((0, bytes), |(score, rest)| (u64::from_be_bytes(*score), rest))
}
