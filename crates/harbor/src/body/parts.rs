//! Collections as a run sees them: their roots are keys, and their parts hidden keys.
//!
//! A root may be deleted, overwritten, moved or found expired by any code that writes keys, and a write may be taken
//! back. So none of those places knows of parts. At its end, the run compares the roots that it found with those it leaves.

use super::tx::{Intent, Tx};
use crate::encoding::bytes::Bytes;
use crate::encoding::envelope::{Envelope, Kind};
use crate::encoding::keys::{self, Key};
use crate::error::Result;
use crate::tree::table::settle_entries;
use crate::tree::{Growth, LaterEntries, PartId, Parts, Split, garbage, id_of, settle_growth};
use harbor_core::client::Mode;
use harbor_core::planted::Bug;
use std::collections::BTreeSet;

impl Parts for Tx {
    fn part(&mut self, id: PartId, mode: Mode) -> Result<Option<Bytes>> {
        Ok(self.read(id.key(), mode)?.map(|(_, bytes)| bytes))
    }

    fn set_part(&mut self, id: PartId, bytes: Option<Bytes>) -> Result<()> {
        let existed = keys::unless_spoiled(self.part(id, Mode::Write))?.is_some();
        if !existed && bytes.is_none() {
            return Ok(());
        }
        if !existed && id != garbage::LIST && id == PartId::top(id.collection()) {
            self.founded.push(id.collection());
        }
        self.write(id.key(), bytes.as_deref().map(|bytes| (Envelope::default(), bytes)))
    }

    fn prefetch_parts(&mut self, wanted: &[(PartId, Mode)]) -> Result<()> {
        self.fetch(wanted.iter().map(|(id, mode)| (id.key(), *mode)))
    }

    fn guess_parts(&mut self, wanted: &[(PartId, Mode)]) -> Result<()> {
        self.guess(wanted.iter().map(|(id, mode)| (id.key(), *mode)))
    }

    fn peek_part(&mut self, id: PartId, mode: Mode) -> Result<Option<Bytes>> {
        self.guess_parts(&[(id, mode)])?;
        self.peek(id.key())
    }

    fn later_splits(&mut self) -> Option<&mut Vec<Split>> {
        self.later_splits.as_mut()
    }

    fn later_growth(&mut self) -> Option<&mut Vec<Growth>> {
        Some(&mut self.later_growth)
    }

    fn later_entries(&mut self) -> Option<&mut Vec<LaterEntries>> {
        Some(&mut self.later_entries)
    }

    fn has_planted(&self, bug: Bug) -> bool {
        bug.is(self.expiry.planted)
    }

    fn has_part_at_hand(&self, id: PartId) -> bool {
        self.holds(id.key())
    }

    fn draw(&mut self) -> u64 {
        self.random()
    }
}

impl Tx {
    /// What is stored under a key that has a value.
    pub(crate) fn live(&mut self, key: Key, mode: Mode) -> Result<Option<(Envelope, Bytes)>> {
        if self.value(key, Intent::Known(mode))?.is_some() { self.read(key, mode) } else { Ok(None) }
    }

    /// A spill changes nothing that a client can see, so its key keeps its mark.
    pub(crate) fn run_split(&mut self, split: &Split) -> Result<()> {
        let Some(key) = split.key().map(Key::plain) else { return split.run(self) };
        let stream = self.read(key, Mode::Write)?.filter(|(envelope, _)| envelope.kind == Kind::Stream);
        let Some((envelope, root)) = stream else { return Ok(()) };
        split.spill(self, root)?.map_or(Ok(()), |root| self.write(key, Some((envelope, &root))))
    }

    /// Makes the changes of tables' entries that it has put off. Those may ask for splits.
    pub(crate) fn settle_tables(&mut self) -> Result<()> {
        if self.later_entries.is_empty() { Ok(()) } else { settle_entries(self) }
    }

    /// For a run that is about to read something that it came with. That may be busy, so no trip should be left for later.
    #[cold]
    pub(super) fn bring_leaves(&mut self) -> Result<()> {
        let leaves = self.later_entries.iter().flat_map(|it| &it.leaves);
        self.guess_parts(&Vec::from_iter(leaves.map(|&id| (id, Mode::Write))))
    }

    /// Before its writes are committed: adds to the maps' tallies, and puts on the garbage list each large collection that
    /// this run leaves with no root.
    pub(super) fn settle_collections(&mut self) -> Result<()> {
        self.settle_tables()?;
        let has_none = self.later_growth.is_empty() && self.founded.is_empty();
        if has_none && self.was_given_only_plain_buckets() { Ok(()) } else { self.settle_some_collections() }
    }

    #[inline(never)]
    fn settle_some_collections(&mut self) -> Result<()> {
        if !self.later_growth.is_empty() {
            settle_growth(self)?;
        }
        let mut orphans = BTreeSet::from_iter(std::mem::take(&mut self.founded));
        self.changes().flat_map(|(old, _)| roots(old)).for_each(|id| _ = orphans.insert(id));
        if !orphans.is_empty() {
            self.changes().flat_map(|(_, new)| roots(new)).for_each(|id| _ = orphans.remove(&id));
        }
        for id in orphans {
            // One that has become small again has deleted its own parts.
            let top = PartId::top(id);
            if !self.has_part_at_hand(top) || keys::unless_spoiled(self.part(top, Mode::Read))?.is_some() {
                garbage::add_collection(self, id)?;
            }
        }
        Ok(())
    }
}

/// The ids of the large collections whose roots are in a bucket.
fn roots(bucket: &[u8]) -> impl Iterator<Item = u64> {
    keys::entries(bucket).flatten().filter_map(|(_, envelope, place)| id_of(envelope.kind, &bucket[place]))
}
