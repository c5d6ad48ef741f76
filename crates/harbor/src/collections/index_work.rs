//! Building or dropping a table's indexes, as a series of transactions. A driver runs them.

use super::table::{Table, TableHandle};
use crate::body::Tx;
use crate::error::{Error, Result};
use crate::tree::table::{Backfill, RawTable};
use harbor_core::client::Failure;

/// The rows that one transaction adds to an index, or the entries that it removes, unless that proves too large.
const BATCH: usize = 1000;

/// The next transaction of such a series. It may be run again, and the series may be given up at any point.
#[derive(Clone)]
pub struct IndexWork {
    table: TableHandle,
    step: IndexStep,
    /// Finds the next index to build, if there is one.
    choose: fn(&mut RawTable, &mut Tx) -> Result<Option<Backfill>>,
    batch: usize,
}

#[derive(Clone)]
enum IndexStep {
    Drop(String),
    /// Of all indexes that are dropped, whoever began that.
    Purge,
    Begin,
    /// The page after this one.
    List(Backfill),
    Fill {
        last: Backfill,
        page: Backfill,
    },
    Finish(Backfill),
    GiveUp(Backfill),
}

impl IndexWork {
    /// Builds those that the handle declares.
    pub fn to_build<K, R>(table: &Table<K, R>) -> IndexWork {
        let choose = |table: &mut RawTable, tx: &mut Tx| table.begin_backfill(tx);
        IndexWork { table: table.untyped.clone(), step: IndexStep::Begin, choose, batch: BATCH }
    }

    /// Fills those that loads have left unfinished. It adds no index, and makes no table.
    pub(crate) fn to_finish<K, R>(table: &Table<K, R>) -> IndexWork {
        IndexWork { choose: |table, _| table.resume_backfill(), ..IndexWork::to_build(table) }
    }

    /// Removes the entries of those that are dropped.
    pub(crate) fn to_purge<K, R>(table: &Table<K, R>) -> IndexWork {
        IndexWork { step: IndexStep::Purge, ..IndexWork::to_build(table) }
    }

    /// Drops one.
    pub fn to_drop<K, R>(table: &Table<K, R>, index: &str) -> IndexWork {
        IndexWork { step: IndexStep::Drop(index.into()), ..IndexWork::to_build(table) }
    }

    /// So that a small table takes many steps.
    #[cfg(any(test, feature = "simulation"))]
    #[must_use]
    pub fn in_batches_of(self, batch: usize) -> IndexWork {
        IndexWork { batch, ..self }
    }

    /// The transaction's body. `None` if it was the last.
    pub fn run(&self, tx: &mut Tx) -> Result<Option<IndexWork>> {
        let step = self.table.change(tx, |table, tx| self.take_step(table, tx))?;
        Ok(step.map(|step| IndexWork { step, ..self.clone() }))
    }

    /// What follows if its transaction has failed so, and whether the series is to end with that error even so.
    pub fn after_failure(&self, error: &Error) -> Option<(IndexWork, bool)> {
        let next = |step, batch| IndexWork { step, batch, ..self.clone() };
        let too_large = matches!(error, Error::Failed(Failure::TooLarge)) && self.batch > 1;
        match (&self.step, error) {
            (IndexStep::Fill { last, .. }, _) if too_large => {
                Some((next(IndexStep::List(last.clone()), self.batch / 2), false))
            }
            (IndexStep::Fill { page, .. }, Error::Duplicate { .. } | Error::Table { .. }) => {
                Some((next(IndexStep::GiveUp(page.clone()), self.batch), true))
            }
            (_, Error::Failed(Failure::Unknown)) => Some((self.clone(), false)),
            _ => None,
        }
    }

    fn take_step(&self, table: &mut RawTable, tx: &mut Tx) -> Result<Option<IndexStep>> {
        Ok(Some(match &self.step {
            IndexStep::Drop(name) => table.drop_index(name).map(|()| IndexStep::Purge)?,
            IndexStep::Purge => {
                tx.handle().note_removal();
                return Ok(table.purge(tx, self.batch)?.then_some(IndexStep::Purge));
            }
            IndexStep::Begin => (self.choose)(table, tx)?.map_or(IndexStep::Purge, IndexStep::List),
            IndexStep::List(last) => match table.next_page(tx, last, self.batch)? {
                Some(page) => IndexStep::Fill { last: last.clone(), page },
                None => IndexStep::Begin,
            },
            IndexStep::Fill { page, .. } => match table.fill(tx, page)? {
                false => IndexStep::Begin,
                true if page.is_at_end() => IndexStep::Finish(page.clone()),
                true => IndexStep::List(page.clone()),
            },
            IndexStep::Finish(backfill) => table.end_backfill(backfill, true).map(|()| IndexStep::Begin)?,
            IndexStep::GiveUp(backfill) => table.end_backfill(backfill, false).map(|()| IndexStep::Purge)?,
        }))
    }
}
