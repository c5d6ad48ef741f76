//! The Raft log with its snapshot, as one small value: what a node saves, and what it is sent when it joins.

use super::state::ClusterEntry;
use crate::types::NodeId;
use crate::types::membership::Member;
use crate::types::messages::{ClusterState, Position, RaftLog, RaftRecord};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

/// Applied records that are kept for followers who lag. One that is further behind gets the whole log.
const KEPT_RECORDS: u64 = 8;
/// No real term, index or group number comes near this, and arithmetic below it cannot overflow.
pub(crate) const LARGEST: u64 = 1 << 60;
/// No group of an older format has a number as high. So a log of this format outranks theirs, wherever they have got to.
pub(crate) const FIRST_GROUP: u64 = 1 << 40;

/// What a node saves. `Log` is a [`RaftLog`], or a reference to one.
#[derive(Debug, Serialize, Deserialize)]
pub(in crate::views) struct RaftFile<Log = RaftLog> {
    pub owner: NodeId,
    pub sequence: u64,
    pub promised: u64,
    pub log: Log,
    pub standing: DiskStanding,
}

/// What is known of the fragments on this disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(in crate::views) enum DiskStanding {
    #[default]
    Sound,
    /// The disk was found empty, or lacking an epoch, and the node has not caught up since. It is asked last to vote in a
    /// cold start.
    Behind,
    /// The same, but no disk before this one can have acknowledged an epoch that counts.
    New,
}

impl RaftLog {
    pub fn genesis(members: &[Member]) -> RaftLog {
        RaftLog::begin(0, ClusterState::genesis(members))
    }

    pub fn begin(group_number: u64, state: ClusterState) -> RaftLog {
        RaftLog { group_number, base_term: 1, base_index: 1, records: VecDeque::new(), applied: 1, state }
    }

    pub fn end(&self) -> Position {
        let term = self.records.back().map_or(self.base_term, |record| record.term);
        Position { group_number: self.group_number, term, index: self.base_index + self.records.len() as u64 }
    }

    /// Whether its group has committed anything. A cold start that has not may be passed over, with all that it took for committed.
    pub fn has_begun(&self) -> bool {
        self.applied > 1
    }

    pub(super) fn record(&self, index: u64) -> Option<&RaftRecord> {
        self.records.get(index.checked_sub(self.base_index + 1)? as usize)
    }

    /// Drops whatever was at `index` or after it.
    pub(super) fn put(&mut self, index: u64, record: RaftRecord) {
        assert!(self.applied < index && index <= self.end().index + 1, "record {index} is out of place");
        self.records.truncate((index - self.base_index - 1) as usize);
        self.records.push_back(record);
    }

    /// Whether a view that is not planned has been proposed, and is not yet known to be committed.
    pub fn proposes_view(&self) -> bool {
        let pending = self.record(self.end().index).filter(|_| self.applied < self.end().index);
        let entry = pending.and_then(|record| postcard::from_bytes(&record.data).ok());
        matches!(entry, Some(ClusterEntry::View { placement, .. }) if !placement.reason.is_planned())
    }

    /// Applies one more record, and returns whether there was one.
    pub fn apply_next(&mut self) -> bool {
        let Some(record) = self.record(self.applied + 1) else { return false };
        if let Ok(entry) = postcard::from_bytes::<ClusterEntry>(&record.data) {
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
        self.group_number < LARGEST
            && (1..LARGEST).contains(&self.base_index)
            && (self.base_index..=self.end().index).contains(&self.applied)
            && terms().is_sorted()
            && terms().all(|term| (1..LARGEST).contains(&term))
            && (self.group_number == 0 || self.state.voter_config.is_valid())
            && self.state.is_valid()
    }
}
