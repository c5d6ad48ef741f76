//! Turns a failed replay into a story that names the transactions. It may search the whole history.

use super::replay::{Entry, Stuck};
use crate::{Anomaly, Log, Micros, Outcome, SECOND, Tag, Violation, Workload};
use rayon::prelude::*;

/// How many of a cycle's transactions, or of a transaction's objects, to spell out.
const SHOWN: usize = 12;

pub(super) fn explain(stuck: Stuck, workload: &Workload, logs: &[impl Log]) -> Violation {
    let (anomaly, story, cast) = match stuck {
        Stuck::Mismatch { reader, index, current, now } => mismatch(*reader, index, current, now, logs),
        Stuck::Cycle(cycle) => {
            let story =
                format!("each of {} transactions must follow the next, and the last the first", cycle.len());
            (Anomaly::Cycle, story, cycle)
        }
        Stuck::NeverRan(entry) => {
            (Anomaly::NeverRan, "A was acknowledged, but its body never ended".into(), vec![*entry])
        }
        Stuck::Uncounted { first, objects } => {
            let story =
                format!("{objects} objects could not be read at the end; the first is object {first}");
            (Anomaly::IncompleteCensus, story, Vec::new())
        }
    };
    let cast = cast
        .iter()
        .zip('A'..)
        .take(SHOWN)
        .map(|(entry, name)| format!("\n  {name}: {}", describe(entry, workload)));
    Violation { anomaly, explanation: story + &cast.collect::<String>() }
}

fn mismatch(
    reader: Entry,
    index: usize,
    current: Tag,
    now: Micros,
    logs: &[impl Log],
) -> (Anomaly, String, Vec<Entry>) {
    let (object, seen) = (reader.record.seen[index].object, reader.record.seen[index].tag);
    let (anomaly, story, other) = match writer(logs, object, seen) {
        None if seen == Tag::MISSING => (Anomaly::LostObject, "found that it did not exist", None),
        None if seen == Tag::DAMAGED => (Anomaly::Damaged, "found bytes that nobody wrote to it", None),
        None if seen != Tag::LOADED => {
            (Anomaly::Phantom, "saw a value that is not of any transaction's last run", None)
        }
        Some(writer) if writer.record.outcome == Outcome::Refused => {
            (Anomaly::RefusedApplied, "saw the write of B, which was refused", Some(writer))
        }
        Some(writer) if writer.record.submitted - logs[writer.node].clock_error() > now => (
            Anomaly::FutureRead,
            "saw the write of B, but must precede an answer given before B began",
            Some(writer),
        ),
        _ if index < reader.record.writes || reader.record.is_census() => (
            Anomaly::LostWrite,
            "saw it without the write of B, which it must follow",
            writer(logs, object, current),
        ),
        _ => (
            Anomaly::StaleRead,
            "saw it without the write of B, which it must follow",
            writer(logs, object, current),
        ),
    };
    (anomaly, format!("A read object {object}, and {story}"), [reader].into_iter().chain(other).collect())
}

fn writer(logs: &[impl Log], object: u32, version: Tag) -> Option<Entry> {
    logs.par_iter().enumerate().find_map_first(|(node, log)| {
        let mut writers = log
            .records()
            .filter(|record| record.seen.iter().take(record.writes).any(|seen| seen.object == object));
        writers.find(|record| record.tag() == version).map(|record| Entry { node, record })
    })
}

fn describe(Entry { node, record }: &Entry, workload: &Workload) -> String {
    let seconds = |time: Micros| format!("{:.6} s", time as f64 / SECOND as f64);
    let name = match workload.streams.get(usize::from(record.arrival.stream)) {
        Some(stream) => format!("`{}` number {}", stream.name, record.arrival.number),
        None => "the census".into(),
    };
    let end = match record.outcome {
        Outcome::Open => "never answered".into(),
        Outcome::Committed => format!("acknowledged at {}", seconds(record.answered)),
        Outcome::Refused => format!("refused at {}", seconds(record.answered)),
        Outcome::Unknown => format!("told UNKNOWN at {}", seconds(record.answered)),
    };
    let reads = record.seen.iter().take(SHOWN).map(|seen| format!(" {}@{:x}", seen.object, seen.tag.0));
    format!(
        "{name} on node {node}, submitted at {}, {end} after {} retries; read{}; wrote the first {} as @{:x}",
        seconds(record.submitted),
        record.retries,
        reads.collect::<String>(),
        record.writes,
        record.tag().0
    )
}
