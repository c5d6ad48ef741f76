//! Settles the transactions that got no definite answer.
//!
//! A write that took effect is always read: by the next writer of its object, or else by the census. So
//! one of these committed exactly if a committed transaction read its tag. Nothing is guessed.

use crate::{Log, Outcome, Record, Tag};
use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};

pub(super) struct Doubts {
    count: u64,
    applied: FxHashSet<Tag>,
}

pub(super) fn settle(logs: &[impl Log]) -> Doubts {
    let in_doubt = |record: &Record| {
        matches!(record.outcome, Outcome::Open | Outcome::Unknown) && record.ran && record.writes > 0
    };
    let doubtful: FxHashMap<Tag, Record> = logs
        .par_iter()
        .flat_map_iter(|log| log.records().filter(in_doubt).map(|record| (record.tag(), record)))
        .collect();
    let mut doubts = Doubts { count: doubtful.len() as u64, applied: FxHashSet::default() };
    if doubtful.is_empty() {
        return doubts;
    }
    let mut witnessed: Vec<Tag> = logs
        .par_iter()
        .flat_map_iter(|log| log.records().filter(|record| record.outcome == Outcome::Committed))
        .flat_map_iter(|record| record.seen.into_iter().map(|seen| seen.tag))
        .filter(|tag| doubtful.contains_key(tag))
        .collect();
    // One that committed is a witness in its turn.
    while let Some(tag) = witnessed.pop() {
        if let Some(record) = doubtful.get(&tag)
            && doubts.applied.insert(tag)
        {
            witnessed.extend(record.seen.iter().map(|seen| seen.tag));
        }
    }
    doubts
}

impl Doubts {
    pub fn was_applied(&self, record: &Record) -> bool {
        record.ran && self.applied.contains(&record.tag())
    }

    pub fn count(&self) -> u64 {
        self.count
    }

    pub fn applied(&self) -> u64 {
        self.applied.len() as u64
    }
}
