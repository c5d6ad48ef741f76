//! `harbor slow`: every node's log of slow transactions, merged.

use super::{Dir, show, show_json, table};
use anyhow::{Result, ensure};
use harbor_admin::monitor::Slow;
use harbor_admin::words::{self, milliseconds};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

const KEYS_SHOWN: usize = 3;

#[derive(clap::Args)]
pub struct SlowArgs {
    #[command(flatten)]
    dir: Dir,
    /// How many of the latest to show
    #[arg(long, default_value_t = 20)]
    count: usize,
    #[arg(long)]
    json: bool,
}

pub fn run(args: SlowArgs) -> Result<()> {
    let cluster = super::open(&args.dir)?;
    let client = cluster.client();
    let (mut log, mut silent) = (Vec::<Slow>::new(), Vec::new());
    for (node, entries) in
        cluster.block_on(client.get_each::<Vec<Slow>>(client.nodes(), "/api/slow", Duration::from_secs(2)))
    {
        entries.map_or_else(|_| silent.push(node), |entries| log.extend(entries));
    }
    ensure!(silent.len() < client.nodes().len(), "no node answers; `harbor status` says why");
    if !silent.is_empty() {
        eprintln!("No answer came from {}.", words::nodes(silent));
    }
    log.sort_by(|a, b| a.finished.total_cmp(&b.finished));
    let latest = &log[log.len().saturating_sub(args.count)..];
    match latest {
        _ if args.json => show_json(&latest),
        [] => show(
            "No transaction has been slow. `slow_ms`, under [settings] in the cluster file, says what counts.",
        ),
        _ => show(listing(latest)),
    }
}

pub(super) fn listing(log: &[Slow]) -> String {
    let headings = [
        ">AGO",
        ">NODE",
        ">TOTAL",
        ">DIRECTORY",
        ">QUEUE",
        ">TRAVEL",
        ">BODY",
        ">LOG",
        ">RETRIES",
        "ENDED",
        "KEYS",
    ];
    table(headings, log.iter().map(row))
}

fn row(slow: &Slow) -> [String; 11] {
    let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs_f64();
    let mut keys = Vec::from_iter(slow.keys.iter().take(KEYS_SHOWN).map(String::as_str));
    keys.extend((slow.keys.len() > KEYS_SHOWN).then_some("..."));
    [
        format!("{:.0} s", (now - slow.finished).max(0.0)),
        slow.node.to_string(),
        milliseconds(slow.total_ms),
        milliseconds(slow.directory_ms),
        milliseconds(slow.queue_ms),
        milliseconds(slow.travel_ms),
        milliseconds(slow.body_ms),
        milliseconds(slow.log_ms),
        slow.retries.to_string(),
        slow.failure.clone().unwrap_or_else(|| "committed".to_owned()),
        keys.join(" "),
    ]
}
