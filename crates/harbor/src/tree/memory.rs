//! Parts in a plain table, for a salvage, tests and fuzzers.

use super::parts::{PartId, Parts, Split};
use crate::encoding::bytes::Bytes;
use crate::error::Result;
use harbor_core::client::{Failure, MAX_OBJECT_BYTES, Mode};
use harbor_core::planted::Bug;
use std::collections::{BTreeMap, BTreeSet};

/// It keeps account of what a transaction would have cost.
#[derive(Clone, Default)]
pub struct MemoryParts {
    /// All that exist.
    pub parts: BTreeMap<PartId, Bytes>,
    /// Since the last [`MemoryParts::begin`]: all that were fetched, and all that were written.
    pub read: BTreeSet<PartId>,
    /// See `read`.
    pub written: BTreeSet<PartId>,
    /// How often something had to be fetched.
    pub trips: usize,
    /// See [`Parts::puts_off_splits`].
    pub puts_off_splits: bool,
    /// See [`Parts::is_full`].
    pub is_full: bool,
    /// See [`Parts::later_splits`].
    pub later_splits: Option<Vec<Split>>,
    /// See [`Parts::has_planted`].
    pub planted: Option<Bug>,
    drawn: u64,
}

impl MemoryParts {
    /// Begins the account of a new transaction.
    pub fn begin(&mut self) {
        (self.read, self.written, self.trips) = Default::default();
    }

    /// Deletes all that is on the garbage list.
    #[cfg(any(test, feature = "simulation"))]
    pub fn collect_garbage(&mut self) -> Result<()> {
        while super::collect_some(self, super::garbage::MOST_AT_ONCE)? {}
        Ok(())
    }
}

impl Parts for MemoryParts {
    fn part(&mut self, id: PartId, mode: Mode) -> Result<Option<Bytes>> {
        self.prefetch_parts(&[(id, mode)]).map(|()| self.parts.get(&id).cloned())
    }

    fn set_part(&mut self, id: PartId, bytes: Option<Bytes>) -> Result<()> {
        self.prefetch_parts(&[(id, Mode::Write)])?;
        self.written.insert(id);
        match bytes {
            Some(bytes) if bytes.len() + 32 > MAX_OBJECT_BYTES => return Err(Failure::TooLarge.into()),
            Some(bytes) => self.parts.insert(id, bytes),
            None => self.parts.remove(&id),
        };
        Ok(())
    }

    fn prefetch_parts(&mut self, wanted: &[(PartId, Mode)]) -> Result<()> {
        let before = self.read.len();
        self.read.extend(wanted.iter().map(|(id, _)| *id));
        self.trips += usize::from(self.read.len() > before);
        Ok(())
    }

    fn puts_off_splits(&self) -> bool {
        self.puts_off_splits
    }

    fn later_splits(&mut self) -> Option<&mut Vec<Split>> {
        self.later_splits.as_mut()
    }

    fn has_planted(&self, bug: Bug) -> bool {
        self.planted == Some(bug)
    }

    fn is_full(&self) -> bool {
        self.is_full
    }

    fn has_part_at_hand(&self, id: PartId) -> bool {
        self.read.contains(&id)
    }

    fn draw(&mut self) -> u64 {
        self.drawn += 1;
        self.drawn
    }
}
