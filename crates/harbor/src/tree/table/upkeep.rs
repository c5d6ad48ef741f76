//! Adding and dropping an index while others write. Each method is one transaction's step, and may be repeated.
//!
//! A new index is first listed as building. Every later writer keeps it, so a [`Backfill`] need only visit the rows that
//! were there before. It may list their keys in one transaction, and add their entries in another. A dropped index is
//! first marked so, and then its entries are purged. One that needs other entries is built again beside itself, and is in
//! use until that is done.

use super::write::Edits;
use super::{RawTable, settle_entries};
use crate::error::Result;
use crate::tree::parts::Parts;
use crate::tree::range::Direction;
use crate::tree::schema::{BY_KEY, Index, IndexState, PREFIX_BYTES, Schema, StoredIndex};
use crate::tree::spans::Spans;
use harbor_core::client::Mode;

/// One index of one table. A table that is cleared, restored or replaced has another id.
#[derive(Clone, Copy, PartialEq)]
struct IndexId {
    table: Option<u64>,
    number: u8,
    serial: u64,
}

/// How far the building of an index has got.
#[derive(Clone)]
pub(crate) struct Backfill {
    index: IndexId,
    /// The entries of the rows that come next, in the order by key.
    page: Vec<Vec<u8>>,
    is_last_page: bool,
}

impl Backfill {
    /// Whether no row comes after its page.
    pub fn is_at_end(&self) -> bool {
        self.is_last_page
    }
}

impl RawTable<'_> {
    /// Makes the table if need be, stores the declared types, and lists the first declared index that it lacks. `None` if all are ready.
    pub fn begin_backfill(&mut self, parts: &mut dyn Parts) -> Result<Option<Backfill>> {
        self.first_schema(parts)?;
        self.make(parts)?;
        self.take_declared_types()?;
        self.interrupt_load()?;
        for index in &self.declared.indexes {
            let stored = &self.list(parts, index)?.clone();
            if stored.state == IndexState::Building {
                return Ok(Some(self.backfill_of(stored)));
            }
        }
        // Another program began these, to replace what this one declares, and may be gone. If not, it begins again.
        // Only a build's last step drops them, so two builds cannot undo each other for ever.
        let declared = self.declared;
        let is_rival =
            |it: &StoredIndex| it.state == IndexState::Building && declared.index(&it.index.name).is_some();
        self.change_indexes(is_rival, |it| it.state = IndexState::Dropped).map(|()| None)
    }

    /// The first index that a load may have left unfinished.
    pub fn resume_backfill(&mut self) -> Result<Option<Backfill>> {
        self.interrupt_load()?;
        Ok(self.left_by_loads().next().map(|stored| self.backfill_of(stored)))
    }

    /// Goes on to at most so many further rows. It only reads. `None` if that index is no longer being built.
    pub fn next_page(
        &self,
        parts: &mut dyn Parts,
        backfill: &Backfill,
        rows: usize,
    ) -> Result<Option<Backfill>> {
        if self.in_state(backfill.index, IndexState::Building).is_none() {
            return Ok(None);
        }
        let start = backfill.page.last().map_or(vec![BY_KEY], |last| [last, &[0][..]].concat());
        let page = self.entries(parts, (&start, &[BY_KEY + 1]), rows)?;
        Ok(Some(Backfill { index: backfill.index, is_last_page: page.len() < rows, page }))
    }

    /// Adds the entries of the rows on its page, as they are now. Returns false, with nothing done, if the table under this
    /// key is not building that index. It may be again later, if the table was only renamed.
    pub fn fill(&mut self, parts: &mut dyn Parts, backfill: &Backfill) -> Result<bool> {
        let Some(index) = self.in_state(backfill.index, IndexState::Building) else { return Ok(false) };
        let keys =
            Vec::from_iter(backfill.page.iter().map(|entry| entry.get(PREFIX_BYTES..).unwrap_or_default()));
        let mut edits = Edits::default();
        for (key, row) in std::iter::zip(&keys, self.get(parts, &keys, Mode::Read)?) {
            let Some(row) = row else { continue };
            edits
                .add(index, self.schema.entry(index, key, &row).map_err(|problem| self.refusal(problem))?)?;
        }
        self.apply(parts, edits, Mode::Read).map(|()| true)
    }

    /// Once its last page is filled, the index is ready. If it cannot be built, it is dropped.
    pub fn end_backfill(&mut self, backfill: &Backfill, is_filled: bool) -> Result<()> {
        match self.in_state(backfill.index, IndexState::Building) {
            Some(_) => self.set_state(
                backfill.index.number,
                if is_filled { IndexState::Ready } else { IndexState::Dropped },
            ),
            None => Ok(()),
        }
    }

    pub fn drop_index(&mut self, name: &str) -> Result<()> {
        let exists = self.exists();
        let is_it = |it: &StoredIndex| exists && it.index.name == name && it.state != IndexState::Dropped;
        self.change_indexes(is_it, |it| it.state = IndexState::Dropped)
    }

    /// Removes at most so many entries of a dropped index, and with the last of them the index. Returns whether there was one.
    pub fn purge(&mut self, parts: &mut dyn Parts, entries: usize) -> Result<bool> {
        let mut indexes = self.schema.indexes.iter();
        let Some(&StoredIndex { number, .. }) = indexes.find(|it| it.state == IndexState::Dropped) else {
            return Ok(false);
        };
        let doomed = self.entries(parts, (&[number], &[number, u8::MAX]), entries)?;
        if doomed.len() < entries {
            let mut schema = Schema::clone(&self.schema);
            schema.indexes.retain(|stored| stored.number != number);
            self.set_schema(schema)?;
        }
        self.tree.change(parts, &doomed.into_iter().map(|entry| (entry, None)).collect()).map(|_| true)
    }

    pub(super) fn has_rows(&self, parts: &mut dyn Parts) -> Result<bool> {
        Ok(!self.entries(parts, (&[BY_KEY], &[BY_KEY + 1]), 1)?.is_empty())
    }

    /// The stored index that has, or is getting, the entries that this declared one needs. It adds one if there is none.
    fn list(&mut self, parts: &mut dyn Parts, declared: &Index) -> Result<&StoredIndex> {
        if self.schema.named(&declared.name).is_some() {
            self.index(&declared.name)?;
        }
        let serves = |it: &StoredIndex| {
            it.state != IndexState::Dropped
                && it.index.name == declared.name
                && it.index.has_entries_for(declared)
        };
        let mut schema = Schema::clone(&self.schema);
        if let Some(stored) = schema.indexes.iter_mut().find(|it| serves(it)) {
            stored.index = stored.index.updated(declared);
        } else {
            // What a handle does not say of a field stays as it is.
            let mut index = declared.clone();
            let olds = schema.named(&declared.name).into_iter().flat_map(|it| &it.index.fields);
            for (new, old) in index.fields.iter_mut().zip(olds).filter(|(new, _)| !new.sorting.knows_times())
            {
                new.sorting = old.sorting;
            }
            let added = schema.add(&index.updated(declared), parts.draw(), IndexState::Building);
            added.map_err(|problem| self.refusal(problem))?;
        }
        if schema.indexes != self.schema.indexes {
            self.set_schema(schema)?;
        }
        Ok(self.schema.indexes.iter().find(|it| serves(it)).expect("it was found or added"))
    }

    /// The first entries within these bounds, stripe after stripe.
    fn entries(&self, parts: &mut dyn Parts, bounds: (&[u8], &[u8]), limit: usize) -> Result<Vec<Vec<u8>>> {
        settle_entries(parts)?;
        let found =
            Spans::new([[]].into_iter(), bounds, Direction::Forward, limit).read(&self.tree.0, parts)?;
        Ok(found.iter().map(|(entry, _)| entry.to_vec()).collect())
    }

    fn backfill_of(&self, stored: &StoredIndex) -> Backfill {
        Backfill { index: self.identity(stored), page: Vec::new(), is_last_page: false }
    }

    fn identity(&self, stored: &StoredIndex) -> IndexId {
        IndexId { table: self.root().id(), number: stored.number, serial: stored.serial }
    }

    fn in_state(&self, index: IndexId, state: IndexState) -> Option<&StoredIndex> {
        self.schema.indexes.iter().find(|stored| self.identity(stored) == index && stored.state == state)
    }

    fn set_state(&mut self, number: u8, state: IndexState) -> Result<()> {
        self.change_indexes(|stored| stored.number == number, |stored| stored.state = state)
    }
}
