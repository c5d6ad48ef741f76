//! Whether a large sorted set's names rise with its ranks, though its scores differ. A name's rank can then be bisected.
//!
//! Invariant: if the top says so, each member's name is greater than the one before. No removal can change that. It is
//! looked for only as the set becomes large, so a set whose names are in any other order pays for no check.

use super::batch::Changes;
use super::map::RawMap;
use super::parts::{Parts, TOP};
use super::path::Target;
use super::sorted::{BY_SCORE, score_and_member};
use crate::encoding::bytes::Bytes;
use crate::error::Result;
use harbor_core::client::Mode;

impl RawMap {
    /// For a sorted set: whether its names are known to rise with its ranks.
    pub fn names_rise(&self, parts: &mut dyn Parts) -> Result<bool> {
        Ok(self.0.load(parts, TOP, Mode::Read)?.header.names_rise())
    }

    /// Keeps that true, once `changes` have been made.
    pub(super) fn check_order(
        &mut self,
        parts: &mut dyn Parts,
        changes: &Changes,
        was_small: bool,
    ) -> Result<()> {
        if self.is_small() {
            return Ok(());
        }
        let (rose, members) = (self.names_rise(parts)?, self.members(parts)?);
        let rises = if was_small {
            let all = self.slice(parts, 0..members)?;
            let score = |entry: &(Bytes, Bytes)| score_and_member(&entry.0).0.to_vec();
            all.first().map(score) != all.last().map(score) && rise(&all)
        } else {
            rose && self.rises_around(parts, changes, members)?
        };
        if rises == rose {
            return Ok(());
        }
        let top = self.0.load(parts, TOP, Mode::Write)?;
        self.0.store(parts, TOP, top.with(|header| header.set_names_rise(rises)))
    }

    /// It looks at each leaf that has gained a member, and at a neighbour only if that is next to one.
    fn rises_around(&self, parts: &mut dyn Parts, changes: &Changes, members: usize) -> Result<bool> {
        let added = changes.iter().filter(|(key, value)| key.starts_with(BY_SCORE) && value.is_some());
        let mut added = added.map(|(key, _)| &key[..]).peekable();
        while let Some(key) = added.next() {
            let (path, leaf) = self.0.find(parts, Target::Key(key), Mode::Read)?;
            let (first, last) = (leaf.entry(0)?.0, leaf.entry(leaf.len().saturating_sub(1))?.0);
            let greatest = std::iter::from_fn(|| added.next_if(|&key| key <= last)).last().unwrap_or(key);
            let start = path.before.saturating_sub(usize::from(key == first));
            let end = path.before + leaf.len() + usize::from(greatest == last);
            if !rise(&self.slice(parts, start..end.min(members))?) {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

fn rise(entries: &[(Bytes, Bytes)]) -> bool {
    entries.iter().map(|(key, _)| score_and_member(key).1).is_sorted()
}
