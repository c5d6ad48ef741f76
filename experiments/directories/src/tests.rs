//! The referee in `world.rs` checks every step of every run. These tests give it hard cases, and hold the
//! models to figures that are known from theory.

use crate::{Contender, traffic::Traffic, world::Score};
use clap::ValueEnum;
use harbor_workload::Workload;

fn traffic(nodes: usize, objects: u32, writes: [usize; 2], seed: u64) -> Traffic {
    let file = format!(
        "name = 'test'\nnodes = {nodes}\nobjects = {objects}\nvalue_bytes = [8, 8]\nduration_s = 0.2\n\
         network = {{ sites = 3, racks_per_site = 2, rtt_ms = {{ rack = 0.2, site = 0.5, wide = 4 }}, jitter = 1 }}\n\
         stream = [{{ name = 'all', rate = {}, writes = {writes:?}, pick = [{{ share = 1, range = [0, {objects}] }}] }}]",
        nodes * 30
    );
    Traffic::new(&Workload::parse(&file).unwrap(), seed).unwrap()
}

fn hops(score: &Score) -> f64 {
    score.paths.hops as f64 / score.moves as f64
}

#[test]
fn every_transaction_runs_though_all_fight_over_a_dozen_objects() {
    for seed in 0..20 {
        let traffic = traffic(18, 12, [1, 4], seed);
        for contender in Contender::value_variants() {
            let score = contender.run(&traffic, seed % 3 * 1_000_000);
            assert!(score.waits.iter().all(Option::is_some), "{contender:?} is stuck with seed {seed}");
            let greedy =
                matches!(contender, Contender::HomeGreedy | Contender::ArrowGreedy | Contender::IvyGreedy);
            assert_eq!(score.aborts > 0, greedy, "{contender:?} with seed {seed}");
        }
    }
}

#[test]
fn a_move_through_a_home_takes_three_hops() {
    let hops = hops(&Contender::HomeOrdered.run(&traffic(300, 100_000, [1, 1], 1), 0));
    assert!((2.95..=3.0).contains(&hops), "{hops}");
}

/// Naimi and Trehel's mean is the harmonic number H(n - 1), the object's own trip included.
#[test]
fn ivy_takes_the_harmonic_number_of_hops() {
    let expected = (1..300).map(|n| 1.0 / f64::from(n)).sum::<f64>();
    let hops = hops(&Contender::IvyOrdered.run(&traffic(300, 100_000, [1, 1], 1), 0));
    assert!((hops - expected).abs() < 0.2, "{hops}, not {expected}");
}
