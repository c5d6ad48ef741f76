//! Harbor's directory against its rivals, on the same traffic and the same network. Prints CSV.
//!
//! These are models of the directories alone: no ledger, no failures, no limit to a processor.
//! `journal/directory.md` has the results, and checks the model of the tree against the real protocol.

mod network;
mod per_object;
#[cfg(test)]
mod tests;
mod traffic;
mod tree;
mod world;

use anyhow::Context;
use clap::{Parser, ValueEnum};
use harbor_workload::Workload;
use network::Nanos;
use per_object::{Arrow, Home, Ivy, Manager, Queues};
use rayon::prelude::*;
use std::path::PathBuf;
use traffic::Traffic;
use tree::{Leaves, Tree};
use world::Score;

/// Runs Harbor's directory and its rivals on a workload file
#[derive(Parser)]
struct Args {
    file: PathBuf,
    /// Cluster sizes; by default, the file's
    #[arg(long, value_delimiter = ',')]
    nodes: Vec<usize>,
    /// By default, all of them
    #[arg(long, value_delimiter = ',')]
    directories: Vec<Contender>,
    /// How long the greedy manager lets a younger transaction keep an older one waiting
    #[arg(long, default_value_t = 0.0)]
    patience_ms: f64,
    #[arg(long, default_value_t = 0.5)]
    warmup_s: f64,
    /// Bursts are moved to the start of this span
    #[arg(long, default_value_t = 1.0)]
    duration_s: f64,
    #[arg(long, default_value_t = 1.0)]
    rate_scale: f64,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Contender {
    Tree,
    TreeNoHubs,
    HomeGreedy,
    HomeOrdered,
    ArrowGreedy,
    ArrowOrdered,
    IvyGreedy,
    IvyOrdered,
}

impl Contender {
    fn run(self, traffic: &Traffic, patience: Nanos) -> Score {
        use Contender::*;
        let topology = &traffic.topology;
        let manager = match self {
            HomeGreedy | ArrowGreedy | IvyGreedy => Manager::Greedy { patience },
            _ => Manager::Ordered,
        };
        match self {
            Tree => world::run(self::Tree::new(topology, Leaves::Hubs), traffic),
            TreeNoHubs => world::run(self::Tree::new(topology, Leaves::Nodes), traffic),
            HomeGreedy | HomeOrdered => world::run(Queues::new(Home::default(), manager), traffic),
            ArrowGreedy | ArrowOrdered => world::run(Queues::new(Arrow::new(topology), manager), traffic),
            IvyGreedy | IvyOrdered => {
                world::run(Queues::new(Ivy::new(topology.nodes(), traffic.seed), manager), traffic)
            }
        }
    }
}

const COLUMNS: &str = "workload,nodes,rate,patience_ms,directory,stream,mean_ms,p50_ms,p99_ms,max_ms,\
    hops_per_move,ms_per_move,aborts_per_commit,packets_per_commit,busiest_packets_per_s";

fn main() -> anyhow::Result<()> {
    let args = Args::parse();
    let text =
        std::fs::read_to_string(&args.file).with_context(|| format!("reading {}", args.file.display()))?;
    let mut file = Workload::parse(&text)?;
    file.streams.iter_mut().filter(|stream| stream.burst.is_some()).for_each(|stream| stream.start_s = 1e-6);
    file.warmup_s = args.warmup_s;
    file.set_duration(args.duration_s);
    file.scale_rates(args.rate_scale);
    let sizes = if args.nodes.is_empty() { vec![file.nodes] } else { args.nodes };
    let contenders =
        if args.directories.is_empty() { Contender::value_variants() } else { &args.directories };

    println!("{COLUMNS}");
    for nodes in sizes {
        let mut workload = file.clone();
        workload.resize(nodes);
        workload.validate()?;
        let traffic = Traffic::new(&workload, args.seed)?;
        let run = |contender: &Contender| contender.run(&traffic, (args.patience_ms * 1e6) as Nanos);
        let scores: Vec<Score> = contenders.par_iter().map(run).collect();
        let rate: f64 = workload.streams.iter().filter_map(|stream| stream.rate).sum();
        let setting = format!("{},{nodes},{rate:.0},{}", workload.name, args.patience_ms);
        for (contender, score) in contenders.iter().zip(scores) {
            let name = contender.to_possible_value().expect("none is hidden");
            for (index, stream) in workload.streams.iter().enumerate() {
                let (waits, costs) = (waits(&traffic, &score, index as u16), costs(&traffic, &score));
                println!("{setting},{},{},{waits},{costs}", name.get_name(), stream.name);
            }
        }
    }
    Ok(())
}

/// One stream's mean and percentiles. One that depends on a transaction that never ran is left empty.
fn waits(traffic: &Traffic, score: &Score, stream: u16) -> String {
    let all = traffic.txns.iter().zip(&score.waits);
    let own = all.filter(|(txn, _)| txn.stream == stream && traffic.measured.contains(&txn.due));
    let mut waits: Vec<Option<Nanos>> = own.map(|(_, &wait)| wait).collect();
    waits.sort_unstable_by_key(|wait| wait.unwrap_or(Nanos::MAX));
    let percentile =
        |share: f64| *waits.get(((waits.len() as f64 * share).ceil() as usize).checked_sub(1)?)?;
    let mean =
        waits.iter().copied().sum::<Option<Nanos>>().and_then(|sum| sum.checked_div(waits.len() as u64));
    let cell = |wait: Option<Nanos>| wait.map_or(String::new(), |wait| format!("{:.2}", wait as f64 / 1e6));
    [mean, percentile(0.5), percentile(0.99), percentile(1.0)].map(cell).join(",")
}

/// Over all streams together.
fn costs(traffic: &Traffic, score: &Score) -> String {
    let offered = traffic.txns.iter().filter(|txn| traffic.measured.contains(&txn.due)).count() as f64;
    let seconds = (traffic.measured.end - traffic.measured.start) as f64 / 1e9;
    let moves = score.moves.max(1) as f64;
    format!(
        "{:.2},{:.2},{:.4},{:.1},{:.0}",
        score.paths.hops as f64 / moves,
        score.paths.delay as f64 / 1e6 / moves,
        score.aborts as f64 / offered,
        score.received.iter().sum::<u64>() as f64 / offered,
        score.received.iter().copied().max().unwrap_or(0) as f64 / seconds,
    )
}
