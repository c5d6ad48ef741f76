//! `harbor bench`: runs a workload file on real processes, and verifies every answer.
//!
//! ```text
//! coordinator ──orders──► hosts    one on each machine: starts, kills and meters its nodes, keeps their histories
//!      └──────requests──► agents   one inside each node: loads objects, generates traffic, takes the census
//! ```
//!
//! The coordinator is the first host's process. On one machine it is the only host.

pub mod agent;
mod all_objects;
mod clock;
pub mod coordinator;
mod faults;
mod history;
pub mod hosts;
mod phase;

use crate::flags::{SettingFlags, WorkloadFlags, overrides};
use anyhow::{Context, Result, bail, ensure};
use coordinator::Coordinator;
use harbor::config::Tuning;
use harbor_workload::{Action, Report, Workload};
use hosts::{Hosts, Place};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

#[derive(clap::Args)]
pub struct BenchArgs {
    /// The workload file
    file: PathBuf,
    /// Also write the report here
    #[arg(long, value_name = "OUT")]
    json: Option<PathBuf>,
    /// Also draw the report, as one self-contained web page
    #[arg(long, value_name = "OUT")]
    html: Option<PathBuf>,
    /// Decides the traffic, and the random targets of faults [default: a fresh one]
    #[arg(long, value_name = "S")]
    seed: Option<u64>,
    /// Where the nodes keep their data, which is removed afterwards [default: a temporary folder]
    #[arg(long, value_name = "D")]
    dir: Option<PathBuf>,
    /// Only so many of the file's nodes, spread evenly over its racks, are members. The rest are guests, to whose
    /// connections no delay is added
    #[arg(long, value_name = "S", conflicts_with = "hosts", value_parser = clap::value_parser!(u16).range(1..))]
    servers: Option<u16>,
    /// Leave the nodes' data and logs in place
    #[arg(long)]
    keep_data: bool,
    #[command(flatten)]
    size: WorkloadFlags,
    #[command(flatten)]
    tuning: SettingFlags,
    /// Any key of the cluster file's [settings], such as suspect_after_ms=800
    #[arg(long, value_name = "KEY=VALUE")]
    set: Vec<String>,
    /// Mutual TLS between the nodes
    // It gains nothing on a trusted network, and is off because it costs a fifth more processor time. Turn it on to
    // measure a cluster as it would be deployed. See journal/tls.md.
    #[arg(long)]
    tls: bool,
    #[command(flatten)]
    machines: Machines,
}

#[derive(clap::Args)]
#[command(
    next_help_heading = "Across machines (run the same command on each; the network must be a trusted one)"
)]
struct Machines {
    /// The machines' names. Nodes are divided among them evenly, in order, and the first gathers and verifies
    #[arg(long, value_name = "A,B,...", value_delimiter = ',', requires = "host_index")]
    hosts: Vec<String>,
    /// Which of them this is, from 0
    #[arg(long, value_name = "I", requires = "hosts")]
    host_index: Option<usize>,
    /// Inject no delay: leave it to the real network
    #[arg(long)]
    no_delay: bool,
}

/// All that decides a run. The first host's plan is everyone's.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Plan {
    pub workload: Workload,
    pub seed: u64,
    pub settings: Tuning,
    pub prefer_roles: Vec<harbor::NodeId>,
    /// `None` if every node is a member.
    pub servers: Option<usize>,
    /// Whether each rack has a store. By default, it has on a crowded machine.
    pub stores: Option<bool>,
    pub tls: bool,
    pub inject_delay: bool,
    /// Empty on one machine.
    pub hosts: Vec<String>,
    /// For the report.
    pub overrides: BTreeMap<String, String>,
}

impl Plan {
    /// On this machine, with default settings.
    pub fn new(workload: Workload, seed: Option<u64>) -> Plan {
        Plan {
            settings: Tuning { evict_after_s: workload.evict_after_s, ..Default::default() },
            workload,
            // Short enough to type, and to survive a JSON reader that has only floats.
            seed: seed.unwrap_or_else(|| fastrand::u64(1..1_000_000_000)),
            prefer_roles: Vec::new(),
            servers: None,
            stores: None,
            tls: false,
            inject_delay: true,
            hosts: Vec::new(),
            overrides: BTreeMap::new(),
        }
    }
}

pub fn run(args: BenchArgs) -> Result<()> {
    let plan = args.plan()?;
    let place = Place { dir: args.dir.clone(), keep: args.keep_data };
    if let Some(index @ 1..) = args.machines.host_index {
        return hosts::follow(&plan, index, &place);
    }
    let hosts = Hosts::start(&plan, &place)?;
    // Better to hear of a wrong path now than after the run.
    for path in args.json.iter().chain(&args.html) {
        let folder_exists = std::path::absolute(path)?.parent().is_some_and(Path::is_dir);
        ensure!(folder_exists, "cannot write {}: its folder does not exist", path.display());
    }
    let mut coordinator = Coordinator::start(plan, hosts)?;
    let report = coordinator.run()?;
    if let Some(path) = &args.json {
        let json = serde_json::to_string_pretty(&report)? + "\n";
        std::fs::write(path, json).with_context(|| format!("cannot write {}", path.display()))?;
    }
    if let Some(path) = &args.html {
        crate::html::write(path, std::slice::from_ref(&report))?;
    }
    println!("{report}");
    verdict(&report)
}

pub fn verdict(report: &Report) -> Result<()> {
    match report.violation.as_deref().and_then(|violation| violation.lines().next()) {
        Some(violation) => bail!("the run with seed {} did not verify: {violation}", report.seed),
        None => Ok(()),
    }
}

impl BenchArgs {
    fn plan(&self) -> Result<Plan> {
        let Machines { hosts, host_index, no_delay } = &self.machines;
        let plan = Plan::new(self.size.read_workload(&self.file)?, self.seed);
        ensure!(
            host_index.is_none_or(|index| index < hosts.len()),
            "--host-index must be below the number of --hosts"
        );
        ensure!(hosts.len() <= plan.workload.nodes, "there are more --hosts than nodes");
        let servers = self.servers.map(usize::from);
        ensure!(servers <= Some(plan.workload.nodes), "--servers is more than the workload's nodes");
        let is_of_network =
            |fault: &harbor_workload::Fault| matches!(fault.action, Action::Isolate | Action::Slow);
        ensure!(
            servers.is_none() || !plan.workload.faults.iter().any(is_of_network),
            "`isolate` and `slow` do not reach guests' connections; use `harbor sim --servers` for this file"
        );
        let mut overrides = overrides(&self.size, &self.tuning);
        let more = [
            ("servers", servers.map(|servers| servers.to_string())),
            ("tls", self.tls.then(|| "true".into())),
            ("injected_delay", no_delay.then(|| "false".into())),
            ("hosts", (!hosts.is_empty()).then(|| hosts.len().to_string())),
            ("set", (!self.set.is_empty()).then(|| self.set.join(" "))),
        ];
        overrides.extend(more.into_iter().filter_map(|(name, value)| Some((name.to_owned(), value?))));
        Ok(Plan {
            settings: self.settings(&plan.workload)?,
            prefer_roles: self.tuning.prefer_roles.iter().copied().map(harbor::NodeId).collect(),
            servers,
            stores: self.tuning.stores_for(&plan.workload)?,
            tls: self.tls,
            inject_delay: !no_delay,
            hosts: hosts.clone(),
            overrides,
            ..plan
        })
    }

    fn settings(&self, workload: &Workload) -> Result<Tuning> {
        let set: Tuning = toml::from_str(&self.set.join("\n")).context("in --set")?;
        let (tuning, in_ms) = (&self.tuning, |us: u64| us as f64 / 1e3);
        Ok(Tuning {
            scheduler: tuning.scheduler.or(set.scheduler),
            cell_size: tuning.cell_size.map(usize::from).or(set.cell_size),
            max_k: tuning.max_k.map(usize::from).or(set.max_k),
            cache: tuning.no_cache.then_some(false).or(set.cache),
            handoff: tuning.no_handoff.then_some(false).or(set.handoff),
            link_interval_ms: tuning.link_interval_us.map(in_ms).or(set.link_interval_ms),
            epoch_interval_ms: tuning.epoch_interval_us.map(in_ms).or(set.epoch_interval_ms),
            evict_after_s: set.evict_after_s.or(workload.evict_after_s),
            // Without injected delay, the file still tells the nodes what network to expect.
            widest_rtt_ms: set
                .widest_rtt_ms
                .or(self.machines.no_delay.then_some(workload.network.rtt_ms.wide)),
            ..set
        })
    }
}
