//! A run from start to finish, as the first host leads it.

use super::agent::{self, Progress, Request};
use super::clock::Clock;
use super::faults::{Faults, ids, roles_of};
use super::history::History;
use super::hosts::{Hosts, Order, Usage};
use super::phase::Phase;
use super::{Plan, all_objects};
use crate::launcher::LocalCluster;
use anyhow::{Context, Result, bail};
use harbor::NodeId;
use harbor_workload::report::{Death, Measured, NodeUsage};
use harbor_workload::{Action, Micros, Report, SECOND, Workload, check_with_calls};
use std::sync::Arc;
use std::time::{Duration, Instant};

const START_TIMEOUT: Duration = Duration::from_secs(180);
/// How long the last transactions may go without any being answered. Longer than Harbor holds one.
const STALL_TIMEOUT: Duration = Duration::from_secs(15);
/// How long they may take in all, unless the run itself was longer.
const DRAIN_TIMEOUT_S: f64 = 60.0;

pub struct Coordinator {
    hosts: Hosts,
    plan: Plan,
    pub cluster: Arc<LocalCluster>,
    cores: usize,
}

impl Coordinator {
    /// Returns once the cluster serves.
    pub fn start(plan: Plan, hosts: Hosts) -> Result<Coordinator> {
        let mut coordinator = Coordinator { cluster: hosts.cluster(), hosts, plan, cores: 0 };
        coordinator.start_nodes()?;
        Ok(coordinator)
    }

    /// Leaves the nodes stopped, and their disks as they are.
    pub fn run(&mut self) -> Result<Report> {
        let clock = self.load_and_generate()?;
        let mut faults = Faults::new(&self.plan.workload, self.plan.seed, clock, self.cluster.clone());
        self.run_until_end(clock, &mut faults)?;
        let usage = self.hosts.order::<Vec<Usage>>(Order::Usage)?.concat();
        let survivors = self.drain(&faults);
        let mut measured = self.measure(usage, &survivors, &faults);
        self.take_census(&survivors, &mut faults)?;
        let lately = faults.find_deaths(&mut self.hosts, 0..self.plan.workload.nodes)?;
        measured.deaths = [faults.deaths, lately].concat();

        let phase = Phase::begin("Verifying the history".into(), None);
        let (histories, workload) = (self.hosts.finish()?, &self.plan.workload);
        let verdict =
            check_with_calls(workload, &histories, histories.iter().flat_map(History::runs_of_calls));
        let report = Report::new(workload, self.plan.seed, &histories, &verdict, measured);
        phase.end();
        if report.verified && report.problems.is_empty() {
            self.hosts.all_went_well();
        }
        Ok(report)
    }

    /// Starts the stopped cluster again, and leaves this traffic running on it, unwatched.
    pub fn restart_with(&mut self, workload: Workload) -> Result<()> {
        self.plan.workload = workload;
        self.start_nodes()?;
        self.hosts.order::<()>(Order::Prepare(Box::new(self.plan.workload.clone())))?;
        self.generate().map(drop)
    }

    fn start_nodes(&mut self) -> Result<()> {
        let nodes = self.plan.workload.nodes;
        let phase = Phase::begin(format!("Starting {nodes} nodes"), Some(nodes as u64));
        self.cores = self.hosts.order::<usize>(Order::Start)?.into_iter().sum();
        self.cluster
            .wait_until_serving(START_TIMEOUT, |serving| phase.show(serving as u64, String::new()))?;
        phase.end();
        Ok(())
    }

    fn load_and_generate(&mut self) -> Result<Clock> {
        self.hosts.order::<()>(Order::Prepare(Box::new(self.plan.workload.clone())))?;
        let all = ids(0..self.plan.workload.nodes);
        let loaded = all_objects::visit_all_objects(
            "Loading",
            &self.cluster,
            &self.plan.workload,
            &all,
            Request::Load,
        );
        if let Some(Death { node, log_tail }) = self.hosts.find_dead(all)?.first() {
            bail!("node {node} died while the objects were loaded. Its log ends:\n{log_tail}");
        }
        loaded.context("cannot load the objects")?;
        self.generate()
    }

    fn generate(&mut self) -> Result<Clock> {
        // Time for every node to hear of it before its first transaction is due.
        let lead = SECOND / 5 + 1000 * self.plan.workload.nodes as Micros;
        self.hosts.generate(lead - self.plan.workload.begin())
    }

    /// Injects the faults and shows progress, until the measured time is over.
    fn run_until_end(&mut self, clock: Clock, faults: &mut Faults) -> Result<()> {
        let (begin, end) = (self.plan.workload.begin(), self.plan.workload.end());
        let phase = Phase::begin(format!("Running {}", self.plan.workload.name), Some((end - begin) as u64));
        let (mut counted_at, mut commits) = (begin, 0);
        while clock.now() < end || faults.next_time().is_some() {
            let tick = (counted_at + SECOND).min(end);
            if let Some(time) = faults.next_time().filter(|&time| time <= tick) {
                clock.sleep_until(time);
                faults.act(&mut self.hosts)?.inspect(|said| phase.say(said));
                continue;
            }
            clock.sleep_until(tick);
            let (total, now) = (self.hosts.order::<i64>(Order::CountCommits)?.into_iter().sum(), clock.now());
            let rate = (total - commits) * SECOND / (now - counted_at).max(1);
            let when = if now < 0 { "warming up".into() } else { format!("second {}", now / SECOND) };
            phase.show((now.min(end) - begin).max(0) as u64, format!("{when}: {rate} commits a second"));
            (counted_at, commits) = (now, total);
        }
        phase.end();
        Ok(())
    }

    /// Waits for the last answers. Returns the final counters of each node that still answers.
    fn drain(&self, faults: &Faults) -> Vec<(NodeId, Progress)> {
        let phase = Phase::begin("Waiting for the last answers".into(), None);
        let nodes = self.nodes_not_under(faults, |action| action.kills() || action == Action::Pause);
        let deadline =
            Instant::now() + Duration::from_secs_f64(self.plan.workload.duration_s.max(DRAIN_TIMEOUT_S));
        let (mut fewest, mut last_fall) = (u64::MAX, Instant::now());
        loop {
            let answers = agent::ask_all::<Progress>(
                &self.cluster,
                &nodes,
                |_| Request::Progress,
                Duration::from_secs(5),
            );
            let heard = nodes.iter().zip(answers).filter_map(|(&node, answer)| Some((node, answer.ok()?)));
            let heard: Vec<(NodeId, Progress)> = heard.collect();
            let unfinished = heard.iter().map(|(_, progress)| progress.unfinished).sum();
            if unfinished < fewest {
                (fewest, last_fall) = (unfinished, Instant::now());
            }
            if unfinished == 0 || last_fall.elapsed() > STALL_TIMEOUT || Instant::now() > deadline {
                phase.end();
                return heard;
            }
            phase.note(format!("{unfinished} to go"));
            std::thread::sleep(Duration::from_millis(50 + nodes.len() as u64));
        }
    }

    fn measure(&self, usage: Vec<Usage>, survivors: &[(NodeId, Progress)], faults: &Faults) -> Measured {
        let node = |usage: Usage| NodeUsage {
            roles: Vec::new(),
            cpu_s: usage.cpu.as_secs_f64(),
            sizes: usage.sizes,
        };
        let mut measured = Measured {
            cores: self.cores,
            settings: self.plan.overrides.clone(),
            faults: faults.injected.clone(),
            nodes: usage.into_iter().map(node).collect(),
            ..Measured::default()
        };
        for status in self.cluster.status().nodes {
            if let Some(node) = measured.nodes.get_mut(usize::from(status.id.0)) {
                node.roles = roles_of(&status);
            }
        }
        let lives = survivors.iter().map(|(_, progress)| progress).chain(&faults.killed_progress);
        for (name, count) in lives.clone().flat_map(|life| &life.counters) {
            *measured.counters.entry(name.clone()).or_default() += count;
        }
        // A process that has yet to enter a view says 0.
        let views = lives.flat_map(|life| [life.views.start, life.views.end]).filter(|&view| view > 0);
        measured.view_changes = views.clone().max().unwrap_or(0) - views.min().unwrap_or(0);
        measured
    }

    /// If it fails, the checker finds it incomplete, but first looks for wrong answers.
    fn take_census(&mut self, survivors: &[(NodeId, Progress)], faults: &mut Faults) -> Result<()> {
        let undone = faults.allow_census(&mut self.hosts)?;
        undone.iter().for_each(|said| eprintln!("  {said}, or no majority could take the census"));
        let serving = survivors.iter().filter(|(_, progress)| progress.serving).map(|(node, _)| *node);
        let mut nodes: Vec<NodeId> = serving.collect();
        if nodes.len() <= self.plan.workload.topology().minority() {
            nodes = self.nodes_not_under(faults, |action| action.kills() || action == Action::Pause);
        }
        if let Err(error) = all_objects::visit_all_objects(
            "Reading back",
            &self.cluster,
            &self.plan.workload,
            &nodes,
            Request::Census,
        ) {
            let diagnosis = self.cluster.status().diagnosis;
            eprintln!("The census failed: {error:#}\n{diagnosis}");
        }
        Ok(())
    }

    fn nodes_not_under(&self, faults: &Faults, kinds: impl Fn(Action) -> bool) -> Vec<NodeId> {
        let under = faults.under(kinds);
        ids((0..self.plan.workload.nodes).filter(|node| !under.contains(node)))
    }
}
