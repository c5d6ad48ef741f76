//! What a commit of the main job costs, in counts. Timings are too noisy for CI, but these repeat exactly, and each of them
//! has made the job miss its target before. `journal/log-path.md` says what they come to on real processes.

use harbor_core::Settings;
use harbor_core::feed::{Describer, FeedPolicy, NoteSubject};
use harbor_core::settings::Timing;
use harbor_core::views::Command;
use harbor_sim::experiment::{setup_for, simulate};
use harbor_sim::{MachineModel, Setup, Story, txn};
use harbor_workload::{Report, Workload};

/// Of the real job. A quarter of its racks, with their share of the traffic and its intervals, cost much the same for a commit.
const NODES: usize = 600;
const CORES: usize = 32;

/// The tables are so small that the logs have been trimmed by the end of the warm-up.
fn main_job(change: impl FnOnce(&mut Setup)) -> Report {
    let file = r#"
        name = "costs"
        nodes = 150
        objects = 100_000
        value_bytes = [64, 192]
        warmup_s = 2
        duration_s = 1
        network = { sites = 3, racks_per_site = 2, rtt_ms = { rack = 0.2, site = 0.5, wide = 4 }, jitter = 0.1 }
        stream = [{ name = "plan", rate = 37_500, writes = [2, 8], pick = [
            { share = 0.4, range = [0, 12_500] }, { share = 0.6, range = [12_500, 100_000] }] }]
        "#;
    let workload = Workload::parse(file).unwrap();
    let mut setup = setup_for(&workload, 1).on(MachineModel { cores: 8, ..MachineModel::QUIET });
    (setup.stores, setup.fixed_intervals) = (true, true);
    let settings = &mut setup.settings;
    settings.timing = Timing::for_cluster(NODES, NODES, CORES);
    settings.cell_size = Settings::crowded_cell_size(NODES, NODES, CORES);
    settings.limits.segment_bytes /= 16;
    change(&mut setup);
    let report = simulate(&workload, setup, &mut |_| {});
    assert!(report.verified && report.problems.is_empty(), "{report}");
    report
}

/// The names of the counts that exceed their bounds. Each bound is at most a tenth above what was counted, so lower it after a gain.
fn excesses(report: &Report) -> Vec<&'static str> {
    let bounds = [
        ("syncs", 0.073),
        ("bytes_written", 4200.0),
        ("packets_sent", 1.88),
        ("wakeups", 1.07),
        ("waking_packets", 1.14),
    ];
    let exceeds = |&(name, bound): &(&str, f64)| {
        let each = report.counters[name] as f64 / report.streams["plan"].committed as f64;
        println!("{name}: {each:.3} for a commit, and {bound} at most");
        each > bound
    };
    bounds.into_iter().filter(exceeds).map(|(name, _)| name).collect()
}

#[test]
fn a_commit_of_the_main_job_stays_within_its_counts() {
    let report = main_job(|_| {});
    assert_eq!(excesses(&report), [""; 0], "{report}");
    assert!(report.streams["plan"].latency_ms.p99.is_some_and(|ms| ms < 46.5), "{report}");
}

#[test]
fn a_file_for_each_member_exceeds_them() {
    assert!(excesses(&main_job(|setup| setup.stores = false)).contains(&"syncs"));
}

/// Once the log has its full length, if each disk holds so much.
fn bytes_written_to_a_store(capacity: Option<u64>) -> u64 {
    let setup = Setup::new(5).with(|settings| settings.limits.segment_bytes = 128 << 10);
    let mut story = Story::with(Setup { stores: true, ..setup.on(MachineModel::QUIET) });
    story.nodes().into_iter().for_each(|node| story.set_disk_capacity(node, capacity));
    let (hub, _) = story.hub_and_member();
    let [grown, later] = [(); 2].map(|()| {
        for number in 0..1000 {
            story.commit(hub, txn().add(&format!("stack {}", number % 200), 1).padded_to(8000));
        }
        story.machine_usage().counts.bytes_written
    });
    later - grown
}

#[test]
fn a_store_uses_its_segments_again_on_a_disk_that_limits_credit() {
    let [endless, limited] = [None, Some(100 << 20)].map(bytes_written_to_a_store);
    assert!(limited < endless * 11 / 10, "{limited} bytes against {endless}");
}

/// The bytes that are written to the disks for each of many commits of four values.
fn cost_with_feed(prefixes: &[&[u8]], describe: Describer) -> u64 {
    const COMMITS: u64 = 8000;
    let setup = Setup::new(5).with(|settings| settings.appraiser.describe = describe);
    let mut story =
        Story::with(Setup { notes_bytes: |writes| writes * 200, ..setup.on(MachineModel::QUIET) });
    let (_, member) = story.hub_and_member();
    let prefixes = prefixes.iter().map(|&prefix| prefix.into()).collect();
    story.command(member, Command::Feed(1, FeedPolicy { prefixes, ..FeedPolicy::default() }));
    story.run_until("the order is in force", |it| it.view().feed.revision == 1 && it.serves_newest(member));
    let before = story.machine_usage().counts.bytes_written;
    for first in (0..COMMITS).step_by(1000) {
        let plan = |number| (0..4).fold(txn(), |txn, stack| txn.add(&format!("{number}/{stack}"), 1));
        let tickets =
            Vec::from_iter((first..first + 1000).map(|it| story.submit(member, plan(it).padded_to(160))));
        tickets.into_iter().for_each(|ticket| _ = story.expect_commit(ticket));
    }
    (story.machine_usage().counts.bytes_written - before) / COMMITS
}

#[test]
fn a_watched_value_is_logged_once_and_nothing_is_described_while_nothing_is_watched() {
    let bare = cost_with_feed(&[], |_, _, _, _| panic!("a record is described"));
    let watched = cost_with_feed(&[b""], |_, _, writes, notes| {
        writes.iter().for_each(|(object, value)| notes.add(NoteSubject::Name(&object.0.to_le_bytes()), value))
    });
    assert!(watched < bare * 145 / 100, "{watched} bytes against {bare}");
}
