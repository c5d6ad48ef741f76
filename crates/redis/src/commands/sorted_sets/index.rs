//! A sorted set is one ranked map that has each member twice: under its score and name, to find its rank, and under its
//! name, to find its score.

use super::score::{from_ordered, to_ordered};
use crate::error::Outcome;
use crate::keyspace::fields::{name_of, scan_key};
use crate::keyspace::{Keyspace, Kind, check_item_size};
use crate::resp::Arg;
use harbor::collections::raw::RawMap;
use harbor::{Bytes, Mode};
use std::ops::Range;

/// These entries come first, so that a member's rank is its entry's.
pub const BY_SCORE: &[u8] = b"a";
pub const BY_NAME: &[u8] = b"b";

pub type Scored = (Arg, f64);

pub struct SortedSet<'a> {
    key: &'a [u8],
    pub map: RawMap,
    /// As it was opened.
    pub len: usize,
    has_changed: bool,
}

impl<'a> SortedSet<'a> {
    /// One that is missing is empty.
    pub fn open(keyspace: &mut Keyspace, key: &'a [u8]) -> Outcome<Self> {
        let map = keyspace.map(Kind::SortedSet, key)?;
        Ok(SortedSet { key, len: map.len(keyspace)? / 2, map, has_changed: false })
    }

    /// Replaces whatever the key holds.
    pub fn store(keyspace: &mut Keyspace, key: &[u8], members: &[Scored]) -> Outcome<()> {
        keyspace.delete(key)?;
        let mut set = SortedSet::open(keyspace, key)?;
        members.iter().try_for_each(|(member, score)| set.insert(keyspace, member, *score))?;
        set.save(keyspace)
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
        stored.map(|score| Ok(score?.map(|score| from_ordered(split(&score).0)))).collect()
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
        let parts = entries.iter().map(|(key, _)| split(key.get(BY_SCORE.len()..).unwrap_or_default()));
        Ok(parts.map(|(score, member)| (member.to_vec(), from_ordered(score))).collect())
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
        if let Some(old) = self.map.insert(keyspace, &by_name(member), &score.to_be_bytes())? {
            self.map.remove(keyspace, &by_score(split(&old).0, member))?;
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
            let Some(old) = self.map.remove(keyspace, &by_name(member))? else { continue };
            self.map.remove(keyspace, &by_score(split(&old).0, member))?;
            (removed, self.has_changed) = (removed + 1, true);
        }
        self.save(keyspace).map(|()| removed)
    }

    /// Removes and returns the members that have these ranks, and saves the rest.
    pub fn drain(self, keyspace: &mut Keyspace, ranks: Range<usize>) -> Outcome<Vec<Scored>> {
        let members = self.slice(keyspace, ranks)?;
        self.remove(keyspace, &Vec::from_iter(members.iter().map(|(member, _)| member)))?;
        Ok(members)
    }

    pub fn save(self, keyspace: &mut Keyspace) -> Outcome<()> {
        if self.has_changed { keyspace.save(self.key, self.map.root()) } else { Ok(()) }
    }
}

pub fn by_name(member: &[u8]) -> Vec<u8> {
    [BY_NAME, &scan_key(member)].concat()
}

pub fn by_score(score: u64, member: &[u8]) -> Vec<u8> {
    [BY_SCORE, &score.to_be_bytes(), member].concat()
}

/// Reads an entry that is by name.
pub fn scored((key, score): &(Bytes, Bytes)) -> Scored {
    (name_of(key.get(BY_NAME.len()..).unwrap_or_default()).to_vec(), from_ordered(split(score).0))
}

/// A score, and what follows it.
fn split(bytes: &[u8]) -> (u64, &[u8]) {
    bytes.split_first_chunk().map_or((0, bytes), |(score, rest)| (u64::from_be_bytes(*score), rest))
}
