//! The report counts every transaction that was due, exactly once, and flatters nobody.

use harbor_core::client::Failure;
use harbor_workload::report::{Injected, Measured};
use harbor_workload::{Arrivals, Generator, Micros, Outcome, Record, Report, SECOND, Verified, Workload};

/// Two nodes each submit 50 transactions at the start of each second.
const FILE: &str = "name = 't'\nnodes = 2\nobjects = 1\nvalue_bytes = [8, 8]\nwarmup_s = 1\nduration_s = 9\n\
                    [[stream]]\nname = 's'\nburst = 100\nevery_s = 1\nwrites = [1, 1]\nalways = [0]\n\
                    [[fault]]\nat_s = 2.5\ndo = 'kill'\ntarget = 'nodes:1-2'\nfor_s = 2";

/// `fate` gives a transaction's outcome and latency, or `None` if it was never submitted.
fn report(faults: Vec<Injected>, fate: impl Fn(usize, &Record) -> Option<(Outcome, Micros)>) -> Report {
    report_of(FILE, faults, fate)
}

fn report_of(
    file: &str,
    faults: Vec<Injected>,
    fate: impl Fn(usize, &Record) -> Option<(Outcome, Micros)>,
) -> Report {
    let workload = Workload::parse(file).unwrap();
    let log = |node| {
        let generator = Generator::new(&workload, 1, node);
        let records = Arrivals::new(&workload, 1, node).filter_map(|arrival| {
            let record = generator.transaction(arrival).record(arrival.due + 300);
            let (outcome, latency) = fate(node, &record)?;
            let failure = match outcome {
                Outcome::Refused => Some(Failure::TimeLimit),
                Outcome::Unknown => Some(Failure::Unknown),
                Outcome::Committed | Outcome::Open => None,
            };
            Some(Record { outcome, failure, answered: arrival.due + latency, ..record })
        });
        records.collect::<Vec<Record>>()
    };
    Report::new(
        &workload,
        1,
        &[log(0), log(1)],
        &Ok(Verified::default()),
        Measured { faults, ..Measured::default() },
    )
}

#[test]
fn latency_runs_from_the_due_time_and_leaves_the_warm_up_out() {
    let report = report(Vec::new(), |node, record| {
        let rank = node as Micros * 50 + record.arrival.number as Micros % 50 + 1;
        Some((Outcome::Committed, if record.arrival.due < 0 { SECOND } else { rank * 1000 }))
    });
    let stream = &report.streams["s"];
    assert_eq!((stream.offered, stream.committed, stream.per_s), (900, 900, 100.0));
    let latency = &stream.latency_ms;
    assert_eq!([latency.p50, latency.p99, latency.max], [Some(50.0), Some(99.0), Some(100.0)]);
    assert_eq!((stream.bursts.len(), stream.bursts[3].at_s, stream.bursts[3].done_ms), (9, 3.0, Some(100.0)));
    assert_eq!(stream.histogram.iter().map(|bucket| bucket.count).sum::<u64>(), 900);
    assert!(!report.growing_backlog && report.problems.is_empty());
}

#[test]
fn refused_unanswered_and_unsubmitted_transactions_are_slower_than_all_others() {
    let report = report(Vec::new(), |node, record| match (node, record.arrival.number) {
        (0, 50) => Some((Outcome::Refused, 10)),
        (0, 51) => Some((Outcome::Unknown, 10)),
        (0, 52) => Some((Outcome::Open, 0)),
        (1, 499) => None,
        _ => Some((Outcome::Committed, 1000)),
    });
    let stream = &report.streams["s"];
    assert_eq!((stream.offered, stream.committed, stream.refused, stream.unanswered), (900, 896, 1, 3));
    assert!(report.growing_backlog);
    let failures = stream.failures.iter().map(|failed| (&failed.kind[..], failed.count));
    assert!(failures.eq(["NoAnswer", "NotSubmitted", "TimeLimit", "Unknown"].map(|kind| (kind, 1))));
    let text = report.to_string();
    assert!(
        text.contains(&format!("PROBLEM: 1 of 900 transactions of `s` failed: {}", Failure::TimeLimit)),
        "{text}"
    );
    assert!(!text.contains("backlog"), "{text}");

    let json = serde_json::to_value(&report).unwrap();
    let stream = &json["streams"]["s"];
    assert_eq!(stream["latency_ms"], serde_json::json!({"p50": 1.0, "p99": 1.0, "p999": null, "max": null}));
    assert!(stream["seconds"][0]["p99_ms"].is_null() && stream["seconds"][1]["max_ms"] == 1.0);
    assert_eq!(serde_json::from_value::<Report>(json).unwrap(), report);
}

#[test]
fn a_faults_target_is_counted_apart_only_until_it_is_back() {
    let (begun, undone) = (2_500_000, Some(4_500_000));
    let kill = Injected { fault: 0, nodes: vec![1], begun, undone, objects_held: 0, roles: Vec::new() };
    let report = report(vec![kill], |node, record| match (node, record.arrival.due / SECOND) {
        (1, 3 | 4) => None,
        (0, 3) | (1, 7) => Some((Outcome::Refused, 10)),
        _ => Some((Outcome::Committed, 1000)),
    });
    let stream = &report.streams["s"];
    assert_eq!((stream.on_faulted_nodes, stream.refused, stream.committed), (150, 100, 650));
    assert_eq!(report.faults[0].back_after_s, Some(0.501));
}

#[test]
fn a_latency_that_keeps_rising_is_a_backlog_and_a_passing_stall_is_not() {
    let backlog = |latency_ms: fn(Micros) -> Micros| {
        let fate =
            |_, record: &Record| Some((Outcome::Committed, latency_ms(record.arrival.due / SECOND) * 1000));
        report(Vec::new(), fate).growing_backlog
    };
    assert!(backlog(|second| 100 + 30 * second));
    assert!(backlog(|_| 3000));
    assert!(!backlog(|second| if second == 7 { 900 } else { 100 }));
    assert!(backlog(|second| 20 + 8 * second), "a slow and steady climb");
    assert!(backlog(|second| (20 + 200 * (second - 5)).max(20)), "an overload that begins late");
    assert!(
        !backlog(|second| [20, 22, 19, 21, 20, 64, 110, 58, 71][second.max(0) as usize]),
        "a busy neighbour"
    );
}

#[test]
fn the_last_of_three_bursts_makes_no_trend() {
    let fate = |_, record: &Record| {
        Some((Outcome::Committed, if record.arrival.due < 6 * SECOND { 70_000 } else { 400_000 }))
    };
    assert!(!report_of(&FILE.replace("every_s = 1", "every_s = 3"), Vec::new(), fate).growing_backlog);
}
