//! What clients saw: the only evidence that the checker and the report accept.

use crate::{Arrival, Micros, Seen, Tag, Transaction};
use harbor_core::client::{Failure, Trace};
use smallvec::SmallVec;

/// One submitted transaction.
#[derive(Clone, Debug, PartialEq)]
pub struct Record {
    pub arrival: Arrival,
    pub seed: u64,
    /// It writes the first so many objects of `seen`.
    pub writes: usize,
    /// Read from the clock before the store heard of it.
    pub submitted: Micros,
    /// Whether any run of its body has come to its end.
    pub ran: bool,
    /// What the last such run read, in order.
    pub seen: SmallVec<[Seen; 8]>,
    pub outcome: Outcome,
    /// The reason that the store gave, if it did not commit. It is reported, and never checked against.
    pub failure: Option<Failure>,
    /// Read from the clock after the store answered. Meaningless while the outcome is open.
    pub answered: Micros,
    pub retries: u8,
    pub stages: Stages,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// No answer came. It may have committed.
    Open,
    Committed,
    /// The store said that it changed nothing.
    Refused,
    /// The store said that it could not tell. It may have committed, or commit yet.
    Unknown,
}

/// Harbor's own account of where the time went, in microseconds. It is reported, and never checked against.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stages(pub [u32; 5]);

/// One node's records, through all its restarts, in the order of their submission.
pub trait Log: Sync {
    fn records(&self) -> impl Iterator<Item = Record>;

    /// The most by which this node's times may differ from those of the reference clock.
    fn clock_error(&self) -> Micros {
        0
    }
}

impl Log for Vec<Record> {
    fn records(&self) -> impl Iterator<Item = Record> {
        self.iter().cloned()
    }
}

impl Transaction {
    /// Its entry in the history, to be made before it is submitted.
    pub fn record(&self, submitted: Micros) -> Record {
        Record {
            arrival: self.arrival,
            seed: self.seed,
            writes: self.writes,
            submitted,
            ran: false,
            seen: SmallVec::new(),
            outcome: Outcome::Open,
            failure: None,
            answered: submitted,
            retries: 0,
            stages: Stages::default(),
        }
    }
}

impl Record {
    /// Notes a finished run. This must come before the store has the run's writes.
    pub fn finish_run(&mut self, seen: &[Seen]) {
        (self.ran, self.seen) = (true, SmallVec::from_slice(seen));
    }

    pub fn answer(&mut self, now: Micros, result: Result<(), Failure>, trace: &Trace) {
        (self.outcome, self.failure, self.answered) = (result.into(), result.err(), now);
        (self.retries, self.stages) = (trace.retries, trace.into());
    }

    /// The version that it gave to every object it wrote, if it committed.
    pub fn tag(&self) -> Tag {
        Tag::after(self.seed, &self.seen)
    }

    pub fn is_census(&self) -> bool {
        self.arrival.stream == Arrival::CENSUS
    }
}

impl From<Result<(), Failure>> for Outcome {
    fn from(result: Result<(), Failure>) -> Outcome {
        match result {
            Ok(()) => Outcome::Committed,
            Err(Failure::Unknown) => Outcome::Unknown,
            Err(_) => Outcome::Refused,
        }
    }
}

impl Stages {
    pub const NAMES: [&str; 5] = ["directory", "queue", "travel", "body", "log"];
}

impl From<&Trace> for Stages {
    fn from(trace: &Trace) -> Stages {
        let spans = [trace.directory, trace.wait_queue, trace.travel, trace.body, trace.log];
        Stages(spans.map(|span| span.as_micros().try_into().unwrap_or(u32::MAX)))
    }
}
