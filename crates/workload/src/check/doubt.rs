//! Settles the transactions that got no definite answer.
//!
//! A write that took effect is always read: by the next writer of its object, or else by the census. So
//! one of these committed exactly if a committed transaction read its tag. Nothing is guessed.
//!
//! A call of a procedure may have been run in several places. One of those runs at most is taken for the transaction, so
//! if another took effect too, its writes are values that nobody committed.

use crate::{Log, Outcome, Record, Tag};
use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};

pub(super) struct Doubts {
    count: u64,
    /// By seed: the run that took effect.
    applied: FxHashMap<u64, Record>,
}

pub(super) fn settle(logs: &[impl Log], runs_of_calls: impl Iterator<Item = Record>) -> Doubts {
    let unanswered: Vec<Record> = logs
        .par_iter()
        .flat_map_iter(|log| {
            log.records().filter(|record| matches!(record.outcome, Outcome::Open | Outcome::Unknown))
        })
        .collect();
    let seeds = FxHashSet::from_iter(unanswered.iter().map(|record| record.seed));
    let runs = unanswered.into_iter().chain(runs_of_calls.filter(|run| seeds.contains(&run.seed)));
    let doubtful: FxHashMap<Tag, Record> =
        runs.filter(|run| run.ran && run.writes > 0).map(|run| (run.tag(), run)).collect();
    let count = FxHashSet::from_iter(doubtful.values().map(|run| run.seed)).len() as u64;
    let mut doubts = Doubts { count, applied: FxHashMap::default() };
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
        if let Some(run) = doubtful.get(&tag).filter(|run| !doubts.applied.contains_key(&run.seed)) {
            witnessed.extend(run.seen.iter().map(|seen| seen.tag));
            doubts.applied.insert(run.seed, run.clone());
        }
    }
    doubts
}

impl Doubts {
    /// Returns whether the transaction took effect. If so, its record now shows the run that did.
    pub fn take_applied_run(&self, record: &mut Record) -> bool {
        let Some(run) = self.applied.get(&record.seed) else { return false };
        record.finish_run(&run.seen);
        record.writes = run.writes;
        true
    }

    pub fn count(&self) -> u64 {
        self.count
    }

    pub fn applied(&self) -> u64 {
        self.applied.len() as u64
    }
}
