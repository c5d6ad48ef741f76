//! Submits one node's transactions, and records what each read and was told.

use crate::benchmark::clock::{self, Clock};
use crate::benchmark::history::{Gauge, Gauges, Slot, Writer};
use anyhow::Result;
use harbor::{Harbor, Trace, Tx};
use harbor_workload::{Access, Generator, Outcome, Target, Transaction, Workload};
use std::io::Write;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

pub struct Client {
    pub harbor: Harbor,
    pub workload: Workload,
    pub seed: u64,
    pub generator: Generator,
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
        Ok(Client {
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
                .map(|access| Key::of(access.object))
        };
        let mut declared = self.harbor.transaction().writes(keys(true)).reads(keys(false));
        if let Some(deadline) = transaction.deadline {
            declared = declared.deadline(Instant::now() + clock.until(deadline));
        }
        let flight = Arc::new(InFlight { client: self.clone(), transaction, slot: Mutex::new(slot) });
        let (running, unfinished) = (flight.clone(), Unfinished::new(self.clone()));
        declared.submit(
            move |tx| running.run(tx),
            move |result, trace| {
                flight.answer(clock, &result, &trace);
                drop(unfinished);
                done(result);
            },
        );
        Ok(())
    }
}

impl InFlight {
    fn run(&self, tx: &mut Tx) -> harbor::Result<()> {
        let client = &self.client;
        let mut run = client.generator.run(&self.transaction);
        while let Some(Access { object, write }) = run.next_access() {
            let value =
                if write { tx.get_raw_for_update(Key::of(object))? } else { tx.get_raw(Key::of(object))? };
            run.read(value.as_deref().unwrap_or_default());
            for &(_, fault) in client.watched.iter().filter(|(watched, _)| *watched == object) {
                client.gauges.get(Gauge::LastRan { fault }).store(clock::uptime(), Relaxed);
            }
        }
        burn(self.transaction.work, tx)?;
        for (object, value) in run.writes() {
            tx.set_raw(Key::of(object), value)?;
        }
        // An abandoned run may overlap its successor. Asking under the lock means that it cannot overwrite
        // the successor's record: a run that is still wanted has none yet.
        let mut slot = self.slot.lock().expect("no holder panics");
        tx.check()?;
        slot.finish_run(run.seen());
        Ok(())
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

/// An object's key is its number, in decimal.
pub struct Key {
    digits: [u8; 10],
    length: usize,
}

impl Key {
    pub fn of(object: u32) -> Key {
        let mut digits = [0; 10];
        let length = (&mut digits[..]).write(itoa::Buffer::new().format(object).as_bytes());
        Key { digits, length: length.expect("writing to memory cannot fail") }
    }
}

impl AsRef<[u8]> for Key {
    fn as_ref(&self) -> &[u8] {
        &self.digits[..self.length]
    }
}
