//! A stopped node's segments, read whole and in any order, with no trust in their listings.

use super::record::{self, Address, Key, Label, OtherVersion};
use crate::types::NodeId;
use crate::types::recovery_point::{LogPosition, Progress};

/// What the segments that have been read say of their disk.
#[derive(Default)]
pub(in crate::log) struct Remains {
    newest: Label,
}

impl Remains {
    /// Every intact fragment batch in a segment. Those left over from an earlier use of it are merely old.
    pub fn read<'a>(
        &mut self,
        salt: u32,
        node: NodeId,
        segment: u32,
        pages: &'a [u8],
    ) -> Result<Vec<(Key, &'a [u8])>, String> {
        let records = record::read_all(salt, Address { node, segment, offset: 0 }, pages)
            .map_err(OtherVersion::objection)?;
        let labels = records.iter().map(|record| record.label);
        self.newest = labels.fold(self.newest, |a, b| std::cmp::max_by_key(a, b, |label| label.serial));
        Ok(records.into_iter().flat_map(|record| record.batches).collect())
    }

    pub fn progress(&self) -> Progress {
        self.newest.progress
    }

    /// Where the log stood when this disk was found empty.
    pub fn born(&self) -> Option<LogPosition> {
        self.newest.born
    }
}
