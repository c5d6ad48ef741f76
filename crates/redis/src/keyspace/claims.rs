//! Which jobs of a pipeline may share a commit without hiding each other from the feed, which compares only a commit's two ends.
//!
//! Each command that may write *claims* what it could change of a watched key. A job that meets an earlier job's claim gives up,
//! and goes first in the next transaction. A block or a script shares its commit with no other job that has a claim, so that
//! a reader sees where it begins and ends.

use super::Database;
use harbor::internal::Prefixes;
use std::collections::BTreeMap;
use std::sync::Arc;

pub struct Claims {
    watched: Arc<Prefixes>,
    /// With the first job that made each.
    by_key: BTreeMap<Vec<u8>, BTreeMap<KeyClaim, usize>>,
    /// The one that is running, and whether it is a block or a script.
    pub job: (usize, bool),
    first_to_claim: Option<(usize, bool)>,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum KeyClaim {
    Whole,
    /// It only adds items at an end.
    Append,
    /// A field, or a member.
    Member(Vec<u8>),
}

#[derive(Debug, thiserror::Error)]
#[error("the job would hide an earlier one from the feed")]
pub struct WouldHide;

impl Claims {
    pub fn new(watched: Arc<Prefixes>) -> Claims {
        Claims { watched, by_key: BTreeMap::new(), job: (0, false), first_to_claim: None }
    }

    pub fn make(&mut self, key: &[u8], claims: impl FnOnce() -> Vec<KeyClaim>) -> harbor::Result<()> {
        if !matches!(Database::locate(key), Some((Database::SHARED, _))) || !self.watched.cover(key) {
            return Ok(());
        }
        let ((job, stands_alone), first) = (self.job, *self.first_to_claim.get_or_insert(self.job));
        if first.0 < job && (first.1 || stands_alone) {
            return Err(harbor::Error::abort(WouldHide));
        }
        let made = self.by_key.entry(key.into()).or_default();
        for claim in claims() {
            let is_earlier = |(_, other): (&KeyClaim, &usize)| *other < job;
            let has = |other: &KeyClaim| made.get_key_value(other).is_some_and(is_earlier);
            let hides = match claim {
                // After a claim of its own to the whole, it need not look again.
                KeyClaim::Whole => made.get(&claim) != Some(&job) && made.iter().any(is_earlier),
                KeyClaim::Append => has(&KeyClaim::Whole),
                KeyClaim::Member(_) => has(&KeyClaim::Whole) || has(&claim),
            };
            if hides {
                return Err(harbor::Error::abort(WouldHide));
            }
            made.entry(claim).or_insert(job);
        }
        Ok(())
    }
}
