//! Changing rows, and their entries with them.

use super::{RawTable, settle_entries};
use crate::encoding::bytes::Bytes;
use crate::error::{Error, Result};
use crate::tree::batch::Changes;
use crate::tree::gather::MOST_GUESSED;
use crate::tree::parts::{PartId, Parts};
use crate::tree::schema::{IndexEntry, IndexState, MAX_INDEXED_BYTES, StoredIndex, key_in, shown};
use harbor_core::client::Mode;
use harbor_core::planted::Bug;
use std::collections::BTreeMap;
use std::sync::Arc;

/// What a write has done.
#[derive(Default)]
pub(crate) struct RowsWritten {
    pub added: usize,
    pub removed: usize,
    /// Whether it has changed any entry of the tree.
    pub used_tree: bool,
    /// If it was a step of a [load](super::LoadStep): the entries that it has not added.
    pub put_off: Option<Vec<IndexEntry>>,
}

/// The entries that are to go, and those that are to come.
#[derive(Default)]
pub(super) struct Edits {
    gone: Vec<IndexEntry>,
    new: BTreeMap<Vec<u8>, Vec<u8>>,
}

impl RawTable<'_> {
    /// For a write of rows that have not been read: the leaves that they need if they are new, and few. None if the last
    /// such write needed none.
    pub fn foresee_new(&self, rows: &Changes) -> Vec<(PartId, Mode)> {
        let mut wanted = Vec::new();
        let known = self.root().hints.as_ref().zip(self.root().id());
        if rows.len() * (2 + self.schema.indexes.len()) > MOST_GUESSED
            || known.is_some_and(|(hints, id)| !hints.blind_writes_use_tree(id))
        {
            return wanted;
        }
        for (key, row) in rows.iter().filter_map(|(key, row)| Some((key, row.as_ref()?))) {
            let entries = self.schema.kept().filter_map(|index| self.schema.entry(index, key, row).ok());
            let entries = entries.chain([self.schema.entry_by_key(key)]);
            wanted.extend(entries.map(|(entry, _)| (self.tree.0.hinted(&entry), Mode::Write)));
        }
        wanted
    }

    /// Tells [`RawTable::foresee_new`] what such a write has done.
    pub fn learn_blind_write(&self, written: &RowsWritten) {
        if let Some((hints, id)) = self.root().hints.as_ref().zip(self.root().id()) {
            hints.learn_blind_write(id, written.used_tree);
        }
    }

    /// Stores each row, or with `None` removes it. If any is refused, it writes nothing.
    pub fn write(&mut self, parts: &mut dyn Parts, rows: &Changes) -> Result<RowsWritten> {
        if !self.exists() {
            self.schema = Arc::new(self.first_schema(parts)?);
        }
        let olds = self.get(parts, &Vec::from_iter(rows.keys()), Mode::Write)?;
        self.write_over(parts, rows, &olds, Mode::Read, false)
    }

    /// The same, given the old rows. The tree's inner nodes are fetched in the mode `inner`.
    pub(super) fn write_over(
        &mut self,
        parts: &mut dyn Parts,
        rows: &Changes,
        olds: &[Option<Bytes>],
        inner: Mode,
        puts_off: bool,
    ) -> Result<RowsWritten> {
        // The program counts on these to refuse duplicates, which no removal makes.
        let stores_rows = rows.values().any(Option::is_some);
        for index in self.declared.indexes.iter().filter(|index| index.is_unique && stores_rows) {
            self.ready_index(&index.name)?;
        }
        let mut edits = Edits { gone: self.left_behind(parts, rows, olds)?, ..Edits::default() };
        let mut written = RowsWritten { put_off: puts_off.then(Vec::new), ..RowsWritten::default() };
        let changed = std::iter::zip(rows, olds).filter(|((_, new), old)| new.as_deref() != old.as_deref());
        for ((key, new), old) in changed.clone() {
            check_key(key).map_err(|problem| self.refusal(problem))?;
            self.root().check_room(key.len() + new.as_ref().map_or(0, Vec::len))?;
            if old.is_some() != new.is_some() {
                let entry = self.schema.entry_by_key(key);
                if new.is_some() {
                    edits.new.extend([entry])
                } else {
                    edits.gone.push(entry)
                }
                written.added += usize::from(new.is_some());
                written.removed += usize::from(old.is_some());
            }
            for index in self.schema.kept() {
                // An index that is being built may have yet to meet an old row that it cannot hold.
                let was = old.as_ref().and_then(|row| self.schema.entry(index, key, row).ok());
                let is = new.as_ref().map(|row| self.schema.entry(index, key, row));
                let is = is.transpose().map_err(|problem| self.refusal(problem))?;
                if let Some(put_off) = written.put_off.as_mut().filter(|_| index.state == IndexState::Loading)
                {
                    put_off.extend(is);
                } else if was != is {
                    edits
                        .gone
                        .extend(was.filter(|_| is.is_none() || !parts.has_planted(Bug::LeaveOldIndexEntry)));
                    is.map_or(Ok(()), |entry| edits.add(index, entry))?;
                }
            }
        }
        written.used_tree = edits.gone.len() + edits.new.len() > 0;
        if !self.exists() && written.used_tree {
            self.found(parts, (*self.schema).clone())?;
            parts.prefetch_new_parts(&self.foresee_rows(rows.keys(), Mode::Write))?;
        }
        if inner == Mode::Write || !self.put_off(parts, edits.in_order()) {
            self.apply(parts, edits, inner)?;
        }
        if !puts_off && changed.clone().next().is_some() && !parts.has_planted(Bug::WriteUnseenByLoad) {
            self.interrupt_load()?;
        }
        if written.added > 0 && !self.schema.has_types() {
            self.take_declared_types()?;
        }
        // A load has yet to fetch those that are new.
        if inner == Mode::Write {
            parts
                .prefetch_parts(&self.foresee_rows(changed.clone().map(|((key, _), _)| key), Mode::Write))?;
        }
        for ((key, new), _) in changed {
            let leaf = self.rows_beside(parts, key, Mode::Write)?;
            let (at, old) = leaf.search(key);
            let leaf = leaf
                .splice(at..at + usize::from(old.is_some()), new.as_ref().map(|row| (&key[..], &row[..])));
            parts.set_part(self.row_part(key), (leaf.len() > 0).then_some(leaf.bytes))?;
        }
        Ok(written)
    }

    /// The entries in the order by key of the rows that are to be removed, and are gone already. Format 31 could leave such.
    fn left_behind(
        &self,
        parts: &mut dyn Parts,
        rows: &Changes,
        olds: &[Option<Bytes>],
    ) -> Result<Vec<IndexEntry>> {
        let missing = std::iter::zip(rows, olds).filter(|((_, new), old)| new.is_none() && old.is_none());
        let entries = Vec::from_iter(missing.map(|((key, _), _)| self.schema.entry_by_key(key)));
        if entries.is_empty() || !self.exists() {
            return Ok(Vec::new());
        }
        settle_entries(parts)?;
        let found =
            self.tree.get_all(parts, &Vec::from_iter(entries.iter().map(|it| it.0.clone())), Mode::Read)?;
        Ok(std::iter::zip(entries, found).filter_map(|(entry, found)| found.map(|_| entry)).collect())
    }

    /// It fails before it writes, if another row has a value of a unique index.
    pub(super) fn apply(
        &mut self,
        parts: &mut dyn Parts,
        Edits { gone, new }: Edits,
        inner: Mode,
    ) -> Result<()> {
        let mut keys =
            Vec::from_iter(gone.iter().map(|(entry, _)| entry).chain(new.keys()).map(Vec::as_slice));
        if keys.is_empty() {
            return Ok(());
        }
        keys.sort_unstable();
        if keys.len() <= MOST_GUESSED {
            self.tree.0.gather(parts, &keys, None)?;
        } else {
            self.fetch_paths(parts, &keys, inner)?;
        }
        settle_entries(parts)?;
        let unique = |entry: &[u8]| self.schema.kept().find(|it| it.number == entry[0] && it.index.is_unique);
        let mut changes = Changes::new();
        for (entry, value) in gone {
            // While a unique index is built, another row may have the entry that this one would have got.
            if unique(&entry).is_none()
                || self.tree.get_in_mode(parts, &entry, Mode::Write)?.as_deref() == Some(&value)
            {
                changes.insert(entry, None);
            }
        }
        for (entry, value) in new {
            if let Some(index) = unique(&entry).filter(|_| !changes.contains_key(&entry))
                && let Some(other) =
                    self.tree.get_in_mode(parts, &entry, Mode::Write)?.filter(|it| **it != value[..])
            {
                return Err(duplicate(index, &entry, [&other, &value]));
            }
            changes.insert(entry, Some(value));
        }
        self.tree.change(parts, &changes).map(drop)
    }

    /// The leaves of many sorted entries, for writing. Inner nodes that are only read take another trip if they change.
    pub(super) fn fetch_paths(&self, parts: &mut dyn Parts, entries: &[&[u8]], inner: Mode) -> Result<()> {
        parts.prefetch_parts(&self.tree.0.hinted_paths(entries, inner))?;
        self.tree.prefetch_paths(parts, entries, Mode::Write)
    }
}

impl Edits {
    pub fn adding(entries: impl Iterator<Item = IndexEntry>) -> Edits {
        Edits { gone: Vec::new(), new: entries.collect() }
    }

    /// Each entry with its new value.
    fn in_order(&self) -> impl Iterator<Item = (&Vec<u8>, Option<&Vec<u8>>)> + Clone {
        let gone = self.gone.iter().map(|(entry, _)| entry).filter(|entry| !self.new.contains_key(*entry));
        gone.map(|entry| (entry, None)).chain(self.new.iter().map(|(entry, value)| (entry, Some(value))))
    }

    pub fn add(&mut self, index: &StoredIndex, (entry, value): IndexEntry) -> Result<()> {
        if let Some(other) = self.new.get(&entry).filter(|&other| *other != value) {
            return Err(duplicate(index, &entry, [other, &value]));
        }
        self.new.insert(entry, value);
        Ok(())
    }
}

pub(super) fn check_key(key: &[u8]) -> Result<(), String> {
    let fits = key.len() <= MAX_INDEXED_BYTES;
    if fits { Ok(()) } else { Err(format!("a row's key cannot have over {MAX_INDEXED_BYTES} bytes")) }
}

pub(super) fn duplicate(stored: &StoredIndex, entry: &[u8], values: [&[u8]; 2]) -> Error {
    let rows = values.map(|value| shown(key_in((entry, value)).unwrap_or_default())).join(" and ");
    Error::Duplicate { index: stored.index.name.clone(), rows }
}
