//! Random clusters, traffic and faults. `harbor sim --seeds A..B` runs the same, and any number of them.

use harbor_sim::random::{self, Campaign, Skew};
use rayon::prelude::*;

#[test]
fn one_seed_gives_one_run() {
    let mut fingerprints = std::collections::BTreeSet::new();
    for seed in 0..30 {
        let first = random::run(seed, Skew::None, |_| {});
        // Another thread has other addresses, and other keys for any randomly seeded hash table.
        let second = std::thread::spawn(move || random::run(seed, Skew::None, |_| {})).join().unwrap();
        assert_eq!(first, second);
        fingerprints.insert(first.unwrap_or_else(|failed| panic!("{failed}")).fingerprint);
    }
    assert_eq!(fingerprints.len(), 30, "different seeds gave the same run");
}

#[test]
fn every_promise_holds_under_random_faults() {
    all_pass(2000, Skew::None);
}

#[test]
fn a_script_may_wait_for_its_time_though_bodies_have_a_short_limit() {
    let failure = random::run(52_001_340, Skew::None, |_| {}).err().map(|failed| failed.to_string());
    harbor_known_bugs::expect_failure(2050, "past the time limit", || assert_eq!(failure, None));
}

#[test]
fn the_majority_commits_while_a_home_rebuilds_through_a_tiny_window() {
    let failure = random::run(52_051_381, Skew::Disks, |_| {}).err().map(|failed| failed.to_string());
    harbor_known_bugs::expect_failure(1218, "stands still", || assert_eq!(failure, None));
}

#[test]
fn every_promise_holds_under_long_partial_partitions() {
    all_pass(400, Skew::Partitions);
}

#[test]
fn every_promise_holds_with_two_processes_under_one_id() {
    all_pass(400, Skew::StandIns);
}

#[test]
fn every_promise_holds_though_disks_are_lost_just_after_each_change_of_members() {
    all_pass(200, Skew::Resizing);
}

#[test]
fn every_promise_holds_under_faults_in_the_midst_of_handovers() {
    all_pass(300, Skew::Handovers);
}

#[test]
fn the_majority_serves_while_disks_hang_and_logs_load() {
    all_pass(200, Skew::Disks);
}

#[test]
fn the_majority_serves_while_a_load_outlasts_the_lease() {
    all_pass_from(200, 200, Skew::Disks);
}

#[test]
fn the_log_stays_within_its_budget_under_wear() {
    (0..150).into_par_iter().for_each(|seed| random::wear(seed, |_| {}));
}

/// `HARBOR_SEEDS=A..B` runs others.
#[test]
fn no_node_stops_on_disks_of_two_to_four_shares() {
    let seeds = std::env::var("HARBOR_SEEDS").unwrap_or("0..60".into());
    let (first, end) = seeds.split_once("..").expect("a range of seeds");
    let seeds = (first.parse::<u64>().unwrap()..end.parse().unwrap()).into_par_iter();
    let failed: Vec<_> = seeds.filter_map(|seed| random::crowd_disks(seed, |_| {}).err()).collect();
    for random::Failed { seed, place, message, circumstances, .. } in &failed {
        println!("seed {seed}: {circumstances}\n{place}: {message}");
    }
    assert!(failed.is_empty(), "{} seeds failed", failed.len());
}

#[test]
fn bug_4003_a_cluster_on_short_disks_never_waits_for_room() {
    let failed = [1038, 1091, 1255, 1305].map(|seed| random::crowd_disks(seed, |_| {}).err());
    for message in failed.into_iter().flatten().map(|failed| failed.message) {
        harbor_known_bugs::expect_failure(4003, "LowOnDisk", || panic!("{message}"));
    }
}

#[test]
fn no_wake_up_is_lost_under_random_faults() {
    all_pass(400, Skew::Waiting);
}

/// These seeds have waiters among the rarer faults too, and alarms that ring again and again.
#[test]
fn no_wake_up_is_lost_under_the_rarer_faults() {
    for skew in [Skew::Partitions, Skew::StandIns, Skew::Disks, Skew::Waiting] {
        all_pass_from(400, 50, skew);
    }
}

#[test]
fn collections_stay_whole_and_leave_nothing_under_random_faults() {
    all_pass(200, Skew::Collections);
}

#[test]
fn a_sorted_set_with_stale_names_stays_whole_and_leaves_nothing_under_random_faults() {
    all_pass_from(200, 100, Skew::Collections);
}

#[test]
fn a_mirror_of_the_feed_is_right_after_each_commit_under_every_kind_of_fault() {
    all_pass(300, Skew::Feed);
}

#[test]
fn a_table_agrees_with_its_indexes_and_leaves_nothing_under_random_faults() {
    all_pass_from(300, 40, Skew::Collections);
}

#[test]
fn a_stream_and_its_group_stay_whole_and_leave_nothing_under_random_faults() {
    all_pass_from(500, 40, Skew::Collections);
}

#[test]
fn a_table_that_is_loaded_among_other_writers_agrees_with_its_indexes() {
    all_pass_from(400, 20, Skew::Collections);
}

#[test]
fn nobody_starves_while_clients_keep_coming() {
    all_pass(500, Skew::Arrivals);
}

fn all_pass(most: u64, skew: Skew) {
    all_pass_from(0, most, skew);
}

/// Outside CI, a machine of under 16 cores runs its share of the seeds, and `scripts/test.sh --quick` that of two.
fn all_pass_from(first: u64, most: u64, skew: Skew) {
    let cores = std::thread::available_parallelism().map_or(1, usize::from) as u64;
    let cores = if std::env::var("HARBOR_QUICK").as_deref() == Ok("1") { cores.min(2) } else { cores };
    let seeds = if std::env::var_os("CI").is_some() { most } else { most * cores.min(16) / 16 };
    let campaign = Campaign::run(first..first + seeds, skew, |_| {}, |_| {});
    println!("{campaign}");
    assert!(campaign.failed.is_empty(), "{} of {seeds} seeds failed", campaign.failed.len());
}
