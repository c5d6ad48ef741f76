//! Writing what an import has checked, in batches.
//!
//! Invariants:
//! - Nothing is written until the cluster has been [compared](Load::compare) with every line.
//! - Each batch commits [once](Harbor::once) at most.
//! - Only the transaction that makes a collection gives it the file's expiry.

use super::line::Definition;
use super::sequences::{QueueLoad, StreamLoad};
use super::wanted::{Existing, Wanted, of_another_kind, unfit};
use crate::api::Harbor;
use crate::api::batches::Batches;
use crate::api::in_batches;
use crate::api::load::{LOAD_BATCH, Loader};
use crate::body::Tx;
use crate::collections::{AnyKey, Item, Map, Table};
use crate::encoding::envelope::{Envelope, Kind};
use crate::encoding::keys::Key;
use crate::error::{Error, Result};
use harbor_core::client::{Failure, Mode};
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

const KEYS_A_BATCH: usize = 1000;
/// So many jobs run side by side. The batches of one collection would want the same leaves, and go one at a time.
const THREADS: usize = 16;

/// An import whose lines have all passed.
pub struct Load {
    harbor: Harbor,
    existing: Existing,
    jobs: Vec<Arc<LoadJob>>,
}

/// A [`Load`] against which the cluster has nothing to say.
pub struct ComparedLoad {
    load: Load,
    pub findings: LoadFindings,
}

/// What a comparison has found that stops nothing.
#[derive(Default)]
pub struct LoadFindings {
    /// The keys that are there already, and so do not get the file's expiry.
    pub keep_expiry: Vec<Vec<u8>>,
    /// The keys that say how far an earlier run had come with a queue.
    pub resumed: Vec<Vec<u8>>,
    /// By the name of a table, the places of the rows that pass a unique value to one another.
    swaps: BTreeMap<Vec<u8>, BTreeSet<usize>>,
}

/// A collection, or some plain keys.
pub(super) struct LoadJob {
    pub name: Vec<u8>,
    /// The first that names it.
    pub line: usize,
    pub target: Destination,
    /// In the order of their stored keys.
    pub items: Vec<Wanted>,
    pub expires: Option<i64>,
}

pub(super) enum Destination {
    Keys,
    /// With the definition by which its rows were checked.
    Table {
        table: Table<AnyKey, Item>,
        definition: Definition,
        is_new: bool,
    },
    Map(Map<AnyKey, Item>),
    Queue(QueueLoad),
    Stream(StreamLoad),
}

impl Load {
    pub(super) fn new(
        harbor: Harbor,
        existing: Existing,
        mut keys: impl ExactSizeIterator<Item = Wanted>,
        collections: impl Iterator<Item = LoadJob>,
    ) -> Load {
        let keys = std::iter::from_fn(|| {
            let items = Vec::from_iter(keys.by_ref().take(KEYS_A_BATCH));
            let line = items.first()?.line;
            Some(LoadJob { name: Vec::new(), line, target: Destination::Keys, items, expires: None })
        });
        Load { harbor, existing, jobs: keys.chain(collections).map(Arc::new).collect() }
    }

    /// How many values it has.
    pub fn value_count(&self) -> usize {
        self.jobs.iter().map(|job| job.items.len()).sum()
    }

    /// It writes nothing, and fails with the number of a line that the cluster would refuse. `progress` is told the size of
    /// each batch that is done.
    pub fn compare(self, progress: impl Fn(usize) + Sync) -> Result<ComparedLoad> {
        let findings = Mutex::<LoadFindings>::default();
        self.for_each_job(|job| {
            let found = job.compare(&self.harbor, self.existing, &progress)?;
            findings.lock().extend(found);
            Ok(())
        })?;
        Ok(ComparedLoad { load: self, findings: findings.into_inner() })
    }

    fn for_each_job(&self, run: impl Fn(&Arc<LoadJob>) -> Result<()> + Sync) -> Result<()> {
        // The collections come last, and take longest.
        let (jobs, outcome) = (Mutex::new(self.jobs.iter().rev()), Mutex::new(Ok(())));
        let next = || jobs.lock().next().filter(|_| outcome.lock().is_ok());
        let work = || {
            if let Err(error) = std::iter::from_fn(next).try_for_each(&run) {
                *outcome.lock() = Err(error);
            }
        };
        std::thread::scope(|scope| (0..THREADS.min(self.jobs.len())).for_each(|_| _ = scope.spawn(work)));
        outcome.into_inner()
    }
}

impl ComparedLoad {
    /// Writes it all. Others may have written since the comparison, so an error may still name a line.
    pub fn store(&self, progress: impl Fn(usize) + Sync) -> Result<()> {
        let Load { harbor, existing, .. } = &self.load;
        self.load.for_each_job(|job| job.store(harbor, *existing, &self.findings, &progress))
    }

    /// Once all is stored, and its user knows that. From here on, another run would add the queues' items again.
    pub fn forget_places(&self) -> Result<()> {
        let Load { harbor, jobs, .. } = &self.load;
        let places = jobs.iter().filter_map(|job| match &job.target {
            Destination::Queue(queue) => Some(queue.place_key().to_vec()),
            _ => None,
        });
        let forget = |keys: Vec<Vec<u8>>| {
            let declared = keys.clone();
            harbor.once(&Vec::from_iter(declared.iter().map(Vec::as_slice)), move |tx| {
                keys.iter().map(|key| tx.delete_raw(key)).collect::<Result<Vec<_>>>()
            })
        };
        in_batches(&Vec::from_iter(places), forget).map(drop)
    }
}

impl LoadFindings {
    fn extend(&mut self, more: LoadFindings) {
        self.keep_expiry.extend(more.keep_expiry);
        self.resumed.extend(more.resumed);
        more.swaps.into_iter().for_each(|(table, rows)| self.swaps.entry(table).or_default().extend(rows));
    }
}

impl LoadJob {
    fn compare(
        self: &Arc<Self>,
        harbor: &Harbor,
        existing: Existing,
        progress: &dyn Fn(usize),
    ) -> Result<LoadFindings> {
        let mut findings = LoadFindings::default();
        self.in_batches(progress, |batch| {
            let (job, keys) = (self.clone(), self.keys(batch.clone()));
            let found = harbor
                .transaction()
                .reads(keys)
                .run(move |tx| job.compare_batch(tx, batch.clone(), existing));
            found.map(|found| findings.extend(found))
        })?;
        Ok(findings)
    }

    fn compare_batch(&self, tx: &mut Tx, batch: Range<usize>, existing: Existing) -> Result<LoadFindings> {
        let (items, mut found) = (&self.items[batch.clone()], LoadFindings::default());
        let kind = match &self.target {
            Destination::Keys => {
                for it in items {
                    let old = it.old_key(tx, existing)?.filter(|_| existing == Existing::Kept);
                    let keeps_expiry =
                        old.is_some_and(|old| it.expires.is_some() && old.expires != it.expires);
                    found.keep_expiry.extend(keeps_expiry.then(|| it.name().to_vec()));
                }
                return Ok(found);
            }
            Destination::Table { .. } => Kind::Table,
            Destination::Map(_) => Kind::Map,
            Destination::Queue(queue) => {
                if existing == Existing::Kept && queue.was_begun(tx, &self.items[0])? {
                    found.resumed.extend((batch.start == 0).then(|| queue.place_key().to_vec()));
                    return Ok(found);
                }
                Kind::List
            }
            Destination::Stream(_) => Kind::Stream,
        };
        let Some((old, _)) = tx.live(Key::plain(&self.name), Mode::Read)? else { return Ok(found) };
        if old.kind != kind {
            return Err(unfit(self.line, of_another_kind(old.kind)));
        }
        let stays = existing == Existing::Kept || kind != Kind::List;
        if stays && batch.start == 0 && self.expires.is_some() && old.expires != self.expires {
            found.keep_expiry.push(self.name.clone());
        }
        if existing == Existing::Kept {
            self.must_agree(tx, batch)?;
        }
        if let Destination::Table { table, .. } = &self.target {
            let place =
                |key: &[u8]| self.items.binary_search_by(|it| it.key.to_stored().as_deref().cmp(&Some(key)));
            let rivals =
                table.untyped.open(tx, |_| Vec::new())?.rivals(tx, &table.encode_all(pairs(items))?)?;
            for ([row, rival], duplicate) in rivals {
                let row = place(&row).expect("it is a row of this batch");
                let rival = place(&rival).map_err(|_| self.items[row].unfit(duplicate))?;
                found.swaps.entry(self.name.clone()).or_default().extend([row, rival]);
            }
        }
        Ok(found)
    }

    /// Fails if the collection has another value for one of these items.
    fn must_agree(&self, tx: &mut Tx, batch: Range<usize>) -> Result<()> {
        let items = &self.items[batch.clone()];
        let olds = match &self.target {
            Destination::Table { table, .. } => table.get_all(tx, items.iter().map(|it| &it.key))?,
            Destination::Map(map) => items.iter().map(|it| map.get(tx, &it.key)).collect::<Result<_>>()?,
            Destination::Queue(queue) => return queue.count_present(tx, batch.start, items).map(drop),
            Destination::Stream(stream) => return stream.count_present(tx, items).map(drop),
            Destination::Keys => Vec::new(),
        };
        std::iter::zip(items, olds).try_for_each(|(it, old)| old.map_or(Ok(()), |old| it.agrees_with(&old)))
    }

    fn store(
        self: &Arc<Self>,
        harbor: &Harbor,
        existing: Existing,
        findings: &LoadFindings,
        progress: &dyn Fn(usize),
    ) -> Result<()> {
        let store_batches = || {
            self.in_batches(progress, |batch| {
                let (job, keys) = (self.clone(), self.keys(batch.clone()));
                harbor.once(&keys, move |tx| job.store_batch(tx, batch.clone(), existing))
            })
        };
        match &self.target {
            Destination::Table { .. } => {
                self.store_rows(harbor, existing, findings.swaps.get(&self.name), progress)
            }
            Destination::Stream(stream) if existing == Existing::Replaced => {
                let (job, last) = (self.clone(), stream.begin_overwrite(harbor)?);
                store_batches()?;
                stream.remove_others(harbor, last, move |id| {
                    job.items.binary_search_by_key(&id, Wanted::id).is_ok()
                })
            }
            _ => store_batches(),
        }
    }

    fn store_rows(
        self: &Arc<Self>,
        harbor: &Harbor,
        existing: Existing,
        swaps: Option<&BTreeSet<usize>>,
        progress: &dyn Fn(usize),
    ) -> Result<()> {
        let Destination::Table { table, definition, is_new } = &self.target else { unreachable!() };
        let (job, new) = (self.clone(), table.untyped.clone());
        let make = move |tx: &mut Tx| job.with_expiry(tx, |tx| new.change(tx, |table, tx| table.make(tx)));
        if *is_new && !harbor.once(&[&self.name], make)? {
            progress(self.items.len());
            return Ok(());
        }
        let is_large = self.items.len() > LOAD_BATCH;
        let mut loader = Loader::begin(harbor, table.clone(), Some(definition.types.clone()), is_large)?;
        let rows = |places: &mut dyn Iterator<Item = usize>| {
            table.encode_all(places.map(|at| &self.items[at]).map(|it| (it.key.clone(), it.item.clone())))
        };
        let mut write = || {
            if let Some(swaps) = swaps {
                let too_many = |error| match error {
                    Error::Failed(Failure::TooLarge | Failure::TimeLimit) => unfit(
                        self.line,
                        format!(
                            "{} rows take one another's unique values, which is too many for one transaction. Clear the table first",
                            swaps.len()
                        ),
                    ),
                    other => other,
                };
                loader
                    .write(rows(&mut swaps.iter().copied())?, None::<fn(&mut Tx) -> Result<()>>)
                    .map_err(too_many)?;
            }
            self.in_batches(progress, |batch| {
                let rows =
                    rows(&mut batch.clone().filter(|at| swaps.is_none_or(|swaps| !swaps.contains(at))))?;
                let job = self.clone();
                let check = move |tx: &mut Tx| job.must_agree(tx, batch.clone());
                loader.write(rows, (existing == Existing::Kept).then_some(check)).map(drop)
            })
        };
        let written = write();
        written.and(loader.end())
    }

    fn store_batch(&self, tx: &mut Tx, batch: Range<usize>, existing: Existing) -> Result<()> {
        let items = &self.items[batch.clone()];
        match &self.target {
            Destination::Keys => return items.iter().try_for_each(|it| it.store_key(tx, existing)),
            Destination::Table { .. } => unreachable!("its loader writes"),
            Destination::Map(map) => self.with_expiry(tx, |tx| {
                let untouched = tx.savepoint();
                // Nearly always all are new, and then nothing need be compared.
                if map.extend(tx, pairs(items))? < items.len() && existing == Existing::Kept {
                    tx.rollback_to(untouched);
                    self.must_agree(tx, batch)?;
                    map.extend(tx, pairs(items))?;
                }
                Ok(())
            }),
            Destination::Queue(queue) => {
                if existing == Existing::Replaced && batch.start == 0 {
                    queue.begin_anew(tx)?;
                }
                self.with_expiry(tx, |tx| queue.add(tx, batch.start, items))
            }
            Destination::Stream(stream) => {
                self.with_expiry(tx, |tx| stream.add(tx, items, existing, batch.end == self.items.len()))
            }
        }
        .map(drop)
    }

    /// If `write` makes the collection, that gets the file's expiry. Returns false, with nothing done, if that is past.
    fn with_expiry(&self, tx: &mut Tx, write: impl FnOnce(&mut Tx) -> Result<()>) -> Result<bool> {
        let key = Key::plain(&self.name);
        if self.expires.is_none() || tx.live(key, Mode::Write)?.is_some() {
            return write(tx).map(|()| true);
        }
        if self.expires < Some(tx.unix_millis()) {
            return Ok(false);
        }
        write(tx)?;
        if let Some((envelope, root)) = tx.live(key, Mode::Write)? {
            tx.write(key, Some((Envelope { expires: self.expires, ..envelope }, &root)))?;
        }
        Ok(true)
    }

    /// A collection with no items has one batch too.
    fn in_batches(
        &self,
        progress: &dyn Fn(usize),
        mut run: impl FnMut(Range<usize>) -> Result<()>,
    ) -> Result<()> {
        if self.items.is_empty() {
            return run(0..0);
        }
        let mut batches = Batches::new(self.items.len(), LOAD_BATCH);
        while let Some(batch) = batches.current() {
            match run(batch.clone()) {
                Ok(()) => progress(batches.done()),
                // Halving finds the line.
                Err(Error::Duplicate { .. } | Error::Table { .. }) if batches.halve() => {}
                Err(Error::Failed(Failure::TooLarge | Failure::TimeLimit)) if batches.halve() => {}
                Err(error @ (Error::Duplicate { .. } | Error::Table { .. } | Error::Encoding { .. }))
                | Err(error @ Error::Failed(Failure::TooLarge)) => {
                    return Err(self.items[batch.start].unfit(error));
                }
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// Those that a batch declares.
    fn keys(&self, batch: Range<usize>) -> Vec<&[u8]> {
        match &self.target {
            Destination::Keys => self.items[batch].iter().map(Wanted::name).collect(),
            Destination::Queue(queue) => vec![&self.name, queue.place_key()],
            _ => vec![&self.name],
        }
    }
}

fn pairs(items: &[Wanted]) -> impl Iterator<Item = (AnyKey, Item)> {
    items.iter().map(|it| (it.key.clone(), it.item.clone()))
}
