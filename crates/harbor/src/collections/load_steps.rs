//! The transactions of a [load](crate::Harbor::load), one by one, for a driver whose threads cannot block.

use super::{Element, OrderedKey, Table};
use crate::body::Tx;
use crate::error::Result;
use crate::tree::IndexEntry;
use crate::tree::table::LoadStep;

/// How far a load has come. Each transaction returns the next, and may be run again.
#[derive(Clone)]
pub struct TableLoad {
    step: Option<LoadStep>,
    entries: Vec<IndexEntry>,
}

impl TableLoad {
    pub fn begin<K, R>(tx: &mut Tx, table: &Table<K, R>) -> Result<TableLoad> {
        let step = table.untyped.change(tx, |table, tx| table.begin_load(tx))?;
        Ok(TableLoad { step, entries: Vec::new() })
    }

    pub fn add<K: OrderedKey, R: Element>(
        &self,
        tx: &mut Tx,
        table: &Table<K, R>,
        rows: &[(K, R)],
    ) -> Result<TableLoad> {
        let put_off = table.untyped.load(tx, &table.encode_all(rows)?, self.step)?.put_off;
        let step = self.step.map(LoadStep::next).filter(|_| put_off.is_some());
        Ok(TableLoad {
            step,
            entries: self.entries.iter().cloned().chain(put_off.into_iter().flatten()).collect(),
        })
    }

    pub fn add_entries<K, R>(&self, tx: &mut Tx, table: &Table<K, R>) -> Result<TableLoad> {
        let Some(step) = self.step else { return Ok(self.clone()) };
        let mut entries = self.entries.clone();
        entries.sort_unstable();
        let is_in_step = table.untyped.change(tx, |table, tx| table.add_loaded(tx, &entries, step))?;
        Ok(TableLoad { step: is_in_step.then_some(step.next()), entries: Vec::new() })
    }

    /// Returns whether the indexes are ready, and need no backfill.
    pub fn end<K, R>(&self, tx: &mut Tx, table: &Table<K, R>) -> Result<bool> {
        table.untyped.change(tx, |table, _| table.end_load(self.step))
    }
}
