//! Entries that come before a stream's last. Each goes where its neighbours are, so the root's still follow the tree's.

use super::Records;
use crate::error::Result;
use crate::tree::batch::{Changes, changed};
use crate::tree::parts::Parts;

impl Records {
    /// Adds or replaces them.
    pub fn insert(&mut self, parts: &mut dyn Parts, entries: Changes) -> Result<()> {
        let size = |value: &Option<Vec<u8>>| value.as_ref().map_or(0, Vec::len);
        entries.iter().try_for_each(|(key, value)| self.root().check_room(key.len() + size(value)))?;
        // Those count by their ranks, and a new entry could come among them.
        self.free_trimmed(parts)?;
        // The tree may once have had later ids than the root has now, if the last id was set back.
        let first_recent = self.first_recent_entry();
        let (older, recent): (Changes, Changes) = entries.into_iter().partition(|(key, _)| {
            self.may_be_older(key) && matches!(self.recent.search(key), (at, None) if at == first_recent)
        });
        if let Some(largest) = older.values().map(size).max() {
            self.head.older.entries += self.tree.change(parts, &older)?.unsigned_abs();
            self.head.older.largest_entry_bytes = self.head.older.largest_entry_bytes.max(largest);
            self.note_tree(parts)?;
        }
        let edits = Vec::from_iter(recent.iter().map(|(key, value)| (&key[..], value.as_deref())));
        if !edits.is_empty() {
            self.recent = changed(&self.recent, &edits);
        }
        Ok(())
    }
}
