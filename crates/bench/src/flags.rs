//! The flags with which `bench` and `sim` depart from a workload file, and from the nodes' defaults.

use anyhow::{Context, Result, ensure};
use harbor::Scheduler;
use harbor_admin::cluster::StoreFlags;
use harbor_workload::{AccessKind, Workload};
use serde::de::{Deserialize, IntoDeserializer, value};
use std::collections::BTreeMap;
use std::path::Path;

#[derive(clap::Args)]
#[command(next_help_heading = "Changes to the file")]
pub struct WorkloadFlags {
    /// Ranges of nodes in the file keep their relative place
    #[arg(long, value_name = "N", requires = "file", value_parser = clap::value_parser!(u16).range(1..))]
    nodes: Option<u16>,
    /// Multiply every rate, but no burst, and no stream that comes from a single node
    #[arg(long, value_name = "X", requires = "file")]
    rate_scale: Option<f64>,
    /// Fewer objects load sooner. Ranges in the file are cut short, so the hot ones stay as they are
    #[arg(long, value_name = "N", requires = "file")]
    objects: Option<u32>,
    /// Streams and faults that would begin later are dropped
    #[arg(long, value_name = "SECONDS", requires = "file")]
    duration: Option<f64>,
    #[arg(long, value_name = "SECONDS", requires = "file")]
    warmup: Option<f64>,
    /// Every stream that declares its objects calls a procedure, which Harbor may run on another node
    // Simulated on uneven machines, it took the p99 of `shift-peak` from 882-1,162 ms to 290-539; on quiet ones it
    // gained nothing. It is off so that a workload runs as its file says. Turn it on to see whether hot objects would
    // gain. See journal/procedures.md.
    #[arg(long, requires = "file")]
    procedures: bool,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Changes to the nodes' settings")]
pub struct SettingFlags {
    /// rounds, or a rival: fifo, naive, backoff, window
    #[arg(long, value_name = "NAME", value_parser = parse_scheduler)]
    pub scheduler: Option<Scheduler>,
    /// Members to a hub
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    pub cell_size: Option<u16>,
    /// The most fragments that it may take to rebuild a block
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    pub max_k: Option<u16>,
    /// The nodes that should hold the roles, such as hub and root, while they are up
    // For unequal machines. `NodeConfig::prefer_roles` has the gain, and why it is off; so has
    // journal/preferred-nodes.md.
    #[arg(long, value_name = "ID,...", value_delimiter = ',')]
    pub prefer_roles: Vec<u16>,
    /// Members never hand an object straight to each other
    #[arg(long)]
    pub no_handoff: bool,
    /// Members return every object to their hub
    #[arg(long)]
    pub no_cache: bool,
    #[command(flatten)]
    pub stores: StoreFlags,
    /// The least time between two packets on a busy link
    #[arg(long, value_name = "MICROSECONDS")]
    pub link_interval_us: Option<u64>,
    /// The least time between two epochs of the log
    #[arg(long, value_name = "MICROSECONDS")]
    pub epoch_interval_us: Option<u64>,
}

impl WorkloadFlags {
    pub fn read_workload(&self, file: &Path) -> Result<Workload> {
        let text =
            std::fs::read_to_string(file).with_context(|| format!("cannot read {}", file.display()))?;
        let mut workload = Workload::parse(&text).with_context(|| format!("in {}", file.display()))?;
        ensure!(self.rate_scale.is_none_or(|factor| factor > 0.0), "--rate-scale must be above 0");
        // Rates first: resizing may leave a stream with a single node.
        workload.scale_rates(self.rate_scale.unwrap_or(1.0));
        workload.resize(self.nodes.map_or(workload.nodes, usize::from));
        self.objects.into_iter().for_each(|objects| workload.set_objects(objects));
        self.duration.into_iter().for_each(|seconds| workload.set_duration(seconds));
        workload.warmup_s = self.warmup.unwrap_or(workload.warmup_s);
        for stream in workload.streams.iter_mut().filter(|stream| stream.access == AccessKind::Declared) {
            stream.access = if self.procedures { AccessKind::Procedure } else { stream.access };
        }
        workload.validate().context("with the changes on the command line")?;
        Ok(workload)
    }
}

impl SettingFlags {
    /// `None` leaves it to how many nodes share a machine.
    pub fn stores_for(&self, workload: &Workload) -> Result<Option<bool>> {
        let is_needed = workload.loses_stores();
        ensure!(
            !is_needed || self.stores.wanted() != Some(false),
            "this file has `wipe-store`, so leave out --no-stores"
        );
        Ok(self.stores.wanted().or(is_needed.then_some(true)))
    }
}

/// For the report. It gives the nodes and the duration anyway.
pub fn overrides(size: &WorkloadFlags, tuning: &SettingFlags) -> BTreeMap<String, String> {
    fn text(value: Option<impl std::fmt::Debug>) -> Option<String> {
        value.map(|value| format!("{value:?}").to_lowercase())
    }
    let overrides = [
        ("rate_scale", text(size.rate_scale)),
        ("objects", text(size.objects)),
        ("warmup_s", text(size.warmup)),
        ("procedures", text(size.procedures.then_some(true))),
        ("scheduler", text(tuning.scheduler)),
        ("cell_size", text(tuning.cell_size)),
        ("max_k", text(tuning.max_k)),
        ("prefer_roles", text(Some(&tuning.prefer_roles).filter(|ids| !ids.is_empty()))),
        ("handoff", text(tuning.no_handoff.then_some(false))),
        ("cache", text(tuning.no_cache.then_some(false))),
        ("stores", text(tuning.stores.wanted())),
        ("link_interval_us", text(tuning.link_interval_us)),
        ("epoch_interval_us", text(tuning.epoch_interval_us)),
    ];
    overrides.into_iter().filter_map(|(name, value)| Some((name.to_owned(), value?))).collect()
}

fn parse_scheduler(name: &str) -> Result<Scheduler, value::Error> {
    Scheduler::deserialize(name.into_deserializer())
}
