//! What a node records is what the checker reads back.

use super::*;
use harbor_workload::{Arrivals, Generator, Report, Transaction, Workload, check, report::Measured};
use std::time::{Duration, Instant};

fn main_job() -> Workload {
    Workload::parse(include_str!("../../../../../workloads/shift-change.toml")).unwrap()
}

#[test]
fn records_come_back_as_written_across_chunks_and_restarts() {
    let (workload, file) = (main_job(), HistoryFile::create().unwrap());
    let generator = Generator::new(&workload, 1, 0);
    let mut arrivals = Arrivals::new(&workload, 1, 0);
    let mut expected = Vec::new();
    for _incarnation in 0..3 {
        let (mut writer, gauges) = Writer::open(&file.path()).unwrap();
        gauges.get(Gauge::Commits).fetch_add(5, Ordering::Relaxed);
        for arrival in arrivals.by_ref().take(5000) {
            let transaction = generator.transaction(arrival);
            let mut record = transaction.record(arrival.due);
            let mut slot = writer.append(&record, transaction.objects).unwrap();
            // Some get no run, some two, and some no answer.
            for run in 0..arrival.number % 3 {
                let seen =
                    transaction.declared().map(|access| Seen { object: access.object, tag: Tag(!run) });
                record.finish_run(&seen.collect::<Vec<_>>());
                slot.finish_run(&record.seen);
            }
            if !arrival.number.is_multiple_of(5) {
                let trace = Trace { retries: 7, log: Duration::from_millis(3), ..Trace::default() };
                record.answer(arrival.due + 9000, Err(harbor::Failure::Unknown), &trace);
                slot.answer(record.answered, record.outcome, record.failure, &trace);
            }
            expected.push(record);
        }
    }
    assert_eq!(file.gauge(Gauge::Commits).unwrap(), 15);
    assert!(file.finish(0).unwrap().records().eq(expected));
}

/// `DURATION_S=1800 cargo test --release -p harbor-bench checking_speed -- --ignored --nocapture`
#[test]
#[ignore = "a measurement, which needs 20 MB of memory for each second of the main job"]
fn checking_speed() {
    let mut workload = main_job();
    workload.set_duration(std::env::var("DURATION_S").map_or(60.0, |text| text.parse().unwrap()));
    let histories = flawless_histories(&workload);
    let start = Instant::now();
    let verdict = check(&workload, &histories);
    let checked = start.elapsed();
    let report = Report::new(&workload, 1, &histories, &verdict, Measured::default());
    assert!(report.verified, "{report}");
    let bytes: usize = histories.iter().map(|history| history.bytes.len()).sum();
    let (count, reported) = (report.checked.transactions, start.elapsed() - checked);
    println!(
        "{count} transactions in {} MB: checked in {checked:.1?}, reported in {reported:.1?}",
        bytes / 1_000_000
    );
}

/// What a store would leave that ran the nodes one after another in every 10 ms, and answered in 40 ms.
fn flawless_histories(workload: &Workload) -> Vec<History> {
    let files: Vec<HistoryFile> = (0..workload.nodes).map(|_| HistoryFile::create().unwrap()).collect();
    let mut writers: Vec<Writer> = files.iter().map(|file| Writer::open(&file.path()).unwrap().0).collect();
    let generators: Vec<Generator> =
        (0..workload.nodes).map(|node| Generator::new(workload, 1, node)).collect();
    let mut arrivals: Vec<Arrivals> =
        (0..workload.nodes).map(|node| Arrivals::new(workload, 1, node)).collect();
    let mut store = vec![Tag::LOADED; workload.objects as usize];
    let mut commit = |node: usize, transaction: Transaction| {
        let mut record = transaction.record(transaction.arrival.due);
        let seen = transaction
            .declared()
            .map(|access| Seen { object: access.object, tag: store[access.object as usize] });
        record.seen = seen.collect();
        let tag = record.tag();
        record.seen[..record.writes].iter().for_each(|seen| store[seen.object as usize] = tag);
        let mut slot = writers[node].append(&record, transaction.objects).unwrap();
        slot.finish_run(&record.seen);
        slot.answer(record.submitted + 40_000, Outcome::Committed, None, &Trace::default());
    };
    for time in (workload.begin()..=workload.end()).step_by(10_000) {
        for (node, arrivals) in arrivals.iter_mut().enumerate() {
            while arrivals.next_due().is_some_and(|due| due < time) {
                commit(node, generators[node].transaction(arrivals.next().unwrap()));
            }
        }
    }
    for first in (0..workload.objects).step_by(100) {
        let now = workload.end() + 100_000 + Micros::from(first) * 10;
        commit(0, generators[0].census(first..first + 100, now));
    }
    files.into_iter().map(|file| file.finish(0).unwrap()).collect()
}
