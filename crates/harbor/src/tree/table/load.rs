//! Loading many rows into an empty table, with the entries of its indexes put off until the end.
//!
//! Entries that come in the order of their rows fall all over an index, so each batch would rewrite most of its leaves. Put
//! off and sorted, they fill each leaf once. Meanwhile those indexes are [`IndexState::Loading`].
//!
//! Invariant: while an index is so, each row was added by a batch of its loader, and has not changed since. So the loader's
//! entries are right, with no row read again. Any other write ends that, and leaves the index to an ordinary backfill.

use super::write::{Edits, duplicate};
use super::{RawTable, RowsWritten, settle_entries};
use crate::error::{Error, Result};
use crate::tree::batch::Changes;
use crate::tree::parts::Parts;
use crate::tree::schema::{IndexEntry, IndexState, Schema, StoredIndex, key_in};
use harbor_core::client::Mode;
use serde::{Deserialize, Serialize};

/// Which step of which load is next. A table that was restored or put back does not have it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct LoadStep {
    table: Option<u64>,
    serial: u64,
}

impl LoadStep {
    pub fn next(self) -> LoadStep {
        LoadStep { serial: self.serial.wrapping_add(1), ..self }
    }
}

impl RawTable<'_> {
    /// As the handle declares it, unless it exists.
    pub fn make(&mut self, parts: &mut dyn Parts) -> Result<()> {
        if self.exists() {
            return Ok(());
        }
        let schema = self.first_schema(parts)?;
        self.found(parts, schema)
    }

    /// For each value of a unique index that one of these rows wants, and another row has: the keys of the two.
    pub fn rivals(&self, parts: &mut dyn Parts, rows: &Changes) -> Result<Vec<([Vec<u8>; 2], Error)>> {
        let mut found = Vec::new();
        for index in self.schema.kept().filter(|it| it.index.is_unique) {
            let entries =
                rows.iter().filter_map(|(key, row)| self.schema.entry(index, key, row.as_ref()?).ok());
            let (entries, values): (Vec<_>, Vec<_>) = entries.unzip();
            let held = self.tree.get_all(parts, &entries, Mode::Read)?;
            for ((entry, value), held) in entries.iter().zip(&values).zip(held) {
                let Some(held) = held.filter(|held| **held != value[..]) else { continue };
                let keys =
                    [&value[..], &held].map(|value| key_in((entry, value)).unwrap_or_default().to_vec());
                found.push((keys, duplicate(index, entry, [&held, value])));
            }
        }
        Ok(found)
    }

    /// Makes the table if need be. `None` unless it is empty, and has an index that can be put off.
    pub fn begin_load(&mut self, parts: &mut dyn Parts) -> Result<Option<LoadStep>> {
        self.make(parts)?;
        // A unique one must refuse a row at once.
        let can_wait = |it: &StoredIndex| it.state == IndexState::Ready && !it.index.is_unique;
        let is_idle = self.schema.kept().all(|it| it.state == IndexState::Ready);
        if !is_idle || !self.schema.kept().any(can_wait) || self.has_rows(parts)? {
            return Ok(None);
        }
        let serial = parts.draw();
        self.change_indexes(can_wait, |it| (it.state, it.serial) = (IndexState::Loading, serial))?;
        Ok(Some(LoadStep { table: self.root().id(), serial }))
    }

    /// As [`RawTable::write`], for many rows of which most are new. Their own parts come last, so only one trip has them.
    ///
    /// With a `step` that is still the table's, the entries that it puts off are in what it returns.
    pub fn load(
        &mut self,
        parts: &mut dyn Parts,
        rows: &Changes,
        step: Option<LoadStep>,
    ) -> Result<RowsWritten> {
        if !self.exists() {
            return self.write(parts, rows);
        }
        settle_entries(parts)?;
        let entries = Vec::from_iter(rows.keys().map(|key| self.schema.entry_by_key(key).0));
        let mut sorted = Vec::from_iter(entries.iter().map(Vec::as_slice));
        sorted.sort_unstable();
        self.fetch_paths(parts, &sorted, Mode::Write)?;
        let found = self.tree.get_at_hand(parts, &entries, Mode::Write)?;
        let known = std::iter::zip(rows.keys(), &found).filter(|(_, entry)| entry.is_some());
        let mut known = self.get(parts, &Vec::from_iter(known.map(|(key, _)| key)), Mode::Write)?.into_iter();
        let olds = Vec::from_iter(found.iter().map(|entry| entry.as_ref().and_then(|_| known.next()?)));

        let only_adds = std::iter::zip(rows.values(), &olds)
            .all(|(new, old)| old.is_none() || new.as_deref() == old.as_deref());
        let step = step.filter(|&step| only_adds && self.is_at(step));
        let written = self.write_over(parts, rows, &olds, Mode::Write, step.is_some())?;
        step.map_or(Ok(()), |step| self.go_to(step.next())).map(|()| written)
    }

    /// Adds some of the entries that were put off. Returns false, with nothing done, if that is no longer the table's step.
    pub fn add_loaded(
        &mut self,
        parts: &mut dyn Parts,
        entries: &[IndexEntry],
        step: LoadStep,
    ) -> Result<bool> {
        if !self.is_at(step) {
            return Ok(false);
        }
        let is_loading =
            |number| self.schema.kept().any(|it| it.number == number && it.state == IndexState::Loading);
        let edits = Edits::adding(entries.iter().filter(|(entry, _)| is_loading(entry[0])).cloned());
        self.apply(parts, edits, Mode::Write)?;
        self.go_to(step.next()).map(|()| true)
    }

    /// With the step after its last entries, the indexes are ready. Returns false if a backfill must finish some.
    pub fn end_load(&mut self, step: Option<LoadStep>) -> Result<bool> {
        if step.is_some_and(|step| self.is_at(step)) {
            self.change_indexes(is_loading, |it| it.state = IndexState::Ready)?;
        }
        Ok(self.left_by_loads().next().is_none())
    }

    pub(super) fn left_by_loads(&self) -> impl Iterator<Item = &StoredIndex> {
        self.schema.kept().filter(|it| it.state != IndexState::Ready && !it.index.is_unique)
    }

    /// For whoever else writes, or builds an index.
    pub(super) fn interrupt_load(&mut self) -> Result<()> {
        self.change_indexes(is_loading, |it| it.state = IndexState::Building)
    }

    fn is_at(&self, step: LoadStep) -> bool {
        self.root().id() == step.table
            && self.schema.kept().any(|it| is_loading(it) && it.serial == step.serial)
    }

    fn go_to(&mut self, step: LoadStep) -> Result<()> {
        self.change_indexes(is_loading, |it| it.serial = step.serial)
    }

    /// The root is left alone if there is no such index.
    pub(super) fn change_indexes(
        &mut self,
        is_one: impl Fn(&StoredIndex) -> bool,
        change: impl FnMut(&mut StoredIndex),
    ) -> Result<()> {
        if !self.schema.indexes.iter().any(&is_one) {
            return Ok(());
        }
        let mut schema = Schema::clone(&self.schema);
        schema.indexes.iter_mut().filter(|it| is_one(it)).for_each(change);
        self.set_schema(schema)
    }
}

fn is_loading(stored: &StoredIndex) -> bool {
    stored.state == IndexState::Loading
}
