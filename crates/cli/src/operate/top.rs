//! `harbor top`: what the web page shows, in a terminal.

use super::Cluster;
use super::{Dir, show, show_json, slow, table};
use anyhow::Result;
use harbor::NodeId;
use harbor_admin::monitor::{Hot, Overview, Sample};
use harbor_admin::words::{milliseconds, thousands};
use std::io::IsTerminal;
use std::time::{Duration, Instant};

const CLEAR_SCREEN: &str = "\x1b[H\x1b[2J";

#[derive(clap::Args)]
pub struct TopArgs {
    #[command(flatten)]
    dir: Dir,
    /// Print one screen and stop, as when the output is not a terminal
    #[arg(long)]
    once: bool,
    /// The same as data
    #[arg(long)]
    json: bool,
}

pub fn run(args: TopArgs) -> Result<()> {
    let mut source = Source { cluster: super::open(&args.dir)?, node: None, due: Instant::now() };
    if args.once || args.json || !std::io::stdout().is_terminal() {
        // A rate takes two looks.
        let overview = source.next().and_then(|_| source.next())?;
        return if args.json { show_json(&overview) } else { show(screen(&overview)) };
    }
    loop {
        let screen = match source.next() {
            Ok(overview) => screen(&overview),
            Err(_) => source.cluster.status().diagnosis.to_string(),
        };
        show(format_args!("{CLEAR_SCREEN}{screen}"))?;
    }
}

/// Keeps to one node while it answers, for that node remembers the last poll and the names of objects.
struct Source {
    cluster: Cluster,
    node: Option<NodeId>,
    due: Instant,
}

impl Source {
    fn next(&mut self) -> Result<Overview> {
        std::thread::sleep(self.due.saturating_duration_since(Instant::now()));
        let (start, client) = (Instant::now(), self.cluster.client());
        self.due = start + Duration::from_secs(1);
        let node = self.node.take().map_or_else(|| self.cluster.block_on(client.serving_node()), Ok)?;
        let overview: Overview =
            self.cluster.block_on(client.get(node, "/api/overview", Duration::from_secs(5)))?;
        self.due = start + Duration::from_millis(overview.period_ms as u64);
        self.node = Some(node);
        Ok(overview)
    }
}

fn screen(overview: &Overview) -> String {
    let mut parts = vec![overview.status.diagnosis.to_string()];
    parts.extend(overview.history.back().map(throughput));
    parts.push(match &overview.hot[..] {
        [] => "Nobody is waiting for an object.".to_owned(),
        hot => table(["HOTTEST IN 10 S", ">WAITING", ">LONGEST WAIT"], hot.iter().map(row)),
    });
    if !overview.slow.is_empty() {
        parts.push(format!("The slowest of the last minute:\n{}", slow::listing(&overview.slow)));
    }
    parts.join("\n\n")
}

fn throughput(sample: &Sample) -> String {
    let [commits, failures] =
        [sample.commits_per_s, sample.failures_per_s].map(|rate| thousands(rate.round() as u64));
    let [p50, p99] = [sample.p50_ms, sample.p99_ms].map(|ms| ms.map_or("-".to_owned(), milliseconds));
    format!("{commits} commits/s    {failures} refused/s    p50 {p50}    p99 {p99}")
}

fn row(hot: &Hot) -> [String; 3] {
    let name = hot.key.clone().unwrap_or_else(|| format!("(object {})", hot.object));
    [name, thousands(hot.waiting as u64), milliseconds(hot.longest_wait_ms)]
}
