//! `harbor demo`: a short benchmark that tells a story, on a cluster sized to this machine.

use crate::benchmark::coordinator::Coordinator;
use crate::benchmark::hosts::{Hosts, Place};
use crate::benchmark::{self, Plan};
use crate::launcher::{LocalCluster, available_memory};
use anyhow::Result;
use harbor_admin::cluster::page_address;
use harbor_workload::Workload;
use std::path::PathBuf;

const NODES_PER_CORE: usize = 3;
const RATE_PER_CORE: usize = 1000;
const MEMORY_PER_NODE: u64 = 60 << 20;
const STORM_AT_S: f64 = 5.0;
const KILL_AT_S: f64 = 10.0;

#[derive(clap::Args)]
pub struct DemoArgs {
    /// Afterwards keep the cluster up, under light traffic, until Ctrl-C
    #[arg(long)]
    stay: bool,
    /// [default: to suit this machine]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(3..=1000))]
    nodes: Option<u16>,
    /// Where the nodes keep their data, which is removed afterwards [default: a temporary folder]
    #[arg(long, value_name = "D")]
    dir: Option<PathBuf>,
}

pub fn run(args: DemoArgs) -> Result<()> {
    let cores = std::thread::available_parallelism()?.get().min(32);
    let room = available_memory().map_or(usize::MAX, |bytes| (bytes / MEMORY_PER_NODE) as usize);
    let nodes = args.nodes.map_or((NODES_PER_CORE * cores).min(room).max(6), usize::from);
    let workload = shift_change(nodes, RATE_PER_CORE * cores.min(nodes))?;
    introduce(&workload);

    let plan = Plan::new(workload.clone(), None);
    let hosts = Hosts::start(&plan, &Place { dir: args.dir, keep: false })?;
    let mut coordinator = Coordinator::start(plan, hosts)?;
    println!("\nWatch it at {}\n", page(&coordinator.cluster));
    let report = coordinator.run()?;
    println!("\n{report}");
    benchmark::verdict(&report)?;
    if !args.stay {
        println!("\n`harbor demo --stay` keeps the cluster up to play with.");
        return Ok(());
    }
    println!("\nEvery node was killed for that check. They now come back from their disks.");
    coordinator.restart_with(light_traffic(workload))?;
    invite(&coordinator.cluster);
    loop {
        std::thread::park();
    }
}

fn shift_change(nodes: usize, rate: usize) -> Result<Workload> {
    let objects = 10 * rate;
    let picks = format!(
        "pick = [{{ share = 0.4, range = [0, {busy}] }}, {{ share = 0.6, range = [{busy}, {objects}] }}]",
        busy = objects / 30
    );
    Ok(Workload::parse(&format!(
        r#"
        name = "demo"
        nodes = {nodes}
        objects = {objects}
        key_prefix = "berth:"
        value_bytes = [64, 192]
        warmup_s = 2
        duration_s = 16

        [network]
        sites = 3
        racks_per_site = {racks}
        rtt_ms = {{ rack = 0.2, site = 0.5, wide = 4 }}
        jitter = 0.1

        [[stream]]
        name = "shift change"
        rate = {rate}
        writes = [2, 8]
        {picks}

        [[stream]]
        name = "storm"
        burst = {storm}
        start_s = {STORM_AT_S}
        writes = [2, 8]
        always = [7]
        {picks}

        [[fault]]
        at_s = {KILL_AT_S}
        do = "kill"
        target = "holder:7"
        for_s = 3
        "#,
        racks = (nodes.isqrt() / 3).max(1),
        storm = (rate / 4).min(3000),
    ))?)
}

/// Little enough to leave the machine usable, with a storm now and then to look at.
fn light_traffic(mut workload: Workload) -> Workload {
    workload.scale_rates(0.03);
    (workload.warmup_s, workload.duration_s) = (0.0, 3600.0);
    workload.streams[1].every_s = Some(15.0);
    workload.faults.clear();
    workload
}

fn introduce(workload: &Workload) {
    let (rate, storm) = (workload.streams[0].rate.unwrap_or(0.0), workload.streams[1].burst.unwrap_or(0));
    println!(
        "{} nodes plan the berths and cranes of a seaport. They are real processes, in three sites 4 ms apart.",
        workload.nodes
    );
    println!(
        "  From second 0   a change of shift: {rate} transactions a second, each writing 2 to 8 objects."
    );
    println!(
        "  At second {STORM_AT_S:<2}    a storm: {storm} more transactions all want `berth:7`, at once."
    );
    println!(
        "  At second {KILL_AT_S:<2}    the node that last had that berth is killed, and restarted 3 s later."
    );
    println!(
        "Every commit is synced to disk before it is acknowledged. At the end, every answer is checked.\n"
    );
}

fn invite(cluster: &LocalCluster) {
    let resp = cluster.config().nodes[0].resp.as_deref().unwrap_or_default();
    let (port, dir) = (resp.rsplit(':').next().unwrap_or_default(), cluster.dir().display());
    println!("\nThe cluster is yours until Ctrl-C. For an hour, a storm hits berth:7 every 15 s. Try:");
    println!("  {}", page(cluster));
    println!("  redis-cli -p {port} INCRBY cranes 1");
    println!("  harbor top --dir {dir}");
    println!("  harbor why berth:7 --dir {dir}");
    println!("  harbor cluster fault --dir {dir} isolate site:2");
}

fn page(cluster: &LocalCluster) -> String {
    page_address(cluster.config(), &cluster.config().nodes[0])
}
