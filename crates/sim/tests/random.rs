//! Random clusters, traffic and faults. `harbor sim --seeds A..B` runs the same, and any number of them.

use harbor_sim::random::{self, Campaign};

#[test]
fn one_seed_gives_one_run() {
    let mut fingerprints = std::collections::BTreeSet::new();
    for seed in 0..30 {
        let first = random::run(seed, |_| {});
        // Another thread has other addresses, and other keys for any randomly seeded hash table.
        let second = std::thread::spawn(move || random::run(seed, |_| {})).join().unwrap();
        assert_eq!(first, second);
        fingerprints.insert(first.unwrap_or_else(|failed| panic!("{failed}")).fingerprint);
    }
    assert_eq!(fingerprints.len(), 30, "different seeds gave the same run");
}

#[test]
fn every_promise_holds_under_random_faults() {
    let cores = std::thread::available_parallelism().map_or(1, usize::from) as u64;
    let seeds = if std::env::var_os("CI").is_some() { 2000 } else { (125 * cores).min(2000) };
    let campaign = Campaign::run(0..seeds, |_| {}, |_| {});
    println!("{campaign}");
    assert!(campaign.failed.is_empty(), "{} of {seeds} seeds failed", campaign.failed.len());
}
