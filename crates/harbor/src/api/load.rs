//! Loading a table in batches. Each of its transactions commits [once](Harbor::once) at most.

use super::batches::Batches;
use super::handle::Harbor;
use crate::body::{Tx, nesting};
use crate::collections::{AnyKey, Element, IndexWork, Item, OrderedKey, Table};
use crate::encoding::typed::Storable;
use crate::encoding::value_type::TableTypes;
use crate::error::{Error, Result};
use crate::tree::table::{LoadStep, RawTable};
use crate::tree::{Changes, IndexEntry};
use harbor_core::client::Failure;
use parking_lot::Mutex;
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
    /// If the rows were checked by the table's types, and so belong only in a table that has these.
    types: Option<Arc<TableTypes>>,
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
    /// Each batch is atomic, and the load is not. No batch is stored twice. If it fails, some rows stay, and it can be run again.
    /// It is quickest with keys that rise. If the table is empty and the rows are over 10,000, its indexes that are not unique are filled last,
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
            let mut loader = Loader::begin(&harbor, table, None, batches.peek().is_some())?;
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
    pub fn begin(
        harbor: &Harbor,
        table: Table<AnyKey, Item>,
        types: Option<TableTypes>,
        is_large: bool,
    ) -> Result<Loader> {
        let (types, entries) = (types.map(Arc::new), Vec::new());
        let mut loader = Loader { harbor: harbor.clone(), table, types, step: None, entries };
        if is_large {
            let types = loader.types.clone();
            loader.step = loader.change(move |table, tx| {
                must_have(table, types.as_deref()).and_then(|()| table.begin_load(tx))
            })?;
        }
        Ok(loader)
    }

    /// One transaction. If any of its keys was there already, `check` may refuse it. That is not given the batch's writes.
    pub fn write(
        &mut self,
        rows: Changes,
        check: Option<impl Fn(&mut Tx) -> Result<()> + Send + Sync + 'static>,
    ) -> Result<usize> {
        let (step, table, types) = (self.step, self.table.untyped.clone(), self.types.clone());
        // The entries are too many for a receipt, which has only the number of the run that made them.
        let last_run = Arc::new(Mutex::new((0_u64, None)));
        let runs = last_run.clone();
        let (added, run) = self.once(move |tx| {
            must_have(&table.open(tx, |_| Vec::new())?, types.as_deref())?;
            let untouched = tx.savepoint();
            let mut written = table.load(tx, &rows, step)?;
            if let Some(check) = check.as_ref().filter(|_| written.added < rows.len()) {
                tx.rollback_to(untouched);
                written = check(tx).and_then(|()| table.load(tx, &rows, step))?;
            }
            let mut last = runs.lock();
            *last = (last.0 + 1, written.put_off);
            Ok((written.added, last.0))
        })?;
        let (last, put_off) = std::mem::take(&mut *last_run.lock());
        // Without them it is out of step, and a backfill finishes the indexes.
        let put_off = put_off.filter(|_| last == run);
        self.step = step.map(LoadStep::next).filter(|_| put_off.is_some());
        self.entries.extend(put_off.into_iter().flatten());
        Ok(added)
    }

    /// Leaves those indexes ready that the table still has.
    pub fn end(mut self) -> Result<()> {
        self.entries.sort_unstable();
        let entries = Arc::new(std::mem::take(&mut self.entries));
        let mut batches = Batches::new(entries.len(), ENTRIES_A_BATCH);
        while let Some((batch, step)) = batches.current().zip(self.step) {
            let entries = entries.clone();
            match self.change(move |table, tx| table.add_loaded(tx, &entries[batch.clone()], step)) {
                Err(Error::Failed(Failure::TooLarge | Failure::TimeLimit)) if batches.halve() => {}
                is_in_step => {
                    self.step = is_in_step?.then_some(step.next());
                    batches.done();
                }
            }
        }
        let step = self.step;
        let are_ready = self.change(move |table, _| table.end_load(step))?;
        if are_ready { Ok(()) } else { self.harbor.work_through(IndexWork::to_finish(&self.table)) }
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

    fn change<T: Storable + Send + 'static>(
        &self,
        work: impl Fn(&mut RawTable, &mut Tx) -> Result<T> + Send + Sync + 'static,
    ) -> Result<T> {
        let table = self.table.untyped.clone();
        self.once(move |tx| table.change(tx, &work))
    }

    fn once<T: Storable + Send + 'static>(
        &self,
        body: impl Fn(&mut Tx) -> Result<T> + Send + Sync + 'static,
    ) -> Result<T> {
        self.harbor.once(self.step.map(|_| self.table.key()).as_slice(), body)
    }
}

fn must_have(table: &RawTable, types: Option<&TableTypes>) -> Result<()> {
    match types.is_none_or(|types| table.exists() && table.types() == types) {
        true => Ok(()),
        false => Err(Error::abort(
            "the table has been deleted, or has got another type, since its rows were checked",
        )),
    }
}
