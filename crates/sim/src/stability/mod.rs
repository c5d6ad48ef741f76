//! Stability, as a property of workloads that nobody has tuned for.
//!
//! A seed [draws](Draw) a workload in which no object is over half busy, a stream of *bystanders* that shares no object
//! with it, and a disturbance. Then, with every answer right:
//!
//! | | |
//! |---|---|
//! | No collapse | Nothing is given up, and no stream's p99 is over 3 s, before the disturbance or 5 s after it |
//! | Recovery | 5 s after the disturbance, the workload's p99 is within 1.5 times what it was before |
//! | Isolation | In any 2 s outside a stall, the bystanders' p99 is within twice their p99 alone |

mod busy;
mod draw;

pub use draw::{Disturbance, Draw};

use crate::experiment::{self, Evidence};
use crate::{Setup, ms};
use draw::{BYSTANDERS, PERIOD_S, RECOVERY_S};
use harbor_workload::{Micros, Outcome, Record, SECOND, Workload, micros};
use serde::Serialize;
use std::fmt;
use std::ops::Range;

const COLLAPSED_MS: f64 = 3000.0;
const RECOVERED: f64 = 1.5;
const ISOLATED: f64 = 2.0;

/// What became of one draw. Latencies are p99s.
#[derive(Debug, Serialize)]
pub struct Finding {
    pub seed: u64,
    pub nodes: usize,
    pub wide_rtt_ms: f64,
    pub disturbance: Disturbance,
    pub busy: f64,
    pub violation: Option<String>,
    pub given_up: usize,
    /// Of the worst stream, before the disturbance or after it.
    pub worst_ms: f64,
    pub before_ms: f64,
    pub after_ms: f64,
    pub bystanders_alone_ms: f64,
    pub bystanders_ms: f64,
    /// How often all commits paused for a new view, once the disturbance's own stall was over.
    pub later_stalls: usize,
    /// Each stream's, for each second.
    pub seconds: Vec<(String, Vec<f64>)>,
}

/// Runs one draw. `adjust` may put it on modelled machines, or change its settings.
pub fn examine(seed: u64, adjust: impl Fn(Setup) -> Setup) -> Finding {
    let draw = Draw::new(seed);
    let run = |workload: &Workload| {
        let mut setup = adjust(experiment::setup_for(workload, seed));
        // As on the reference cluster. Epochs that follow each other at once would take most of the simulator's time.
        let timing = &mut setup.settings.timing;
        timing.epoch_interval = timing.epoch_interval.max(ms(4));
        timing.longest_epoch_interval = timing.longest_epoch_interval.max(ms(4));
        experiment::gather(workload, setup, &mut |_| {})
    };
    let (workload, period) = (&draw.workload, micros(PERIOD_S));
    let (alone, mut evidence) = (run(&draw.bystanders_alone()), run(workload));
    let verdict =
        harbor_workload::check_with_calls(workload, &evidence.logs, evidence.hosted_runs.iter().cloned());
    evidence.forget_the_killed(workload);
    let (began, ended) = (micros(draw.disturbed.start), micros(draw.disturbed.end));
    let recovered = ended + micros(RECOVERY_S);
    let (before, after) = (0..period, recovered..recovered + period);
    let streams = 0..workload.streams.len() as u16;
    let own = |due| evidence.due_in(due).filter(|record| record.arrival.stream != BYSTANDERS);
    let of = |stream, due| p99(evidence.due_in(due).filter(|record| record.arrival.stream == stream));
    let stall = if workload.faults.is_empty() { began..began } else { began..evidence.end_of_stall(ended) };
    let bystanders = |from: Micros| {
        let records =
            evidence.due_in(from..from + period).filter(|record| record.arrival.stream == BYSTANDERS);
        p99(records.filter(|record| !was_waiting(record, &stall)))
    };
    let periods = (stall.end..=after.start).step_by(SECOND as usize).chain([before.start, after.start]);
    let seconds =
        |stream| (0..workload.end() / SECOND).map(move |at| of(stream, at * SECOND..(at + 1) * SECOND));
    let all = evidence.due_in(workload.begin()..workload.end());
    let death =
        evidence.measured.deaths.first().map(|death| format!("node {} died: {}", death.node, death.log_tail));
    Finding {
        seed,
        nodes: workload.nodes,
        wide_rtt_ms: workload.network.rtt_ms.wide,
        disturbance: draw.disturbance,
        busy: draw.busy,
        violation: verdict.err().map(|violation| violation.to_string()).or(death),
        given_up: all.filter(|record| record.outcome != Outcome::Committed).count(),
        worst_ms: streams
            .clone()
            .map(|id| of(id, before.clone()).max(of(id, after.clone())))
            .fold(0.0, f64::max),
        // The disturbance must not raise the figure that it is judged against.
        before_ms: p99(own(before.clone()).filter(|record| record.answered < began)),
        after_ms: p99(own(after.clone())),
        bystanders_alone_ms: p99(alone.due_in(0..period)),
        bystanders_ms: periods.map(bystanders).fold(0.0, f64::max),
        later_stalls: evidence.outages.iter().filter(|outage| outage.start > stall.end).count(),
        seconds: streams
            .zip(&workload.streams)
            .map(|(id, stream)| (stream.name.clone(), seconds(id).collect()))
            .collect(),
    }
}

impl Evidence {
    /// A node that is killed takes its open transactions with it.
    fn forget_the_killed(&mut self, workload: &Workload) {
        for kill in self.measured.faults.iter().filter(|done| workload.faults[done.fault].action.kills()) {
            for &node in &kill.nodes {
                self.logs[node]
                    .retain(|record| record.outcome != Outcome::Open || record.arrival.due > kill.begun);
            }
        }
    }

    fn due_in(&self, due: Range<Micros>) -> impl Iterator<Item = &Record> {
        self.logs
            .iter()
            .flatten()
            .filter(move |record| !record.is_census() && due.contains(&record.arrival.due))
    }

    /// The first moment after the fault at which every node that is up serves.
    fn end_of_stall(&self, fault_ended: Micros) -> Micros {
        let outage = self.outages.iter().find(|outage| outage.end >= fault_ended);
        outage.filter(|outage| outage.start < fault_ended + SECOND).map_or(fault_ended, |outage| outage.end)
    }
}

fn was_waiting(record: &Record, during: &Range<Micros>) -> bool {
    let answered = if record.outcome == Outcome::Open { Micros::MAX } else { record.answered };
    !during.is_empty() && record.arrival.due < during.end && answered >= during.start
}

/// In milliseconds. What was given up is slower than all else.
fn p99<'a>(records: impl Iterator<Item = &'a Record>) -> f64 {
    let latency = |record: &Record| match record.outcome {
        Outcome::Committed => (record.answered - record.arrival.due) as f64 / 1e3,
        Outcome::Open | Outcome::Refused | Outcome::Unknown => f64::INFINITY,
    };
    let mut latencies = Vec::from_iter(records.map(latency));
    latencies.sort_by(f64::total_cmp);
    latencies.get(latencies.len() * 99 / 100).copied().unwrap_or(0.0)
}

impl Finding {
    pub const HEADING: &str =
        "  seed nodes  rtt disturbance busy given up  before   after   alone  beside stalls";

    /// Which parts of the property it breaks.
    pub fn breaches(&self) -> Vec<&'static str> {
        let parts = [
            ("wrong", self.violation.is_some()),
            ("collapsed", self.has_collapsed()),
            ("not recovered", self.after_ms > self.before_ms * RECOVERED),
            ("not isolated", self.bystanders_ms > self.bystanders_alone_ms * ISOLATED),
        ];
        parts.into_iter().filter_map(|(name, is_broken)| is_broken.then_some(name)).collect()
    }

    /// How near it is to the nearest limit. Over 1 is a breach.
    pub fn severity(&self) -> f64 {
        let recovery = self.after_ms / self.before_ms / RECOVERED;
        let isolation = self.bystanders_ms / self.bystanders_alone_ms / ISOLATED;
        let is_fatal = self.violation.is_some() || self.has_collapsed();
        if is_fatal { f64::INFINITY } else { recovery.max(isolation).max(self.worst_ms / COLLAPSED_MS) }
    }

    fn has_collapsed(&self) -> bool {
        self.given_up > 0 || self.worst_ms > COLLAPSED_MS
    }
}

/// One row under [`Finding::HEADING`].
impl fmt::Display for Finding {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Finding { seed, nodes, wide_rtt_ms, busy, given_up, before_ms, after_ms, .. } = self;
        let disturbance = format!("{:?}", self.disturbance);
        write!(f, "{seed:6} {nodes:5} {wide_rtt_ms:4} {disturbance:11} {busy:4.2} {given_up:8} ")?;
        write!(
            f,
            "{before_ms:7.1} {after_ms:7.1} {:7.1} {:7.1}",
            self.bystanders_alone_ms, self.bystanders_ms
        )?;
        write!(f, " {:6}  {}", self.later_stalls, self.breaches().join(", "))?;
        self.violation.iter().try_for_each(|violation| write!(f, ": {violation}"))
    }
}
