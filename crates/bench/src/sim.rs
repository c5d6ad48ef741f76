//! `harbor sim`: a workload file, or random workloads and faults, in the deterministic simulator.

use crate::flags::{SettingFlags, WorkloadFlags, overrides};
use anyhow::{Context, bail, ensure};
use harbor_sim::experiment::{self, Progress};
use harbor_sim::random::{Campaign, Failed, Passed, Skew};
use harbor_sim::stability::{self, Draw, Finding};
use harbor_sim::{MachineModel, Setup};
use harbor_workload::{Report, Workload};
use indicatif::{MultiProgress, ProgressBar, ProgressStyle};
use rayon::prelude::*;
use std::ops::Range;
use std::path::PathBuf;
use std::time::Duration;

#[derive(clap::Args)]
pub struct SimArgs {
    /// A workload file. Without one, each seed draws its own cluster, traffic and faults
    #[arg(group = "workloads")]
    file: Option<PathBuf>,
    /// Draw a feasible workload from each seed, disturb it, and check that it recovers and spares its bystanders.
    /// A single seed also prints its workload file
    #[arg(long, group = "workloads")]
    stability: bool,
    /// Half-open [default: 1..2 with a file, 0..300 for stability, and otherwise 0..1000]
    #[arg(long, value_name = "A..B", value_parser = parse_seeds)]
    seeds: Option<Range<u64>>,
    /// Put each rack on a modelled machine of 4 cores, which charges for processor time, wake-ups, packets and syncs
    #[arg(long, value_enum, default_value_t, requires = "workloads")]
    machines: MachineKind,
    /// Skew the random faults to long, overlapping partial partitions
    #[arg(long, conflicts_with = "workloads")]
    long_partitions: bool,
    /// Skew the random faults to two processes under one node's id
    #[arg(long, conflicts_with_all = ["workloads", "long_partitions"])]
    stand_ins: bool,
    /// Add transactions that wait for a change to the random traffic
    #[arg(long, conflicts_with_all = ["workloads", "long_partitions", "stand_ins"])]
    waiting: bool,
    /// Add Redis clients of large collections to the random traffic
    #[arg(long, conflicts_with_all = ["workloads", "long_partitions", "stand_ins", "waiting"])]
    collections: bool,
    /// Skew the random faults to disks that hang, and logs that take long to load
    #[arg(long, conflicts_with_all = ["workloads", "long_partitions", "stand_ins", "waiting", "collections"])]
    hung_disks: bool,
    /// In place of faults, have clients that keep coming, and check that none starves
    #[arg(long, conflicts_with_all = ["workloads", "long_partitions", "stand_ins", "waiting", "collections", "hung_disks"])]
    arrivals: bool,
    /// Have guests that come, freeze and vanish, while a minority of the members fails
    #[arg(long, conflicts_with_all = ["workloads", "long_partitions", "stand_ins", "waiting", "collections", "hung_disks", "arrivals"])]
    guests: bool,
    /// Skew the random faults to changes of members, with disks lost and the power cut just after each
    #[arg(long, conflicts_with_all = ["workloads", "long_partitions", "stand_ins", "waiting", "collections", "hung_disks", "arrivals", "guests"])]
    resizing: bool,
    /// Have mirrors follow the feed of changes, under the random faults of every kind
    #[arg(long, conflicts_with_all = ["workloads", "long_partitions", "stand_ins", "waiting", "collections", "hung_disks", "arrivals", "guests", "resizing"])]
    feed: bool,
    /// Have role holders step down, with the random faults of every kind in the midst of their handovers
    #[arg(long, conflicts_with_all = ["workloads", "long_partitions", "stand_ins", "waiting", "collections", "hung_disks", "arrivals", "guests", "resizing", "feed"])]
    handovers: bool,
    /// Only so many of the file's nodes, spread evenly over its racks, are members. The rest are guests
    #[arg(long, value_name = "S", requires = "file", value_parser = clap::value_parser!(u16).range(1..))]
    servers: Option<u16>,
    /// Also write the report here. Several seeds of a file give a list of reports
    #[arg(long, value_name = "OUT")]
    json: Option<PathBuf>,
    /// Also draw the report, as one HTML file
    #[arg(long, value_name = "OUT", requires = "file")]
    html: Option<PathBuf>,
    /// How many seeds to run at once [default: one for each core; with a file, one]
    #[arg(long)]
    threads: Option<usize>,
    /// Print every input and effect of every node to standard error
    #[arg(long)]
    trace: bool,
    #[command(flatten)]
    size: WorkloadFlags,
    #[command(flatten)]
    tuning: SettingFlags,
}

#[derive(Clone, Copy, Debug, Default, clap::ValueEnum)]
enum MachineKind {
    /// Nothing is charged
    #[default]
    Ideal,
    /// Like the quickest hosts of the reference cluster
    Quiet,
    /// All work takes longer
    Slow,
    /// The host often takes a core away
    Noisy,
    /// A few hosts are far noisier than the rest, and round trips are 1.7 ms or more
    Uneven,
    /// The host takes 9% of the time, in stalls of 10 to 40 ms
    Harsh,
    /// Two racks share a machine of 8 cores, and the worst host takes two fifths of its time
    Large,
    /// All nodes share one machine of 32 cores
    Crowded,
}

impl MachineKind {
    fn model(self) -> Option<MachineModel> {
        match self {
            MachineKind::Ideal => None,
            MachineKind::Quiet => Some(MachineModel::QUIET),
            MachineKind::Slow => Some(MachineModel::SLOW),
            MachineKind::Noisy => Some(MachineModel::NOISY),
            MachineKind::Uneven => Some(MachineModel::UNEVEN),
            MachineKind::Harsh => Some(MachineModel::HARSH),
            MachineKind::Large => Some(MachineModel::LARGE),
            MachineKind::Crowded => Some(MachineModel::CROWDED),
        }
    }
}

pub fn run(args: SimArgs) -> anyhow::Result<()> {
    // A file at full size takes several gigabytes for each seed.
    let threads = args.threads.unwrap_or(usize::from(args.file.is_some() || args.trace));
    let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build()?;
    pool.install(|| match &args.file {
        Some(file) => run_file(&args, &args.size.read_workload(file)?),
        None if args.stability => run_stability(&args),
        None => run_random(&args),
    })
}

fn run_file(args: &SimArgs, workload: &Workload) -> anyhow::Result<()> {
    let servers = args.servers.map_or(workload.nodes, usize::from);
    ensure!(servers <= workload.nodes, "--servers is more than the workload's {} nodes", workload.nodes);
    args.tuning.stores_for(workload)?;
    let bars = MultiProgress::new();
    let simulate = |seed: u64| {
        let setup = args.on_machines(experiment::setup_for(workload, seed)).with_servers(servers);
        let bar = bars.add(progress_bar(0));
        let mut report = experiment::simulate(workload, setup, &mut |Progress { stage, done, total }| {
            bar.set_message(stage);
            bar.set_length(total);
            bar.set_position(done);
        });
        report.settings = overrides(&args.size, &args.tuning);
        report.settings.extend(args.servers.map(|servers| ("servers".into(), servers.to_string())));
        report.settings.insert("simulated".into(), "true".into());
        report.settings.insert("machines".into(), format!("{:?}", args.machines).to_lowercase());
        bar.finish_and_clear();
        bars.suspend(|| println!("{report}"));
        report
    };
    let reports: Vec<Report> = args.seeds.clone().unwrap_or(1..2).into_par_iter().map(simulate).collect();
    match &reports[..] {
        [report] => args.write_json(report)?,
        reports => args.write_json(&reports)?,
    }
    args.html.iter().try_for_each(|path| crate::html::write(path, &reports))?;
    if let Some(report) = reports.iter().find(|report| !report.verified) {
        bail!("seed {} did not verify: {}", report.seed, report.violation.as_deref().unwrap_or_default());
    }
    Ok(())
}

fn run_random(args: &SimArgs) -> anyhow::Result<()> {
    let seeds = args.seeds.clone().unwrap_or(0..1000);
    let bar = progress_bar(seeds.end - seeds.start).with_message("seeds");
    let watch = |result: &Result<Passed, Failed>| {
        if let Err(failed) = result {
            bar.suspend(|| eprintln!("seed {} failed at {}", failed.seed, failed.place));
        }
        bar.inc(1);
    };
    let skew = match (args.long_partitions, args.stand_ins) {
        (true, _) => Skew::Partitions,
        (_, true) => Skew::StandIns,
        _ if args.handovers => Skew::Handovers,
        _ if args.feed => Skew::Feed,
        _ if args.resizing => Skew::Resizing,
        _ if args.guests => Skew::Guests,
        _ if args.arrivals => Skew::Arrivals,
        _ if args.hung_disks => Skew::Disks,
        _ if args.waiting => Skew::Waiting,
        _ if args.collections => Skew::Collections,
        _ => Skew::None,
    };
    let campaign = Campaign::run(seeds.clone(), skew, |setup| args.adjust(setup), watch);
    bar.finish_and_clear();
    print!("{campaign}");
    args.write_json(&campaign)?;
    ensure!(campaign.failed.is_empty(), "{} of the seeds {seeds:?} failed", campaign.failed.len());
    Ok(())
}

fn run_stability(args: &SimArgs) -> anyhow::Result<()> {
    let seeds = args.seeds.clone().unwrap_or(0..300);
    let bar = progress_bar(seeds.end - seeds.start).with_message("draws");
    let examine = |seed| stability::examine(seed, |setup| args.on_machines(setup));
    let mut findings: Vec<Finding> = seeds.par_bridge().map(examine).inspect(|_| bar.inc(1)).collect();
    bar.finish_and_clear();
    findings.sort_by(|a, b| b.severity().total_cmp(&a.severity()).then(a.seed.cmp(&b.seed)));
    if let [finding] = &findings[..] {
        println!("{}\np99 in ms, for each second", Draw::new(finding.seed).workload.to_toml());
        for (stream, seconds) in &finding.seconds {
            println!("{stream:10}{}", String::from_iter(seconds.iter().map(|p99| format!("{p99:7.0}"))));
        }
    }
    let failed = findings.iter().filter(|finding| !finding.breaches().is_empty()).count();
    println!("The worst. p99 in ms: the workload's, before and after; the bystanders', alone and beside it");
    println!("{}", Finding::HEADING);
    findings.iter().take(failed.max(10)).for_each(|finding| println!("{finding}"));
    args.write_json(&findings)?;
    ensure!(failed == 0, "{failed} of {} draws are not stable", findings.len());
    Ok(())
}

impl SimArgs {
    fn on_machines(&self, mut setup: Setup) -> Setup {
        if let Some(model) = self.machines.model() {
            setup = setup.on(model);
        }
        self.adjust(&mut setup);
        setup
    }

    fn adjust(&self, setup: &mut Setup) {
        let (tuning, settings) = (&self.tuning, &mut setup.settings);
        setup.trace |= self.trace;
        setup.stores = tuning.stores.wanted().unwrap_or(setup.stores);
        setup.prefer_roles.extend(tuning.prefer_roles.iter().copied().map(harbor::NodeId));
        settings.scheduler = tuning.scheduler.unwrap_or(settings.scheduler);
        settings.cell_size = tuning.cell_size.map(usize::from).or(settings.cell_size);
        settings.max_k = tuning.max_k.map(usize::from).or(settings.max_k);
        settings.handoff &= !tuning.no_handoff;
        settings.cache &= !tuning.no_cache;
        setup.fixed_intervals |= tuning.link_interval_us.or(tuning.epoch_interval_us).is_some();
        let timing = &mut settings.timing;
        timing.link_interval = tuning.link_interval_us.map_or(timing.link_interval, Duration::from_micros);
        timing.tick = tuning.link_interval_us.map_or(timing.tick, Duration::from_micros);
        timing.busy_gap = tuning.link_interval_us.map_or(timing.busy_gap, |_| Duration::MAX);
        timing.packed_epoch_interval.take_if(|_| tuning.epoch_interval_us.is_some());
        timing.longest_epoch_interval =
            tuning.epoch_interval_us.map_or(timing.longest_epoch_interval, Duration::from_micros);
        timing.epoch_interval = tuning.epoch_interval_us.map_or(timing.epoch_interval, Duration::from_micros);
    }

    fn write_json(&self, report: &impl serde::Serialize) -> anyhow::Result<()> {
        let Some(path) = &self.json else { return Ok(()) };
        let json = serde_json::to_string_pretty(report)?;
        std::fs::write(path, json).with_context(|| format!("cannot write {}", path.display()))
    }
}

fn progress_bar(total: u64) -> ProgressBar {
    let style = ProgressStyle::with_template("{msg} {wide_bar} {human_pos}/{human_len} {elapsed}");
    ProgressBar::new(total).with_style(style.expect("the template is valid"))
}

fn parse_seeds(text: &str) -> Result<Range<u64>, String> {
    let range = text.split_once("..").and_then(|(from, to)| Some(from.parse().ok()?..to.parse().ok()?));
    range.filter(|range| !range.is_empty()).ok_or_else(|| "give A..B with A below B; 7..8 is seed 7".into())
}
