//! The [`RaftLog`] as the library wants to read it.

use crate::types::messages::RaftLog;
use raft::eraftpb::{ConfState, Entry, HardState, Snapshot};
use raft::{GetEntriesContext, RaftState, Storage, StorageError};

pub(super) struct RaftStorage {
    pub log: RaftLog,
    /// What the library starts from.
    pub start: (HardState, ConfState),
}

impl Storage for RaftStorage {
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(RaftState::new(self.start.0.clone(), self.start.1.clone()))
    }

    /// The log is a few small entries, so limits on size are of no use.
    fn entries(
        &self,
        low: u64,
        high: u64,
        _: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        let entry = |index| Ok(self.log.record(index).ok_or(StorageError::Compacted)?.to_library(index));
        (low..high).map(entry).collect()
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        match self.log.record(index) {
            Some(record) => Ok(record.term),
            None if index == self.log.base_index => Ok(self.log.base_term),
            None if index < self.log.base_index => Err(StorageError::Compacted.into()),
            None => Err(StorageError::Unavailable.into()),
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.log.base_index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.log.end().index)
    }

    /// A follower that needs a snapshot is sent an `InstallSnapshot` instead.
    fn snapshot(&self, _: u64, _: u64) -> raft::Result<Snapshot> {
        Err(StorageError::SnapshotTemporarilyUnavailable.into())
    }
}
