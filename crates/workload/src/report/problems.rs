//! What went wrong in a run, short of a wrong answer: deaths, failed transactions and backlogs.

use super::totals::Cause;
use super::{Death, Failed, Second, StreamReport};
use std::collections::BTreeMap;

/// A p99 of this much is a backlog, rising or not.
const BACKLOG_MS: f64 = 3000.0;
/// A rise of p99 by half and this much more is a backlog if it is steady, and by that much however it came about.
const STEADY_RISE_MS: f64 = 20.0;
const ANY_RISE_MS: f64 = 100.0;
/// Fewer bursts are too few to tell a rise from one that was unlucky.
const FEWEST_BURSTS: usize = 9;
/// So many deaths are told one by one.
const TOLD_DEATHS: usize = 3;

pub(super) fn problems(deaths: &[Death], streams: &BTreeMap<String, StreamReport>) -> Vec<String> {
    let tell = |Death { node, log_tail }: &Death| {
        format!("Node {node} died, and no fault explains it. Its log ends:\n{log_tail}")
    };
    let mut problems = Vec::from_iter(deaths.iter().take(TOLD_DEATHS).map(tell));
    if deaths.len() > TOLD_DEATHS {
        problems.push(format!("{} nodes died in all.", deaths.len()));
    }
    for (name, stream) in streams {
        for Failed { count, reason, .. } in &stream.failures {
            problems
                .push(format!("{count} of {} transactions of `{name}` failed: {reason}.", stream.offered));
        }
        problems.extend(backlog(stream).map(|sign| format!("`{name}` has a backlog: {sign}.")));
    }
    problems
}

pub(super) fn failures(causes: &[(Cause, u64)]) -> Vec<Failed> {
    let failed = |&(cause, count)| {
        let (kind, reason) = match cause {
            Cause::Failed(failure) => (format!("{failure:?}"), failure.to_string()),
            Cause::OtherError => ("OtherError".into(), "an error that their node's log names".into()),
            Cause::NoAnswer => ("NoAnswer".into(), "their node never answered".into()),
            Cause::NotSubmitted => {
                ("NotSubmitted".into(), "their node was dead, or too far behind to submit them".into())
            }
        };
        Failed { kind, reason, count }
    };
    let mut failures = Vec::from_iter(causes.iter().map(failed));
    failures.sort_by(|a, b| (b.count, &a.kind).cmp(&(a.count, &b.kind)));
    failures
}

/// What its latencies show of one, if anything.
pub(super) fn backlog(stream: &StreamReport) -> Option<String> {
    let shows_trend = stream.bursts.is_empty() || stream.bursts.len() >= FEWEST_BURSTS;
    match (stream.latency_ms.p99, rise(&stream.seconds).filter(|_| shows_trend)) {
        (_, Some((first, last))) => Some(format!("p99 rose from {first:.0} ms to {last:.0} ms")),
        (Some(p99), _) if p99 >= BACKLOG_MS => Some(format!("p99 is {:.1} s", p99 / 1e3)),
        _ => None,
    }
}

/// The typical second's p99 in the run's first third and in its last, if that is a rise. Medians ignore a passing
/// stall. A small rise must also be steady, for a neighbour on the same machine moves p99 too, but in steps.
fn rise(seconds: &[Second]) -> Option<(f64, f64)> {
    let p99s = Vec::from_iter(
        seconds.iter().filter(|second| second.committed > 0).filter_map(|second| second.p99_ms),
    );
    let third = p99s.len() / 3;
    let (first, last) = (median(&p99s[..third])?, median(&p99s[p99s.len() - third..])?);
    let margin = if climbs_steadily(&p99s) { STEADY_RISE_MS } else { ANY_RISE_MS };
    (last > 1.5 * first + margin).then_some((first, last))
}

/// Whether, of any two seconds, the later is the slower nine times in ten. A hundred seconds are sample enough.
fn climbs_steadily(p99s: &[f64]) -> bool {
    let sample = Vec::from_iter(p99s.iter().step_by(p99s.len() / 100 + 1));
    let pairs = (0..sample.len()).flat_map(|later| (0..later).map(move |earlier| (earlier, later)));
    10 * pairs.clone().filter(|&(earlier, later)| sample[later] > sample[earlier]).count()
        >= 9 * pairs.count()
}

fn median(values: &[f64]) -> Option<f64> {
    let mut sorted = values.to_vec();
    sorted.sort_by(f64::total_cmp);
    sorted.get(sorted.len() / 2).copied()
}
