//! The Raft log with its snapshot, as one small value: what a node saves, and what it is welcomed with.

use super::state::{Entry, State};
use crate::Value;
use crate::views::Member;
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

/// Applied records that are kept for followers who lag. One that is further behind gets the whole log.
const KEPT_RECORDS: u64 = 8;
/// No honest term, index or era comes near this, and arithmetic below it cannot overflow.
pub(crate) const LARGEST: u64 = 1 << 60;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Log {
    /// Each cold start begins a new Raft group, and a new era. Zero is before the cluster was founded.
    pub era: u64,
    /// The term and index just before the first record.
    pub(super) base_term: u64,
    pub(super) base_index: u64,
    pub(super) records: VecDeque<Record>,
    /// `state` has the records through this index in it.
    pub applied: u64,
    pub state: State,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Record {
    pub term: u64,
    /// Raft must know which entries change its configuration.
    pub reseats: bool,
    /// An [`Entry`]; or nothing, in a new leader's first.
    pub data: Value,
}

/// Of two logs, the one that ends at the greater position has every committed entry of the other.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Position {
    pub era: u64,
    pub term: u64,
    pub index: u64,
}

impl Log {
    pub fn genesis(members: &[Member]) -> Log {
        Log::begin(0, State::genesis(members))
    }

    pub fn begin(era: u64, state: State) -> Log {
        Log { era, base_term: 1, base_index: 1, records: VecDeque::new(), applied: 1, state }
    }

    pub fn end(&self) -> Position {
        let term = self.records.back().map_or(self.base_term, |record| record.term);
        Position { era: self.era, term, index: self.base_index + self.records.len() as u64 }
    }

    pub(super) fn record(&self, index: u64) -> Option<&Record> {
        self.records.get(index.checked_sub(self.base_index + 1)? as usize)
    }

    /// Drops whatever was at `index` or after it.
    pub(super) fn put(&mut self, index: u64, record: Record) {
        assert!(self.applied < index && index <= self.end().index + 1, "record {index} is out of place");
        self.records.truncate((index - self.base_index - 1) as usize);
        self.records.push_back(record);
    }

    /// Whether a new view has been proposed, and is not yet known to be committed.
    pub fn proposes_view(&self) -> bool {
        let pending = self.record(self.end().index).filter(|_| self.applied < self.end().index);
        pending.is_some_and(|record| matches!(postcard::from_bytes(&record.data), Ok(Entry::View { .. })))
    }

    /// Applies one more record, and returns whether there was one.
    pub fn apply_next(&mut self) -> bool {
        let Some(record) = self.record(self.applied + 1) else { return false };
        if let Ok(entry) = postcard::from_bytes::<Entry>(&record.data) {
            self.state.apply(entry);
        }
        self.applied += 1;
        while self.applied - self.base_index > KEPT_RECORDS {
            self.base_term = self.records.pop_front().expect("applied records are in the log").term;
            self.base_index += 1;
        }
        true
    }

    /// A leader proposes only when all before is committed, so each proposal vouches for its predecessors.
    pub fn apply_all_vouched_for(&mut self) {
        let last_proposal = self.records.iter().rposition(|record| !record.data.is_empty()).unwrap_or(0);
        let vouched_for = self.base_index + last_proposal as u64;
        while self.applied < vouched_for && self.apply_next() {}
    }

    /// Whether a log from a peer or a disk is safe to work with.
    pub fn is_valid(&self) -> bool {
        let terms = || std::iter::once(self.base_term).chain(self.records.iter().map(|record| record.term));
        self.era < LARGEST
            && (1..LARGEST).contains(&self.base_index)
            && (self.base_index..=self.end().index).contains(&self.applied)
            && terms().is_sorted()
            && terms().all(|term| (1..LARGEST).contains(&term))
            && (self.era == 0 || self.state.seating.is_valid())
            && self.state.is_valid()
    }
}
