//! `harbor sim`: a workload file, or random workloads and faults, in the deterministic simulator.

use anyhow::{Context, bail, ensure};
use harbor_core::settings::Scheduler;
use harbor_sim::Setup;
use harbor_sim::experiment::{self, Progress};
use harbor_sim::random::{Campaign, Failed, Passed};
use harbor_workload::{Report, Workload};
use indicatif::{MultiProgress, ProgressBar, ProgressStyle};
use rayon::prelude::*;
use serde::de::{Deserialize, IntoDeserializer, value};
use std::collections::BTreeMap;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::Duration;

#[derive(clap::Args)]
pub struct Args {
    /// A workload file. Without one, each seed draws its own cluster, traffic and faults
    file: Option<PathBuf>,
    /// Half-open [default: 1..2 with a file, 0..1000 without]
    #[arg(long, value_name = "A..B", value_parser = parse_seeds)]
    seeds: Option<Range<u64>>,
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
    size: Size,
    #[command(flatten)]
    tuning: Tuning,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Changes to the file")]
struct Size {
    #[arg(long, requires = "file")]
    nodes: Option<usize>,
    /// Multiply every rate, but no burst, and no stream that comes from a single node
    #[arg(long, value_name = "X", requires = "file")]
    rate_scale: Option<f64>,
    #[arg(long, value_name = "SECONDS", requires = "file")]
    duration: Option<f64>,
    #[arg(long, value_name = "SECONDS", requires = "file")]
    warmup: Option<f64>,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Changes to the nodes' settings")]
struct Tuning {
    /// sweep, or a rival: fifo, naive, backoff, window
    #[arg(long, value_name = "NAME", value_parser = parse_scheduler)]
    scheduler: Option<Scheduler>,
    /// Members to a hub
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    cell_size: Option<u16>,
    /// The most fragments that it may take to rebuild a block
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    max_k: Option<u16>,
    /// Members never hand an object straight to each other
    #[arg(long)]
    no_relay: bool,
    /// Members return every object to their hub
    #[arg(long)]
    no_keep: bool,
    #[arg(long, value_name = "MICROSECONDS")]
    link_pace_us: Option<u64>,
    #[arg(long, value_name = "MICROSECONDS")]
    round_pace_us: Option<u64>,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    // A file at full size takes several gigabytes for each seed.
    let threads = args.threads.unwrap_or(usize::from(args.file.is_some() || args.trace));
    let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build()?;
    pool.install(|| match &args.file {
        Some(file) => run_file(&args, &read_workload(file, &args.size)?),
        None => run_random(&args),
    })
}

fn read_workload(file: &Path, size: &Size) -> anyhow::Result<Workload> {
    let text = std::fs::read_to_string(file).with_context(|| format!("cannot read {}", file.display()))?;
    let mut workload = Workload::parse(&text).with_context(|| format!("in {}", file.display()))?;
    size.nodes.into_iter().for_each(|nodes| workload.resize(nodes));
    size.rate_scale.into_iter().for_each(|factor| workload.scale_rates(factor));
    size.duration.into_iter().for_each(|seconds| workload.set_duration(seconds));
    workload.warmup_s = size.warmup.unwrap_or(workload.warmup_s);
    workload.validate().context("with the changes on the command line")?;
    Ok(workload)
}

fn run_file(args: &Args, workload: &Workload) -> anyhow::Result<()> {
    let bars = MultiProgress::new();
    let simulate = |seed: u64| {
        let mut setup = experiment::setup_for(workload, seed);
        args.adjust(&mut setup);
        let bar = bars.add(progress_bar(0));
        let mut report = experiment::simulate(workload, setup, &mut |Progress { stage, done, total }| {
            bar.set_message(stage);
            bar.set_length(total);
            bar.set_position(done);
        });
        report.settings = args.departures();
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

fn run_random(args: &Args) -> anyhow::Result<()> {
    let seeds = args.seeds.clone().unwrap_or(0..1000);
    let bar = progress_bar(seeds.end - seeds.start).with_message("seeds");
    let watch = |result: &Result<Passed, Failed>| {
        if let Err(failed) = result {
            bar.println(format!("seed {} failed at {}", failed.seed, failed.place));
        }
        bar.inc(1);
    };
    let campaign = Campaign::run(seeds.clone(), |setup| args.adjust(setup), watch);
    bar.finish_and_clear();
    print!("{campaign}");
    args.write_json(&campaign)?;
    ensure!(campaign.failed.is_empty(), "{} of the seeds {seeds:?} failed", campaign.failed.len());
    Ok(())
}

impl Args {
    fn adjust(&self, setup: &mut Setup) {
        let (tuning, settings) = (&self.tuning, &mut setup.settings);
        setup.trace |= self.trace;
        settings.scheduler = tuning.scheduler.unwrap_or(settings.scheduler);
        settings.cell_size = tuning.cell_size.map(usize::from).or(settings.cell_size);
        settings.max_k = tuning.max_k.map(usize::from).or(settings.max_k);
        settings.relay &= !tuning.no_relay;
        settings.keep &= !tuning.no_keep;
        let timing = &mut settings.timing;
        timing.link_pace = tuning.link_pace_us.map_or(timing.link_pace, Duration::from_micros);
        timing.round_pace = tuning.round_pace_us.map_or(timing.round_pace, Duration::from_micros);
    }

    /// How the run departs from its file and from the defaults, for the report.
    fn departures(&self) -> BTreeMap<String, String> {
        fn text(value: Option<impl std::fmt::Debug>) -> Option<String> {
            value.map(|value| format!("{value:?}").to_lowercase())
        }
        let (size, tuning) = (&self.size, &self.tuning);
        let departures = [
            ("simulated", text(Some(true))),
            ("rate_scale", text(size.rate_scale)),
            ("warmup_s", text(size.warmup)),
            ("scheduler", text(tuning.scheduler)),
            ("cell_size", text(tuning.cell_size)),
            ("max_k", text(tuning.max_k)),
            ("relay", text(tuning.no_relay.then_some(false))),
            ("keep", text(tuning.no_keep.then_some(false))),
            ("link_pace_us", text(tuning.link_pace_us)),
            ("round_pace_us", text(tuning.round_pace_us)),
        ];
        departures.into_iter().filter_map(|(name, value)| Some((name.to_owned(), value?))).collect()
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

fn parse_scheduler(name: &str) -> Result<Scheduler, value::Error> {
    Scheduler::deserialize(name.into_deserializer())
}
