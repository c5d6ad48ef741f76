//! The result of one run, as `--json` writes it. `docs/interface.md` explains each field.

mod build;
mod problems;
mod text;
mod totals;

use crate::{Action, Micros};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// A latency in milliseconds. `None` if it falls on a refused or unanswered transaction.
pub type Millis = Option<f64>;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Report {
    pub workload: String,
    pub seed: u64,
    pub nodes: usize,
    pub cores: usize,
    pub verified: bool,
    /// Why not, if it is not verified.
    pub violation: Option<String>,
    /// All else that went wrong, a sentence each. Empty after a healthy run.
    pub problems: Vec<String>,
    pub deaths: Vec<Death>,
    pub checked: Checked,
    pub duration_s: f64,
    /// How this run departs from its file and from the defaults, as given on the command line.
    pub settings: BTreeMap<String, String>,
    pub streams: BTreeMap<String, StreamReport>,
    pub faults: Vec<FaultReport>,
    pub growing_backlog: bool,
    pub moves_per_commit: f64,
    pub hops_per_move: f64,
    pub messages_per_commit: f64,
    pub packets_per_commit: f64,
    pub wakeups_per_commit: f64,
    /// For waits, wake-ups, timers, sockets and the log.
    pub system_calls_per_commit: f64,
    pub cpu_us_per_commit: f64,
    pub busiest_node_cores: f64,
    /// Keyed by a node's roles, joined with `+`, or by `member` if it has none.
    pub cpu_by_role: BTreeMap<String, RoleUsage>,
    pub rss_mb: Spread,
    pub disk_mb: Spread,
    /// The last two, as they changed.
    pub footprints: Vec<Footprint>,
    pub view_changes: u64,
    pub fencings: u64,
    /// The nodes' other counters, summed, for the measured time.
    pub counters: BTreeMap<String, u64>,
}

/// A node whose process ended, and not by a fault of the file's.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Death {
    pub node: usize,
    /// The end of its log.
    pub log_tail: String,
}

/// Transactions that were refused or unanswered for one reason.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Failed {
    /// One word, for scripts.
    pub kind: String,
    pub reason: String,
    pub count: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Checked {
    pub transactions: u64,
    pub in_doubt: u64,
    pub in_doubt_applied: u64,
    /// The most by which any node's clock may be off. Order in time is checked to within twice this.
    pub clock_error_ms: f64,
}

/// `offered` is the sum of the next four. All that follows them leaves out `on_faulted_nodes`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct StreamReport {
    pub offered: u64,
    pub committed: u64,
    pub refused: u64,
    pub unanswered: u64,
    pub on_faulted_nodes: u64,
    /// `refused` and `unanswered` by reason, the commonest first.
    pub failures: Vec<Failed>,
    pub per_s: f64,
    pub latency_ms: Latency,
    pub retries: Retries,
    pub seconds: Vec<Second>,
    /// Empty for a stream that has a rate.
    pub bursts: Vec<Burst>,
    /// Of committed transactions. Buckets grow by a tenth, and empty ones are left out.
    pub histogram: Vec<Bucket>,
    /// In the order in which a transaction passes them.
    pub stages: Vec<Stage>,
    pub growing_backlog: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Latency {
    pub p50: Millis,
    pub p99: Millis,
    pub p999: Millis,
    pub max: Millis,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Retries {
    pub per_commit: f64,
    pub max: u8,
}

/// The transactions that were due in one second. With none, its latencies are 0.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Second {
    pub committed: u64,
    pub p50_ms: Millis,
    pub p99_ms: Millis,
    pub max_ms: Millis,
    /// Refused or unanswered.
    pub failed: u64,
    /// Commits that were acknowledged in this second, whenever they were due.
    pub acknowledged: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Burst {
    pub at_s: f64,
    /// Until the last of it was acknowledged.
    pub done_ms: Millis,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Bucket {
    pub up_to_ms: f64,
    pub count: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Stage {
    pub name: String,
    pub mean_ms: f64,
    pub p99_ms: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FaultReport {
    pub at_s: f64,
    #[serde(rename = "do")]
    pub action: Action,
    pub nodes: Vec<usize>,
    pub objects_held: u64,
    pub target: String,
    /// When it really began. A busy machine makes this later than `at_s`.
    #[serde(default)]
    pub begun_s: f64,
    pub for_s: Option<f64>,
    /// The targets' roles, just before.
    pub roles: Vec<String>,
    /// From the fault's end until the last target committed again. `None` if one never did.
    pub back_after_s: Option<f64>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RoleUsage {
    pub nodes: usize,
    /// Of all those nodes together.
    pub cores: f64,
    pub busiest_cores: f64,
    pub largest_rss_mb: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Spread {
    pub median: u64,
    pub max: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Footprint {
    pub at_s: f64,
    pub rss_mb: Spread,
    pub disk_mb: Spread,
}

/// What the driver saw between second 0 and the end, beside the history.
#[derive(Clone, Debug, Default)]
pub struct Measured {
    pub cores: usize,
    pub settings: BTreeMap<String, String>,
    pub faults: Vec<Injected>,
    pub deaths: Vec<Death>,
    pub nodes: Vec<NodeUsage>,
    pub view_changes: u64,
    /// Sums over all nodes, named as [`counters`] names them.
    pub counters: BTreeMap<String, u64>,
}

/// A fault as it really happened.
#[derive(Clone, Debug)]
pub struct Injected {
    /// An index into the workload's faults.
    pub fault: usize,
    pub nodes: Vec<usize>,
    pub begun: Micros,
    pub undone: Option<Micros>,
    pub objects_held: u64,
    pub roles: Vec<String>,
}

#[derive(Clone, Debug, Default)]
pub struct NodeUsage {
    pub roles: Vec<String>,
    pub cpu_s: f64,
    /// Taken at the same moments on all nodes that were alive.
    pub sizes: Vec<Size>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Size {
    pub at: Micros,
    pub rss_bytes: u64,
    pub disk_bytes: u64,
}

/// One node's counters, by name.
pub fn counters(counters: &harbor_core::inspect::Counters) -> BTreeMap<String, u64> {
    let common = [
        ("local_commits", counters.local_commits),
        ("hosted_calls", counters.hosted_calls),
        ("snapshot_commits", counters.snapshot_commits),
        ("packets_sent", counters.packets_sent),
        ("waking_packets", counters.waking_packets),
        ("messages_sent", counters.messages_sent),
        ("object_hops", counters.object_hops),
        ("rerouted", counters.rerouted),
        ("handoffs", counters.handoffs),
        ("parked", counters.parked),
        ("counted", counters.counted),
        ("revocations", counters.revocations),
        ("fencings", counters.fencings),
    ];
    let rare = counters.rare.iter().map(|(name, count)| (*name, *count));
    common.into_iter().chain(rare).map(|(name, count)| (name.to_owned(), count)).collect()
}
