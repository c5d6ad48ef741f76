//! How long do transactions wait for their objects? Harbor's real scheduler, as the root runs it, inside a
//! timing model of everything else. Not modelled: the ledger, processor limits, and lower vertices.
//!
//! It prints a CSV row for each load. `journal/scheduler.md` has the results.

mod model;
mod network;
#[allow(dead_code, reason = "the scheduler needs only some of it")]
#[path = "../../../crates/core/src/table/object_map.rs"]
mod object_map;
#[path = "../../../crates/core/src/types/prefetch.rs"]
mod prefetch;
#[allow(dead_code, reason = "the model uses only what the root does")]
#[path = "../../../crates/core/src/directory/scheduler/mod.rs"]
mod scheduler;
mod surroundings;
mod traffic;

use clap::Parser;
use model::{Model, Stall, Stalled};
use network::Network;
use surroundings::{context, table, types};
use traffic::{Load, Txn};

/// Waits are counted from here, in milliseconds. A storm or a stall also begins here.
const WARM: f64 = 1000.0;

#[derive(Parser)]
struct Options {
    #[arg(required = true)]
    loads: Vec<Load>,
    /// How long transactions keep coming. All times are in milliseconds.
    #[arg(long, default_value_t = 3000.0)]
    span: f64,
    #[command(flatten)]
    network: Network,
    #[arg(long, default_value_t = 0.0)]
    stall: f64,
    #[arg(long, default_value = "cells")]
    stalled: Stalled,
    #[arg(long, default_value_t = 7)]
    seed: u64,
    /// Also print the p99 of each 200 ms.
    #[arg(long)]
    timeline: bool,
}

fn main() {
    let options = Options::parse();
    println!(
        "load,p50_ms,p99_ms,p999_ms,last_p99_ms,refused,hot_percent,special_p99_ms,special_refused,counted_percent"
    );
    for &load in &options.loads {
        let mut rng = fastrand::Rng::with_seed(options.seed);
        let txns = load.draw(&mut rng, options.span, WARM);
        let stall = Stall { who: options.stalled, from: WARM, until: WARM + options.stall };
        let model = Model::run(&txns, options.network, stall, rng);
        let waits = |special, from, until| Waits::of(&txns, &model, special, from..until);
        let (all, special) = (waits(false, WARM, options.span), waits(true, WARM, options.span));
        let last = waits(false, options.span - 500.0, options.span);
        print!("{load:?},{:.1},{:.1},{:.1},{:.1},", all.at(0.5), all.at(0.99), all.at(0.999), last.at(0.99));
        let hot = 100.0 * model.hot as f64 / txns.len() as f64;
        let counted = 100.0 - 100.0 * model.uncounted as f64 / txns.len() as f64;
        println!("{},{hot:.1},{:.1},{},{counted:.1}", all.refused, special.at(0.99), special.refused);
        if options.timeline {
            let starts = (0..options.span as u32).step_by(200).map(f64::from);
            println!("# {:.0?}", starts.map(|at| waits(false, at, at + 200.0).at(0.99)).collect::<Vec<_>>());
            println!("# {:?}", model.cx.counters.rare);
        }
    }
}

struct Waits {
    sorted: Vec<f64>,
    refused: usize,
}

impl Waits {
    fn of(txns: &[Txn], model: &Model, special: bool, due: std::ops::Range<f64>) -> Waits {
        let chosen =
            txns.iter().zip(&model.waits).filter(|(txn, _)| txn.special == special && due.contains(&txn.due));
        let mut sorted: Vec<f64> = chosen.clone().filter_map(|(_, wait)| *wait).collect();
        sorted.sort_unstable_by(f64::total_cmp);
        Waits { refused: chosen.count() - sorted.len(), sorted }
    }

    fn at(&self, quantile: f64) -> f64 {
        self.sorted.get((self.sorted.len() as f64 * quantile) as usize).copied().unwrap_or(0.0)
    }
}
