//! A sorted set is one ranked map that has each member twice: under its score and name, to find its rank, and under its
//! name, to find its score. After a range has been removed, some names are [stale](harbor::collections::raw::sorted).

use super::score::{from_ordered, to_ordered};
use crate::error::Outcome;
use crate::keyspace::fields::{Entries, name_of};
use crate::keyspace::{Keyspace, Kind, check_item_size};
use crate::resp::Arg;
pub use harbor::collections::raw::sorted::{BY_NAME, BY_SCORE, by_name, by_score};
use harbor::collections::raw::{Parts, RawMap};
use harbor::{Bytes, Mode};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// A longer range leaves its names to the collector. Each would take a leaf.
const MOST_REMOVED_BY_NAME: usize = 256;

/// A search by name takes so many steps from score to score before it bisects, if it may.
const STEPS_BEFORE_BISECTING: usize = 4;

pub type Scored = (Arg, f64);

pub struct SortedSet<'a> {
    key: &'a [u8],
    pub map: RawMap,
    /// As it was opened.
    pub len: usize,
    /// Whether some names may be of no member.
    pub has_stale_names: bool,
}

impl<'a> SortedSet<'a> {
    /// One that is missing is empty.
    pub fn open(keyspace: &mut Keyspace, key: &'a [u8]) -> Outcome<Self> {
        let map = keyspace.map(Kind::SortedSet, key)?;
        let (len, has_stale_names) = (map.members(keyspace)?, map.stale_names(keyspace)? > 0);
        Ok(SortedSet { key, len, has_stale_names, map })
    }

    /// Replaces whatever the key holds. No member may come twice.
    pub fn store(keyspace: &mut Keyspace, key: &[u8], members: &[Scored]) -> Outcome<()> {
        keyspace.delete(key)?;
        let scores = members.iter().map(|(member, score)| (&member[..], *score));
        SortedSet::open(keyspace, key)?.add(keyspace, scores)
    }

    /// Of many members, with one trip for each level of the tree.
    pub fn scores(
        &self,
        keyspace: &mut Keyspace,
        members: &[impl AsRef<[u8]>],
        mode: Mode,
    ) -> Outcome<Vec<Option<f64>>> {
        keyspace.check()?;
        let scores = self.map.scores(keyspace, members, mode)?;
        Ok(scores.into_iter().map(|score| score.map(from_ordered)).collect())
    }

    pub fn score(&self, keyspace: &mut Keyspace, member: &[u8]) -> Outcome<Option<f64>> {
        Ok(self.scores(keyspace, &[member], Mode::Read)?[0])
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

    /// The first rank from `rank` on whose member is not less than `name`. It takes a step for each score, unless the names
    /// are known to rise.
    pub fn skip_to(&self, keyspace: &mut Keyspace, mut rank: usize, name: &[u8]) -> Outcome<usize> {
        for step in 0.. {
            if rank >= self.len {
                break;
            }
            if step == STEPS_BEFORE_BISECTING && self.map.names_rise(keyspace)? {
                return self.bisect(keyspace, rank..self.len, name);
            }
            match self.at(keyspace, rank)? {
                (member, _) if *member >= *name => break,
                (_, score) => rank = self.rank(keyspace, to_ordered(score), name)?.max(rank + 1),
            }
        }
        Ok(rank)
    }

    /// The same backwards: the rank just past the last member before `rank` that is less than `name`.
    pub fn skip_back_to(&self, keyspace: &mut Keyspace, mut rank: usize, name: &[u8]) -> Outcome<usize> {
        for step in 0.. {
            if rank == 0 {
                break;
            }
            if step == STEPS_BEFORE_BISECTING && self.map.names_rise(keyspace)? {
                return self.bisect(keyspace, 0..rank, name);
            }
            match self.at(keyspace, rank - 1)? {
                (member, _) if *member < *name => break,
                (_, score) => rank = self.rank(keyspace, to_ordered(score), name)?.min(rank - 1),
            }
        }
        Ok(rank)
    }

    /// Where `name` belongs among these ranks.
    fn bisect(&self, keyspace: &mut Keyspace, mut ranks: Range<usize>, name: &[u8]) -> Outcome<usize> {
        while !ranks.is_empty() {
            let middle = ranks.start.midpoint(ranks.end);
            ranks = if *self.at(keyspace, middle)?.0 < *name {
                middle + 1..ranks.end
            } else {
                ranks.start..middle
            };
        }
        Ok(ranks.start)
    }

    /// The entries by score of `count` different members, or of all. Each is as likely as any other.
    pub fn sample(&self, keyspace: &mut Keyspace, count: usize) -> Outcome<Entries> {
        let mut dice = fastrand::Rng::with_seed(keyspace.draw());
        let mut entries = if self.map.is_small() || count >= self.len / 2 {
            self.map.slice(keyspace, 0..self.len)?
        } else {
            // Floyd's algorithm.
            let mut ranks = BTreeSet::new();
            for last in self.len - count..self.len {
                _ = ranks.insert(dice.usize(..=last)) || ranks.insert(last);
            }
            self.map.at_ranks(keyspace, &Vec::from_iter(ranks))?
        };
        dice.shuffle(&mut entries);
        entries.truncate(count);
        Ok(entries)
    }

    /// Gives these members their scores, and saves the set.
    pub fn add<'m>(
        mut self,
        keyspace: &mut Keyspace,
        scores: impl Iterator<Item = (&'m [u8], f64)>,
    ) -> Outcome<()> {
        let scores = BTreeMap::from_iter(scores.map(|(member, score)| (member, Some(to_ordered(score)))));
        scores.keys().try_for_each(|member| check_item_size(self.key, member.len()))?;
        if scores.is_empty() {
            return Ok(());
        }
        self.map.set_scores(keyspace, &scores)?;
        self.save(keyspace)
    }

    /// Saves the rest, and returns how many of them it had.
    pub fn remove(mut self, keyspace: &mut Keyspace, members: &[&Arg]) -> Outcome<usize> {
        let found = members.iter().zip(self.scores(keyspace, members, Mode::Write)?);
        let doomed =
            BTreeMap::from_iter(found.filter_map(|(member, score)| score.map(|_| (&member[..], None))));
        if !doomed.is_empty() {
            self.map.set_scores(keyspace, &doomed)?;
            self.save(keyspace)?;
        }
        Ok(doomed.len())
    }

    /// Removes and returns the members that have these ranks, and saves the rest.
    pub fn drain(self, keyspace: &mut Keyspace, ranks: Range<usize>) -> Outcome<Vec<Scored>> {
        let members = self.slice(keyspace, ranks.clone())?;
        self.remove_ranks(keyspace, ranks).map(|()| members)
    }

    /// Saves the rest. It works however many they are.
    pub fn remove_ranks(mut self, keyspace: &mut Keyspace, ranks: Range<usize>) -> Outcome<()> {
        if ranks.is_empty() {
            return Ok(());
        }
        // A few large members can be too much too.
        if (ranks.len() > MOST_REMOVED_BY_NAME || keyspace.was_too_large) && !self.map.is_small() {
            self.map.drop_members(keyspace, ranks)?;
            return self.save(keyspace);
        }
        if ranks.start == 0 && self.map.trim_lowest(keyspace, ranks.end)? {
            return self.save(keyspace);
        }
        let members = self.slice(keyspace, ranks)?;
        self.remove(keyspace, &Vec::from_iter(members.iter().map(|(member, _)| member))).map(drop)
    }

    fn save(self, keyspace: &mut Keyspace) -> Outcome<()> {
        match self.map.members(keyspace)? {
            0 => keyspace.delete(self.key).map(drop),
            _ => keyspace.save(self.key, self.map.root()),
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
