//! Changes of a table's entries that wait for the run's next trip.
//!
//! Only a row that has come tells which leaves it leaves. No answer depends on those leaves, unless an index is unique.
//! So a run notes the changes, and has the leaves come with whatever it fetches next.
//!
//! Invariant: the changes are made before the run reads or changes any table's tree, and before it commits.

use super::RawTable;
use crate::error::Result;
use crate::tree::batch::Changes;
use crate::tree::parts::{LaterEntries, Parts};
use std::sync::Arc;

/// A run puts off so many changes at most, for each of its trips has all their leaves.
const MOST_NOTED: usize = 24;

impl RawTable<'_> {
    /// Notes these changes for later if they would take a trip, and returns whether it has.
    pub(super) fn put_off<'a>(
        &self,
        parts: &mut dyn Parts,
        changes: impl Iterator<Item = (&'a Vec<u8>, Option<&'a Vec<u8>>)> + Clone,
    ) -> bool {
        // Only a driver that takes splits from a run has it make these changes first.
        if parts.later_splits().is_none() {
            return false;
        }
        let noted = parts.later_entries().map(|all| all.iter().map(|it| it.leaves.len()).sum::<usize>());
        let is_unique =
            |entry: &[u8]| self.schema.kept().any(|it| it.number == entry[0] && it.index.is_unique);
        if noted.is_none_or(|noted| noted + changes.clone().count() > MOST_NOTED)
            || changes.clone().any(|(entry, _)| is_unique(entry))
        {
            return false;
        }
        let leaves = Vec::from_iter(changes.clone().map(|(entry, _)| self.tree.0.hinted(entry)));
        if leaves.iter().all(|&id| parts.has_part_at_hand(id)) {
            return false;
        }
        let changes = Changes::from_iter(changes.map(|(entry, value)| (entry.clone(), value.cloned())));
        let tree = self.tree.clone();
        let make = Arc::new(move |parts: &mut dyn Parts| {
            tree.0.gather(parts, &Vec::from_iter(changes.keys().map(Vec::as_slice)), None)?;
            // A table is never moved into its root, so that stays as it is.
            tree.clone().change(parts, &changes).map(drop)
        });
        parts.later_entries().map(|all| all.push(LaterEntries { leaves, make })).is_some()
    }
}

/// Makes the changes that have been [noted for later](Parts::later_entries), in their order. If it fails they stay noted,
/// and it does no harm to make one twice.
pub(crate) fn settle_entries(parts: &mut dyn Parts) -> Result<()> {
    let noted = parts.later_entries().cloned().unwrap_or_default();
    noted.iter().try_for_each(|it| (it.make)(parts))?;
    parts.later_entries().into_iter().for_each(Vec::clear);
    Ok(())
}
