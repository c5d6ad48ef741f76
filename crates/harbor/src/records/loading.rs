//! Writing what an import has checked, in batches. Each may be repeated, and so may the whole.

use crate::api::Harbor;
use crate::api::batches::Batches;
use crate::api::load::{LOAD_BATCH, Loader};
use crate::body::Tx;
use crate::collections::{AnyKey, Item, Map, Queue, Stream, StreamId, Table};
use crate::encoding::envelope::Envelope;
use crate::error::{Error, Result};
use crate::tree::stream::NewId;
use harbor_core::client::Failure;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

const KEYS_A_BATCH: usize = 1000;
/// So many jobs run side by side. The batches of one collection would want the same leaves, and go one at a time.
const THREADS: usize = 16;

/// What one line is to store.
pub(super) struct Wanted {
    pub line: usize,
    /// Of a plain key its bytes, and of a queue's item its place.
    pub key: AnyKey,
    pub item: Item,
    pub expires: Option<i64>,
}

pub(super) enum Destination {
    Keys,
    Table { table: Table<AnyKey, Item>, is_new: bool },
    Map(Map<AnyKey, Item>),
    Queue(Queue<Item>),
    Stream(Stream<Item>),
}

/// A collection, or some plain keys.
struct LoadJob {
    name: Vec<u8>,
    target: Destination,
    items: Vec<Wanted>,
    expires: Option<i64>,
}

/// An import whose lines have all passed.
pub struct Load {
    harbor: Harbor,
    jobs: Vec<Arc<LoadJob>>,
}

/// What a pass over the lines does.
#[derive(Clone, Copy, PartialEq)]
pub enum Pass {
    /// It writes nothing, and fails if the cluster has another value for any line.
    Compare,
    /// It stores what is missing, and fails likewise.
    Add,
    Overwrite,
}

impl Load {
    pub(super) fn new(harbor: Harbor) -> Load {
        Load { harbor, jobs: Vec::new() }
    }

    pub(super) fn add_keys(&mut self, keys: BTreeMap<Vec<u8>, Wanted>) {
        let mut keys = keys.into_values();
        while keys.len() > 0 {
            self.add_collection(
                Vec::new(),
                Destination::Keys,
                keys.by_ref().take(KEYS_A_BATCH).collect(),
                None,
            );
        }
    }

    pub(super) fn add_collection(
        &mut self,
        name: Vec<u8>,
        target: Destination,
        items: Vec<Wanted>,
        expires: Option<i64>,
    ) {
        self.jobs.push(Arc::new(LoadJob { name, target, items, expires }));
    }

    /// How many values it has.
    pub fn value_count(&self) -> usize {
        self.jobs.iter().map(|job| job.items.len()).sum()
    }

    /// `progress` is told the size of each batch that is done. An error names its line, if it has one.
    pub fn run(&self, pass: Pass, progress: impl Fn(usize) + Sync) -> Result<()> {
        // The collections come last, and take longest.
        let (jobs, outcome) = (Mutex::new(self.jobs.iter().rev()), Mutex::new(Ok(())));
        let next = || jobs.lock().next().filter(|_| outcome.lock().is_ok());
        let work = || {
            if let Err(error) =
                std::iter::from_fn(next).try_for_each(|job| job.run(&self.harbor, pass, &progress))
            {
                *outcome.lock() = Err(error);
            }
        };
        std::thread::scope(|scope| (0..THREADS.min(self.jobs.len())).for_each(|_| _ = scope.spawn(work)));
        outcome.into_inner()
    }
}

impl LoadJob {
    fn run(self: &Arc<Self>, harbor: &Harbor, pass: Pass, progress: &dyn Fn(usize)) -> Result<()> {
        match (&self.target, pass) {
            (Destination::Table { is_new: true, .. }, Pass::Compare) => {
                progress(self.items.len());
                return Ok(());
            }
            (Destination::Table { is_new: true, table }, _) => harbor.build_indexes(table)?,
            _ => {}
        }
        let mut loader = match &self.target {
            Destination::Table { table, .. } if pass != Pass::Compare => {
                Some(Loader::begin(harbor, table.clone(), self.items.len() > LOAD_BATCH)?)
            }
            _ => None,
        };
        let stored = self.in_batches(progress, |batch| {
            let (job, items) = (self.clone(), &self.items[batch.clone()]);
            if let (Some(loader), Destination::Table { table, .. }) = (&mut loader, &self.target) {
                let compare = move |tx: &mut Tx| job.take(tx, batch.clone(), Pass::Compare);
                return loader
                    .write(table.encode_all(pairs(items))?, (pass == Pass::Add).then_some(compare))
                    .map(drop);
            }
            let names = items.iter().filter_map(|it| self.plain_key(it));
            let transaction = match pass {
                Pass::Compare => harbor.transaction().reads(names).reads([&self.name]),
                _ => harbor.transaction().writes(names),
            };
            transaction.run(move |tx| job.take(tx, batch.clone(), pass))
        });
        stored.and(loader.map_or(Ok(()), Loader::end))?;
        let Some(expires) = self.expires.filter(|_| pass != Pass::Compare) else { return Ok(()) };
        let name = self.name.clone();
        harbor.atomically(move |tx| {
            let Some((envelope, root)) = tx.get_stored(&name)? else { return Ok(()) };
            tx.set_stored(&name, Some((Envelope { expires: Some(expires), mark: None, ..envelope }, &root)))
        })
    }

    fn in_batches(
        &self,
        progress: &dyn Fn(usize),
        mut run: impl FnMut(Range<usize>) -> Result<()>,
    ) -> Result<()> {
        let mut batches = Batches::new(self.items.len(), LOAD_BATCH);
        while let Some(batch) = batches.current() {
            match run(batch.clone()) {
                Ok(()) => progress(batches.done()),
                Err(Error::Failed(Failure::Unknown)) => {}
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

    fn plain_key<'a>(&self, wanted: &'a Wanted) -> Option<&'a [u8]> {
        if let (Destination::Keys, AnyKey::Bytes(name)) = (&self.target, &wanted.key) {
            Some(name)
        } else {
            None
        }
    }

    /// The body of one batch.
    fn take(&self, tx: &mut Tx, batch: Range<usize>, pass: Pass) -> Result<()> {
        let (start, items) = (batch.start, &self.items[batch.clone()]);
        let compare = |olds: Vec<Option<Item>>| {
            std::iter::zip(items, olds).try_for_each(|(it, old)| it.agrees_with(old))
        };
        match &self.target {
            // Its loader writes.
            Destination::Table { table, .. } => compare(table.get_all(tx, items.iter().map(|it| &it.key))?),
            Destination::Map(map) => {
                // Nearly always all are new, and then nothing need be compared.
                if pass != Pass::Compare
                    && (map.extend(tx, pairs(items))? == items.len() || pass == Pass::Overwrite)
                {
                    return Ok(());
                }
                tx.rollback();
                compare(items.iter().map(|it| map.get(tx, &it.key)).collect::<Result<_>>()?)?;
                if pass == Pass::Add { map.extend(tx, pairs(items)).map(drop) } else { Ok(()) }
            }
            Destination::Queue(queue) => {
                if pass == Pass::Overwrite && start == 0 {
                    queue.clear(tx)?;
                }
                let olds = queue.range(tx, batch)?;
                let new = &items[olds.len()..];
                compare(olds.into_iter().map(Some).collect())?;
                match pass {
                    Pass::Compare => Ok(()),
                    _ if queue.len(tx)? < start => {
                        Err(items[0].unfit("somebody has taken from that queue meanwhile"))
                    }
                    _ => queue.extend(tx, new.iter().map(|it| &it.item)),
                }
            }
            Destination::Stream(stream) => {
                if pass == Pass::Overwrite && start == 0 {
                    stream.forget_entries(tx)?;
                }
                let last = stream.last_id(tx)?;
                let (old, new) = items.split_at(items.partition_point(|it| it.stream_id() <= last));
                for it in old {
                    let lacking = || {
                        it.unfit(format!(
                            "that stream has come to {last} without it. --overwrite replaces all its entries"
                        ))
                    };
                    it.agrees_with(Some(stream.get(tx, it.stream_id())?.ok_or_else(lacking)?))?;
                }
                let new = new.iter().map(|it| (NewId::Exactly(it.stream_id()), &it.item));
                if pass == Pass::Compare { Ok(()) } else { stream.append(tx, new).map(drop) }
            }
            Destination::Keys => {
                items.iter().try_for_each(|it| it.store(tx, self.plain_key(it).unwrap_or_default(), pass))
            }
        }
    }
}

fn pairs(items: &[Wanted]) -> impl Iterator<Item = (AnyKey, Item)> {
    items.iter().map(|it| (it.key.clone(), it.item.clone()))
}

impl Wanted {
    fn stream_id(&self) -> StreamId {
        if let AnyKey::Bytes(id) = &self.key { StreamId::ending(id) } else { StreamId::ZERO }
    }

    fn store(&self, tx: &mut Tx, name: &[u8], pass: Pass) -> Result<()> {
        let old = tx.live(crate::encoding::keys::Key::plain(name), crate::Mode::Read)?;
        if let Some((envelope, _)) = old.as_ref().filter(|(envelope, _)| envelope.kind.is_collection()) {
            return Err(self.unfit(format!("that key holds a {}", envelope.kind.name())));
        }
        let is_missing = old.is_none();
        if pass != Pass::Overwrite {
            self.agrees_with(
                old.map(|(envelope, bytes)| Item { kind: envelope.kind, bytes: bytes.to_vec() }),
            )?;
        }
        if pass == Pass::Overwrite || pass == Pass::Add && is_missing {
            let envelope = Envelope { kind: self.item.kind, expires: self.expires, mark: None };
            tx.set_stored(name, Some((envelope, &self.item.bytes)))?;
        }
        Ok(())
    }

    fn agrees_with(&self, old: Option<Item>) -> Result<()> {
        match old.filter(|old| *old != self.item) {
            Some(old) => {
                let old = super::to_json(&old);
                Err(self.unfit(format!(
                    "the cluster has another value there, {old:.200}. --overwrite replaces such values"
                )))
            }
            None => Ok(()),
        }
    }

    fn unfit(&self, problem: impl std::fmt::Display) -> Error {
        Error::abort(format!("line {}: {problem}", self.line))
    }
}
