//! Counts what became of every transaction that was due.
//!
//! What was due comes from the seed, not from the logs: a node that stalls or dies cannot improve the
//! figures by leaving transactions out.

use super::Injected;
use crate::{Action, Arrival, Arrivals, Log, Micros, Outcome, Record, SECOND, Stages, Workload};
use harbor_core::client::Failure;
use hdrhistogram::Histogram;
use rayon::prelude::*;
use std::collections::BTreeMap;
use std::ops::Range;

/// The latency of a refused or unanswered transaction: slower than all others.
pub(super) const NEVER: u32 = u32::MAX;
/// A node stays a fault's target until it commits again, but for no longer than this after the fault's end.
const GRACE: Micros = 10 * SECOND;

/// One stream's transactions. Times are in microseconds.
#[derive(Clone)]
pub(super) struct Totals {
    pub refused: u64,
    pub unanswered: u64,
    /// Those two together, by cause.
    pub causes: Vec<(Cause, u64)>,
    pub on_faulted_nodes: u64,
    /// Those of `on_faulted_nodes` that committed all the same.
    pub committed_on_faulted_nodes: u64,
    pub retries: u64,
    pub most_retries: u8,
    /// By the second in which they were due.
    pub latencies: Vec<Vec<u32>>,
    pub acknowledged: Vec<u64>,
    /// The slowest of each burst.
    pub bursts: BTreeMap<Micros, u32>,
    /// From due to submitted, then each of [`Stages`].
    pub stages: [Histogram<u64>; Stages::NAMES.len() + 1],
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Cause {
    Failed(Failure),
    OtherError,
    NoAnswer,
    NotSubmitted,
}

/// When one node was one fault's target.
struct Outage {
    span: Range<Micros>,
    /// A slowed node still works, so its commits count like any others.
    still_works: bool,
}

/// One totals for each stream.
pub(super) fn totals(workload: &Workload, seed: u64, logs: &[impl Log], faults: &[Injected]) -> Vec<Totals> {
    let empty = || vec![Totals::new(workload); workload.streams.len()];
    let count_node = |mut totals_by_stream: Vec<Totals>, node: usize| {
        let log = &logs[node];
        let outages = outages(workload, node, log, faults);
        let mut records = log.records().filter(|record| !record.is_census()).peekable();
        for arrival in Arrivals::new(workload, seed, node) {
            let record = records.next_if(|record| record.arrival.number == arrival.number);
            if arrival.due >= 0 {
                let stream = usize::from(arrival.stream);
                totals_by_stream[stream].count(
                    &arrival,
                    record.as_ref(),
                    &outages,
                    workload.streams[stream].burst.is_some(),
                );
            }
        }
        totals_by_stream
    };
    let merge = |left: Vec<Totals>, right| left.into_iter().zip(right).map(|(a, b)| a.merge(b)).collect();
    let per_thread = logs.len().div_ceil(rayon::current_num_threads());
    (0..logs.len())
        .into_par_iter()
        .with_min_len(per_thread)
        .fold(empty, count_node)
        .reduce_with(merge)
        .unwrap_or_else(empty)
}

/// When a node first acknowledged a transaction that was due after this time.
pub(super) fn first_commit_after(log: &impl Log, time: Micros) -> Option<Micros> {
    let later = log.records().filter(|record| record.arrival.due >= time && !record.is_census());
    later.filter(|record| record.outcome == Outcome::Committed).map(|record| record.answered).next()
}

fn outages(workload: &Workload, node: usize, log: &impl Log, faults: &[Injected]) -> Vec<Outage> {
    let outage = |fault: &Injected| {
        let back = |undone| first_commit_after(log, undone).unwrap_or(Micros::MAX).min(undone + GRACE);
        let span = fault.begun..fault.undone.map_or(Micros::MAX, back);
        Outage { span, still_works: workload.faults[fault.fault].action == Action::Slow }
    };
    faults.iter().filter(|fault| fault.nodes.contains(&node)).map(outage).collect()
}

impl Totals {
    fn new(workload: &Workload) -> Totals {
        let seconds = workload.duration_s.ceil() as usize;
        Totals {
            refused: 0,
            unanswered: 0,
            causes: Vec::new(),
            on_faulted_nodes: 0,
            committed_on_faulted_nodes: 0,
            retries: 0,
            most_retries: 0,
            latencies: vec![Vec::new(); seconds],
            acknowledged: vec![0; seconds],
            bursts: BTreeMap::new(),
            stages: std::array::from_fn(|_| Histogram::new(2).expect("two digits are allowed")),
        }
    }

    fn count(&mut self, arrival: &Arrival, record: Option<&Record>, outages: &[Outage], in_burst: bool) {
        let answer = record.filter(|record| record.outcome != Outcome::Open);
        let commit = answer.filter(|record| record.outcome == Outcome::Committed);
        let end = answer.map_or(Micros::MAX, |record| record.answered);
        let caught = |outage: &Outage| arrival.due < outage.span.end && end >= outage.span.start;
        if outages.iter().any(|outage| caught(outage) && !(outage.still_works && commit.is_some())) {
            self.on_faulted_nodes += 1;
            self.committed_on_faulted_nodes += u64::from(commit.is_some());
            return;
        }
        let latency = commit
            .map_or(NEVER, |record| (record.answered - arrival.due).clamp(0, (NEVER - 1).into()) as u32);
        self.latencies[(arrival.due / SECOND) as usize].push(latency);
        if in_burst {
            let slowest = self.bursts.entry(arrival.due).or_default();
            *slowest = latency.max(*slowest);
        }
        match answer {
            Some(record) if record.outcome == Outcome::Committed => return self.count_commit(record),
            Some(record) if record.outcome == Outcome::Refused => self.refused += 1,
            _ => self.unanswered += 1,
        }
        let cause = match (record, answer) {
            (_, Some(record)) => record.failure.map_or(Cause::OtherError, Cause::Failed),
            (Some(_), None) => Cause::NoAnswer,
            (None, None) => Cause::NotSubmitted,
        };
        self.count_cause(cause, 1);
    }

    fn count_cause(&mut self, cause: Cause, more: u64) {
        match self.causes.iter_mut().find(|(known, _)| *known == cause) {
            Some((_, count)) => *count += more,
            None => self.causes.push((cause, more)),
        }
    }

    fn count_commit(&mut self, record: &Record) {
        self.retries += u64::from(record.retries);
        self.most_retries = self.most_retries.max(record.retries);
        if let Some(count) = self.acknowledged.get_mut((record.answered / SECOND) as usize) {
            *count += 1;
        }
        let late = (record.submitted - record.arrival.due).max(0) as u64;
        for (histogram, span) in
            self.stages.iter_mut().zip([late].into_iter().chain(record.stages.0.map(u64::from)))
        {
            histogram.record(span).expect("the histogram grows to fit");
        }
    }

    fn merge(mut self, other: Totals) -> Totals {
        self.refused += other.refused;
        self.unanswered += other.unanswered;
        other.causes.into_iter().for_each(|(cause, count)| self.count_cause(cause, count));
        self.on_faulted_nodes += other.on_faulted_nodes;
        self.committed_on_faulted_nodes += other.committed_on_faulted_nodes;
        self.retries += other.retries;
        self.most_retries = self.most_retries.max(other.most_retries);
        self.latencies.iter_mut().zip(other.latencies).for_each(|(ours, theirs)| ours.extend(theirs));
        self.acknowledged.iter_mut().zip(other.acknowledged).for_each(|(ours, theirs)| *ours += theirs);
        for (due, theirs) in other.bursts {
            let ours = self.bursts.entry(due).or_default();
            *ours = theirs.max(*ours);
        }
        for (ours, theirs) in self.stages.iter_mut().zip(other.stages) {
            ours.add(theirs).expect("the histogram grows to fit");
        }
        self
    }
}
