//! Runs the same transactions on Harbor, PostgreSQL and Redis, in turn and on the same cores. Prints CSV.
//!
//! A store's figures are printed only once its whole history has been verified. `journal/peers.md` has the
//! results, and says how each store is set up and what it promises.

mod body;
mod driver;
mod stores;
mod verify;

use anyhow::{Context, Result, ensure};
use clap::{Parser, ValueEnum};
use driver::{Done, Job, Work};
use harbor_workload::Workload;
use std::path::PathBuf;
use std::time::Duration;
use stores::{Contender, Setup, Store};

/// The one that `harbor node` uses. It serves every store's clients too.
#[global_allocator]
static ALLOCATOR: harbor_alloc::Allocator = harbor_alloc::Allocator;

/// Compares Harbor with PostgreSQL and Redis. Needs Debian's `postgresql` and `redis-server`, or their like
#[derive(Parser)]
struct Args {
    /// By default, all of them
    #[arg(value_delimiter = ',')]
    stores: Vec<Name>,
    /// Run only the contenders whose names contain this, such as `Lua`
    #[arg(long, default_value = "")]
    only: String,
    /// Change one of Harbor's settings, such as `cell_size=1`
    #[arg(long, value_name = "KEY=VALUE")]
    set: Vec<String>,
    /// How long to run the mix with each number of clients
    #[arg(long, default_value_t = 3.0)]
    seconds: f64,
    /// Run the mix with these numbers of clients, and not with each contender's own
    #[arg(long, value_delimiter = ',')]
    clients: Option<Vec<usize>>,
    /// A workload file whose first stream is the mix, and whose second is the storm
    #[arg(long)]
    workload: Option<PathBuf>,
    /// Where the stores keep their files for the time being. It must be on a real disk
    #[arg(long, default_value = "/var/tmp")]
    dir: PathBuf,
    /// Be this node of the Harbor cluster in `dir`
    #[arg(long, hide = true)]
    node: Option<u16>,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Name {
    Postgres,
    Redis,
    Harbor,
}

const COLUMNS: &str =
    "contender,work,clients,commits_per_s,p50_ms,p99_ms,max_ms,retries_per_commit,cpu_us_per_commit";

fn main() -> Result<()> {
    let args = Args::parse();
    if let Some(id) = args.node {
        return stores::harbor::be_node(&args.dir, id);
    }
    let text =
        args.workload.as_ref().map(std::fs::read_to_string).transpose().context("reading the workload")?;
    let workload = Workload::parse(text.as_deref().unwrap_or(include_str!("../workload.toml")))?;
    ensure!(
        workload.streams.len() == 2 && workload.streams[1].burst.is_some(),
        "the second of two streams must be a burst"
    );
    stores::raise_file_limit()?;
    tokio::runtime::Runtime::new()?.block_on(async {
        // Dropping the comparison stops its servers and removes their files.
        tokio::select! {
            result = compare(&args, &workload) => result,
            _ = tokio::signal::ctrl_c() => anyhow::bail!("interrupted"),
        }
    })
}

async fn compare(args: &Args, workload: &Workload) -> Result<()> {
    println!("{COLUMNS}");
    for name in if args.stores.is_empty() { Name::value_variants() } else { &args.stores } {
        let dir = tempfile::Builder::new().prefix("harbor-peers-").tempdir_in(&args.dir)?;
        let setup = Setup { dir: dir.path(), workload, harbor_settings: &args.set };
        let rows = match name {
            Name::Postgres => measure::<stores::postgres::Postgres>(setup, args).await,
            Name::Redis => measure::<stores::redis::Redis>(setup, args).await,
            Name::Harbor => measure::<stores::harbor::Cluster>(setup, args).await,
        };
        rows.with_context(|| format!("measuring {name:?}"))?.iter().for_each(|row| println!("{row}"));
    }
    Ok(())
}

async fn measure<S: Store>(setup: Setup<'_>, args: &Args) -> Result<Vec<String>> {
    let (workload, span) = (setup.workload, Duration::from_secs_f64(args.seconds));
    let contenders: Vec<_> =
        S::CONTENDERS.iter().filter(|contender| contender.name.contains(&args.only)).collect();
    let [first, last] =
        [contenders.first(), contenders.last()].map(|contender| contender.map(|contender| contender.way));
    let (Some(first), Some(last)) = (first, last) else { return Ok(Vec::new()) };
    let mut store = S::start(setup).await?;
    let chore = |work| Job { work, clients: 18, seed: 0 };
    store.perform(first, chore(Work::Load)).await.context("loading")?;
    store.settle().await?;

    let storm = Work::Storm(workload.streams[1].burst.expect("checked at the start"));
    let (mut history, mut rows) = (Vec::new(), Vec::new());
    for &Contender { name, way, mix_clients, storm_clients } in contenders {
        history.append(&mut store.perform(way, Job { clients: 64, ..chore(Work::Mix(span / 2)) }).await?);
        let mixes =
            args.clients.as_deref().unwrap_or(mix_clients).iter().map(|&clients| (Work::Mix(span), clients));
        for (work, clients) in mixes.chain(storm_clients.iter().map(|&clients| (storm, clients))) {
            // The seed depends on the step alone, so that all stores meet the same transactions.
            let (job, busy_before) = (Job { work, clients, seed: clients as u64 }, busy_micros()?);
            let mut done = store.perform(way, job).await.with_context(|| format!("{name}, {job:?}"))?;
            let row = format!("{name},{}", figures(job, &done, busy_micros()? - busy_before));
            eprintln!("  not yet verified: {row}");
            rows.push(row);
            history.append(&mut done);
        }
    }
    // Read the way of the last writer: Harbor's Redis protocol keeps a header on each value, which its library shows.
    let census = store.perform(last, chore(Work::Census)).await.context("taking the census")?;
    verify::verify(workload.objects, &history, &census).context("WRONG ANSWER")?;
    Ok(rows)
}

/// A storm's `max_ms` is the time until all of it was done.
fn figures(job: Job, done: &[Done], busy_micros: u64) -> String {
    let start = done.iter().map(|txn| txn.due).min().unwrap_or(0);
    let (work, end) = match job.work {
        Work::Mix(span) => ("mix", start + span.as_micros() as u64),
        _ => ("storm", done.iter().map(|txn| txn.answered).max().unwrap_or(0)),
    };
    let per_s = done.iter().filter(|txn| txn.answered <= end).count() as f64 * 1e6 / (end - start) as f64;
    let mut latencies: Vec<u64> = done.iter().map(|txn| txn.answered - txn.due).collect();
    latencies.sort_unstable();
    let commits = done.len() as f64;
    let [p50, p99, max] =
        [0.5, 0.99, 1.0].map(|share| latencies[(commits * share).ceil() as usize - 1] as f64 / 1e3);
    let retries = done.iter().map(|txn| f64::from(txn.retries)).sum::<f64>() / commits;
    format!(
        "{work},{},{per_s:.0},{p50:.2},{p99:.2},{max:.0},{retries:.2},{:.0}",
        job.clients,
        busy_micros as f64 / commits
    )
}

/// The processor time that the whole machine has used: servers, clients and kernel, and anything else that runs.
fn busy_micros() -> Result<u64> {
    const MICROS_A_TICK: u64 = 10_000;
    let stat = std::fs::read_to_string("/proc/stat")?;
    let ticks: Vec<u64> =
        stat.split_whitespace().skip(1).take(7).map(str::parse).collect::<Result<_, _>>()?;
    let [user, nice, system, _idle, _io_wait, irq, soft_irq] = ticks[..] else {
        anyhow::bail!("/proc/stat is short")
    };
    Ok((user + nice + system + irq + soft_irq) * MICROS_A_TICK)
}
