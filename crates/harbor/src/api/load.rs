//! Loading a table in batches, each a transaction.

use super::batches::Batches;
use super::handle::Harbor;
use crate::body::{Tx, nesting};
use crate::collections::{AnyKey, Element, Item, OrderedKey, Table};
use crate::error::{Error, Result};
use crate::tree::table::{LoadStep, RawTable, RowsWritten};
use crate::tree::{Changes, IndexEntry};
use harbor_core::client::Failure;
use std::borrow::Borrow;
use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;

/// The rows in a batch, unless that proves too large.
pub const LOAD_BATCH: usize = 10_000;
const ENTRIES_A_BATCH: usize = 50_000;

/// One load of one table. It must be [ended](Loader::end), even after a failure.
pub(crate) struct Loader {
    harbor: Harbor,
    table: Table<AnyKey, Item>,
    /// While the table's indexes wait for these entries.
    step: Option<LoadStep>,
    entries: Vec<IndexEntry>,
}

/// A load on a thread of its own, so that the next batch is encoded while one is stored.
pub struct BackgroundLoad {
    batches: mpsc::SyncSender<Changes>,
    thread: JoinHandle<Result<usize>>,
}

impl Harbor {
    /// Adds or replaces any number of rows, in batches, and blocks until all are stored. Returns how many keys were new.
    ///
    /// Each batch is atomic, and the load is not. If it fails, some rows stay, and it can be run again. It is quickest with
    /// keys that rise. If the table is empty and the rows are over 10,000, its indexes that are not unique are filled last,
    /// which is several times quicker. They answer no query until then, or if this process dies, until the next
    /// [`Harbor::build_indexes`] or load.
    pub fn load<K: OrderedKey, R: Element>(
        &self,
        table: &Table<K, R>,
        rows: impl IntoIterator<Item = impl Borrow<(K, R)>>,
    ) -> Result<usize> {
        let (load, mut rows) = (BackgroundLoad::start(self, table)?, rows.into_iter().peekable());
        let mut encoded = Ok(true);
        while matches!(encoded, Ok(true)) && rows.peek().is_some() {
            encoded = load.add(table, rows.by_ref().take(LOAD_BATCH));
        }
        let added = load.end();
        encoded.and(added)
    }
}

impl BackgroundLoad {
    pub fn start<K, R>(harbor: &Harbor, table: &Table<K, R>) -> Result<BackgroundLoad> {
        nesting::may_block()?;
        let (harbor, table, (batches, received)) = (harbor.clone(), table.of_items(), mpsc::sync_channel(1));
        let load = move || {
            let mut batches = received.iter().peekable();
            let Some(first) = batches.next() else { return Ok(0) };
            let mut loader = Loader::begin(&harbor, table, batches.peek().is_some())?;
            let added =
                [first].into_iter().chain(batches).map(|rows| loader.store(rows)).sum::<Result<usize>>();
            drop(received);
            let ended = loader.end();
            added.and_then(|added| ended.map(|()| added))
        };
        let thread =
            std::thread::Builder::new().name("harbor-load".into()).spawn(load).map_err(Error::abort)?;
        Ok(BackgroundLoad { batches, thread })
    }

    /// Returns false if an earlier batch has failed.
    pub fn add<K: OrderedKey, R: Element>(
        &self,
        table: &Table<K, R>,
        rows: impl IntoIterator<Item = impl Borrow<(K, R)>>,
    ) -> Result<bool> {
        Ok(self.batches.send(table.encode_all(rows)?).is_ok())
    }

    /// Returns how many keys were new.
    pub fn end(self) -> Result<usize> {
        drop(self.batches);
        self.thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    }
}

impl Loader {
    /// Only a large load is worth putting the indexes off.
    pub fn begin(harbor: &Harbor, table: Table<AnyKey, Item>, is_large: bool) -> Result<Loader> {
        let mut loader = Loader { harbor: harbor.clone(), table, step: None, entries: Vec::new() };
        if is_large {
            loader.step = loader.repeat(|table, tx| table.begin_load(tx))?;
        }
        Ok(loader)
    }

    /// One transaction. If any of its keys was there already, `check` may refuse it. That is not given the batch's writes.
    pub fn write(
        &mut self,
        rows: Changes,
        check: Option<impl Fn(&mut Tx) -> Result<()> + Send + Sync + 'static>,
    ) -> Result<usize> {
        let (step, table) = (self.step, self.table.untyped.clone());
        let RowsWritten { added, put_off, .. } = self.until_known(move |tx| {
            let written = table.load(tx, &rows, step)?;
            match check.as_ref().filter(|_| written.added < rows.len()) {
                Some(check) => {
                    tx.rollback();
                    check(tx).and_then(|()| table.load(tx, &rows, step))
                }
                None => Ok(written),
            }
        })?;
        // If a batch in doubt had committed, its entries are lost, and its second try was out of step.
        self.step = step.map(LoadStep::next).filter(|_| put_off.is_some());
        self.entries.extend(put_off.into_iter().flatten());
        Ok(added)
    }

    /// Leaves the table's indexes ready.
    pub fn end(mut self) -> Result<()> {
        self.entries.sort_unstable();
        let entries = Arc::new(std::mem::take(&mut self.entries));
        let mut batches = Batches::new(entries.len(), ENTRIES_A_BATCH);
        while let Some((batch, step)) = batches.current().zip(self.step) {
            let entries = entries.clone();
            match self.repeat(move |table, tx| table.add_loaded(tx, &entries[batch.clone()], step)) {
                Err(Error::Failed(Failure::TooLarge | Failure::TimeLimit)) if batches.halve() => {}
                is_in_step => {
                    self.step = is_in_step?.then_some(step.next());
                    batches.done();
                }
            }
        }
        let step = self.step;
        let unbuilt = self.repeat(move |table, _| table.end_load(step))?;
        if unbuilt.is_empty() {
            return Ok(());
        }
        let table = Table::<AnyKey, Item>::new(self.table.key());
        self.harbor.build_indexes(&unbuilt.into_iter().fold(table, Table::with_index))
    }

    fn store(&mut self, mut rows: Changes) -> Result<usize> {
        let (mut batches, mut added) = (Batches::new(rows.len(), LOAD_BATCH), 0);
        while let Some(batch) = batches.current() {
            let first = rows.iter().take(batch.len()).map(|(key, row)| (key.clone(), row.clone())).collect();
            match self.write(first, None::<fn(&mut Tx) -> Result<()>>) {
                Err(Error::Failed(Failure::TooLarge | Failure::TimeLimit)) if batches.halve() => {}
                new => {
                    added += new?;
                    (0..batches.done()).for_each(|_| _ = rows.pop_first());
                }
            }
        }
        Ok(added)
    }

    fn repeat<T: Send + 'static>(
        &self,
        work: impl Fn(&mut RawTable, &mut Tx) -> Result<T> + Send + Sync + 'static,
    ) -> Result<T> {
        let table = self.table.untyped.clone();
        self.until_known(move |tx| table.change(tx, &work))
    }

    /// Each of its transactions may be repeated.
    fn until_known<T: Send + 'static>(
        &self,
        body: impl Fn(&mut Tx) -> Result<T> + Send + Sync + 'static,
    ) -> Result<T> {
        let body = Arc::new(body);
        loop {
            let (body, root) = (body.clone(), [self.table.key()]);
            let transaction = self.harbor.transaction();
            let transaction = if self.step.is_some() { transaction.writes(root) } else { transaction };
            match transaction.run(move |tx| body(tx)) {
                Err(Error::Failed(Failure::Unknown)) => {}
                known => return known,
            }
        }
    }
}
