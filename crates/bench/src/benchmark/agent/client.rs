//! Submits one node's transactions, and records what each read and was told.

use crate::benchmark::clock::{self, Clock};
use crate::benchmark::history::{Gauge, Gauges, Slot, Writer};
use anyhow::Result;
use harbor::{Harbor, Procedure, Trace, Tx};
use harbor_workload::{
    Access, AccessKind, Arrival, Generator, Micros, Outcome, Run, Seen, Tag, Target, Transaction, Workload,
};
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::{Duration, Instant};

/// Takes the caller's node and the transaction's arrival, and returns the tags that it read.
type Call = Procedure<(u16, u64, Micros), Vec<u64>>;

pub struct Client {
    pub harbor: Harbor,
    pub workload: Workload,
    pub seed: u64,
    pub generator: Generator,
    /// By stream, for those that call one.
    procedures: Vec<Option<Call>>,
    /// By node: the generators of those whose calls have run here.
    callers: Vec<OnceLock<Box<Generator>>>,
    key_prefix: Key,
    history: Mutex<Writer>,
    gauges: Gauges,
    /// The objects whose holder some fault wants, each with that fault.
    watched: Vec<(u32, usize)>,
    unfinished: AtomicU64,
}

/// A transaction on its way, shared by its runs and its answer.
struct InFlight {
    client: Arc<Client>,
    transaction: Transaction,
    slot: Mutex<Slot>,
}

/// Counts as unfinished work for as long as it lives.
pub struct Unfinished(pub Arc<Client>);

impl Client {
    pub fn new(harbor: Harbor, workload: Workload, seed: u64, history: &Path) -> Result<Client> {
        let (writer, gauges) = Writer::open(history)?;
        let watched = workload.faults.iter().enumerate().filter_map(|(index, fault)| match fault.target {
            Target::Holder(object) => Some((object, index)),
            _ => None,
        });
        let procedures = workload.streams.iter().enumerate().map(|(index, stream)| {
            (stream.access == AccessKind::Procedure).then(|| Procedure::new(format!("stream {index}").leak()))
        });
        let mut key_prefix = Key { bytes: [0; 22], length: workload.key_prefix.len() };
        key_prefix.bytes[..key_prefix.length].copy_from_slice(workload.key_prefix.as_bytes());
        Ok(Client {
            key_prefix,
            procedures: procedures.collect(),
            callers: vec![OnceLock::new(); workload.nodes],
            generator: Generator::new(&workload, seed, harbor.id().0.into()),
            history: Mutex::new(writer),
            watched: watched.collect(),
            unfinished: AtomicU64::new(0),
            harbor,
            workload,
            seed,
            gauges,
        })
    }

    pub fn key(&self, object: u32) -> Key {
        let (mut key, mut rest) = (self.key_prefix, object);
        key.length += object.checked_ilog10().unwrap_or(0) as usize + 1;
        for digit in key.bytes[self.key_prefix.length..key.length].iter_mut().rev() {
            (*digit, rest) = (b'0' + (rest % 10) as u8, rest / 10);
        }
        key
    }

    pub fn unfinished(&self) -> u64 {
        self.unfinished.load(Relaxed)
    }

    /// `done` runs once the answer is in the history.
    pub fn submit(
        self: &Arc<Self>,
        transaction: Transaction,
        clock: Clock,
        done: impl FnOnce(harbor::Result<()>) + Send + 'static,
    ) -> Result<()> {
        let slot = {
            // The time is read under the lock, which keeps the history in order.
            let mut history = self.history.lock().expect("no holder panics");
            history.append(&transaction.record(clock.now()), transaction.objects)?
        };
        let keys = |write| {
            transaction
                .declared()
                .filter(move |access| access.write == write)
                .map(|access| self.key(access.object))
        };
        let mut declared = self.harbor.transaction().writes(keys(true)).reads(keys(false));
        // Only a turn shows that the directory has lost no object.
        if transaction.arrival.stream == Arrival::CENSUS {
            declared = declared.lock_reads();
        }
        if let Some(deadline) = transaction.deadline {
            declared = declared.deadline(Instant::now() + clock.until(deadline));
        }
        let Arrival { number, stream, due } = transaction.arrival;
        self.unfinished.fetch_add(1, Relaxed);
        let flight = Arc::new(InFlight { client: self.clone(), transaction, slot: Mutex::new(slot) });
        if let Some(&Some(procedure)) = self.procedures.get(usize::from(stream)) {
            declared.submit_call(procedure, &(self.harbor.id().0, number, due), move |result, trace| {
                let result = result.map(|tags| flight.note_result(&tags));
                flight.answer(clock, &result, &trace);
                done(result);
            });
            return Ok(());
        }
        let running = flight.clone();
        declared.submit(
            move |tx| running.run(tx),
            move |result, trace| {
                flight.answer(clock, &result, &trace);
                done(result);
            },
        );
        Ok(())
    }

    /// The body of a call, whichever node has made it.
    fn run_call(&self, tx: &mut Tx, caller: u16, arrival: Arrival) -> harbor::Result<Vec<u64>> {
        let generator = self.callers[usize::from(caller)]
            .get_or_init(|| Box::new(Generator::new(&self.workload, self.seed, caller.into())));
        let transaction = generator.transaction(arrival);
        let run = self.run(tx, generator, &transaction)?;
        let mut history = self.history.lock().expect("no holder panics");
        history.append_run(&transaction.record(arrival.due), run.seen()).map_err(harbor::Error::abort)?;
        Ok(run.seen().iter().map(|seen| seen.tag.0).collect())
    }

    fn run<'a>(
        &self,
        tx: &mut Tx,
        generator: &'a Generator,
        transaction: &'a Transaction,
    ) -> harbor::Result<Run<'a>> {
        let mut run = generator.run(transaction);
        while let Some(Access { object, write }) = run.next_access() {
            let value =
                if write { tx.get_raw_for_update(self.key(object))? } else { tx.get_raw(self.key(object))? };
            run.read(value.as_deref().unwrap_or_default());
            for &(_, fault) in self.watched.iter().filter(|(watched, _)| *watched == object) {
                self.gauges.get(Gauge::LastRan { fault }).store(clock::uptime(), Relaxed);
            }
        }
        burn(transaction.work, tx)?;
        for (object, value) in run.writes() {
            tx.set_raw(self.key(object), value)?;
        }
        Ok(run)
    }
}

/// One for each stream that calls one.
pub fn register_procedures(client: &Arc<Client>) -> harbor::Result<()> {
    for (stream, procedure) in (0..).zip(&client.procedures) {
        let (Some(procedure), runner) = (*procedure, client.clone()) else { continue };
        client.harbor.register(procedure, move |tx, (caller, number, due)| {
            runner.run_call(tx, caller, Arrival { number, stream, due })
        })?;
    }
    Ok(())
}

impl InFlight {
    fn run(&self, tx: &mut Tx) -> harbor::Result<()> {
        let run = self.client.run(tx, &self.client.generator, &self.transaction)?;
        // An abandoned run may overlap its successor. Asking under the lock means that it cannot overwrite
        // the successor's record: a run that is still wanted has none yet.
        let mut slot = self.slot.lock().expect("no holder panics");
        tx.check()?;
        slot.finish_run(run.seen());
        Ok(())
    }

    fn note_result(&self, tags: &[u64]) {
        let seen = self
            .transaction
            .declared()
            .zip(tags)
            .map(|(access, &tag)| Seen { object: access.object, tag: Tag(tag) });
        self.slot.lock().expect("no holder panics").finish_run(&Vec::from_iter(seen));
    }

    fn answer(&self, clock: Clock, result: &harbor::Result<()>, trace: &Trace) {
        let (outcome, failure) = match result {
            Ok(()) => (Outcome::Committed, None),
            Err(harbor::Error::Failed(failure)) => (Err(*failure).into(), Some(*failure)),
            Err(error) => {
                tracing::error!(%error, "a transaction of the benchmark failed");
                (Outcome::Refused, None)
            }
        };
        self.slot.lock().expect("no holder panics").answer(clock.now(), outcome, failure, trace);
        self.client.gauges.get(Gauge::Commits).fetch_add(result.is_ok().into(), Relaxed);
        self.client.unfinished.fetch_sub(1, Relaxed);
    }
}

/// Uses processor time, not elapsed time: being descheduled does none of the work.
fn burn(work: Duration, tx: &Tx) -> harbor::Result<()> {
    if !work.is_zero() {
        let end = clock::thread_time() + work.as_micros() as i64;
        while clock::thread_time() < end {
            tx.check()?;
        }
    }
    Ok(())
}

impl Unfinished {
    pub fn new(client: Arc<Client>) -> Unfinished {
        client.unfinished.fetch_add(1, Relaxed);
        Unfinished(client)
    }
}

impl Drop for Unfinished {
    fn drop(&mut self) {
        self.0.unfinished.fetch_sub(1, Relaxed);
    }
}

/// The workload's prefix, and an object's number in decimal.
#[derive(Clone, Copy)]
pub struct Key {
    bytes: [u8; 22],
    length: usize,
}

impl AsRef<[u8]> for Key {
    fn as_ref(&self) -> &[u8] {
        &self.bytes[..self.length]
    }
}
