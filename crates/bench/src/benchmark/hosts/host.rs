//! One machine's share of a run: its nodes' processes, disks and histories.

use super::meter::Meter;
use super::needs;
use super::workspace::{Place, TLS_DIR, Workspace};
use crate::benchmark::Plan;
use crate::benchmark::agent::{self, Request};
use crate::benchmark::clock::Clock;
use crate::benchmark::history::{Gauge, HistoryFile};
use crate::launcher::{self, LocalCluster, cpu_time};
use anyhow::{Context, Result};
use harbor::config::{Network, RoundTrips};
use harbor::{Config, NodeId};
use harbor_workload::report::Death;
use harbor_workload::{Action, Micros, Rtt, Servers, Workload};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{fs, thread};

const TIMEOUT: Duration = Duration::from_secs(30);

/// File names and contents.
pub type Certificates = BTreeMap<String, Vec<u8>>;

pub struct Host {
    pub cluster: Arc<LocalCluster>,
    plan: Plan,
    histories: BTreeMap<NodeId, HistoryFile>,
    meter: Option<Arc<Meter>>,
    pub workspace: Workspace,
}

/// Orders may name any nodes: each host minds its own. Answers are `()` unless said otherwise.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Order {
    /// Answered with the number of this machine's cores.
    Start,
    /// Gives the running nodes this workload, and empty histories.
    Prepare(Box<Workload>),
    Generate(Clock),
    /// Answered with the number of commits so far.
    CountCommits,
    /// Answered with an [`Activity`] for each node.
    Observe {
        fault: usize,
    },
    SaveDisks(Vec<NodeId>),
    Strike {
        action: Action,
        nodes: Vec<NodeId>,
        delay: Duration,
    },
    Undo {
        action: Action,
        nodes: Vec<NodeId>,
        delay: Duration,
    },
    /// Answered with a [`Usage`](super::Usage) for each node.
    Usage,
    /// Answered with those of these nodes that have no process, each as a [`Death`].
    FindDead(Vec<NodeId>),
    Stop,
}

/// What the choice of a fault's victims may need to know of one node.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Activity {
    pub cpu: Duration,
    /// When it last ran on the object that the fault names.
    pub last_ran: Option<Micros>,
}

impl Host {
    pub fn new(plan: &Plan, index: usize, place: &Place, certificates: Certificates) -> Result<Host> {
        let hosts = (!plan.hosts.is_empty()).then(|| launcher::HostList { names: plan.hosts.clone(), index });
        let workspace = Workspace::claim(place, hosts.as_ref().map(|hosts| hosts.index))?;
        needs::check(plan, index, workspace.dir())?;
        let cluster =
            LocalCluster::create(workspace.dir(), plan.workload.topology(), hosts.as_ref(), |config| {
                configure(config, plan, workspace.dir(), &certificates)
            });
        let cluster = Arc::new(cluster?.die_with_parent());
        workspace.guard(cluster.clone())?;
        Ok(Host { cluster, plan: plan.clone(), histories: BTreeMap::new(), meter: None, workspace })
    }

    /// For the other hosts. Empty without TLS.
    pub fn certificates(&self) -> Result<Certificates> {
        let files = fs::read_dir(self.cluster.dir().join(TLS_DIR)).into_iter().flatten().flatten();
        files
            .map(|file| Ok((file.file_name().to_string_lossy().into_owned(), fs::read(file.path())?)))
            .collect()
    }

    pub fn obey(&mut self, order: Order) -> Result<Vec<u8>> {
        let cluster = self.cluster.clone();
        let local = cluster.local_nodes();
        match order {
            Order::Start => {
                // A guest that finds its nearest member not yet serving would go to another, and stay there.
                let guests = &cluster.config().test_guests;
                if !guests.is_empty() {
                    let members = Vec::from_iter(local.iter().copied().filter(|id| !guests.contains(id)));
                    cluster.start(&members)?;
                    cluster.wait_for(&members, |report| report.is_ready(), TIMEOUT, |_| Ok(()))?;
                }
                cluster.start(local)?;
                return encode(thread::available_parallelism()?.get());
            }
            Order::Prepare(workload) => self.prepare(*workload)?,
            Order::Generate(clock) => self.generate(clock)?,
            Order::CountCommits => {
                return encode(
                    self.histories.values().map(|file| file.gauge(Gauge::Commits)).sum::<Result<i64>>()?,
                );
            }
            Order::Observe { fault } => {
                return encode(
                    local.iter().map(|&node| self.activity(node, fault)).collect::<Result<Vec<_>>>()?,
                );
            }
            Order::SaveDisks(nodes) => cluster.save_disks(&nodes)?,
            Order::Strike { action, nodes, delay } => {
                self.meter()?.note_cpu(&nodes);
                cluster.apply_fault(action, &nodes, delay)?;
            }
            Order::Undo { action, nodes, delay } => {
                cluster.undo(action, &nodes, delay)?;
                if action.kills() {
                    self.resume_traffic(nodes)?;
                }
            }
            Order::Usage => return encode(self.meter()?.finish(local)),
            Order::FindDead(nodes) => {
                let dead =
                    nodes.into_iter().filter(|node| local.contains(node) && cluster.pid(*node).is_none());
                let death = |node: NodeId| Death { node: node.0.into(), log_tail: cluster.log_tail(node) };
                let dead = Vec::from_iter(dead.map(death));
                if !dead.is_empty() {
                    self.workspace.keep_logs();
                }
                return encode(dead);
            }
            Order::Stop => cluster.down()?,
        }
        encode(())
    }

    /// In the order of their nodes, which must have been stopped.
    pub fn take_histories(&mut self) -> Vec<HistoryFile> {
        std::mem::take(&mut self.histories).into_values().collect()
    }

    fn prepare(&mut self, workload: Workload) -> Result<()> {
        self.plan.workload = workload;
        let local = self.cluster.local_nodes();
        self.histories =
            local.iter().map(|&node| Ok((node, HistoryFile::create()?))).collect::<Result<_>>()?;
        let request = |node| preparation(&self.plan, self.histories[&node].path());
        agent::ask_all::<()>(&self.cluster, local, request, TIMEOUT).into_iter().collect()
    }

    fn generate(&mut self, clock: Clock) -> Result<()> {
        let request = |_| Request::Generate { clock, restarted: false };
        let answers = agent::ask_all::<()>(&self.cluster, self.cluster.local_nodes(), request, TIMEOUT);
        self.meter = Some(Meter::start(self.cluster.clone(), clock, self.plan.workload.end()));
        answers.into_iter().collect()
    }

    /// Keeps asking restarted nodes, in the background, until each has taken up its traffic or is dead again.
    fn resume_traffic(&self, mut nodes: Vec<NodeId>) -> Result<()> {
        let (cluster, plan, clock) = (self.cluster.clone(), self.plan.clone(), self.meter()?.clock);
        let paths: BTreeMap<NodeId, PathBuf> =
            self.histories.iter().map(|(node, file)| (*node, file.path())).collect();
        thread::spawn(move || {
            while !nodes.is_empty() {
                thread::sleep(Duration::from_millis(20 + nodes.len() as u64));
                nodes.retain(|&node| cluster.pid(node).is_some());
                agent::ask_all::<()>(
                    &cluster,
                    &nodes,
                    |node| preparation(&plan, paths[&node].clone()),
                    TIMEOUT / 10,
                );
                let request = |_| Request::Generate { clock, restarted: true };
                let mut answers = agent::ask_all::<()>(&cluster, &nodes, request, TIMEOUT / 10).into_iter();
                nodes.retain(|_| answers.next().is_some_and(|answer| answer.is_err()));
            }
        });
        Ok(())
    }

    fn activity(&self, node: NodeId, fault: usize) -> Result<Activity> {
        let (uptime, zero) =
            (self.histories[&node].gauge(Gauge::LastRan { fault })?, self.meter()?.clock.zero);
        let cpu = self.cluster.pid(node).and_then(cpu_time).unwrap_or_default();
        Ok(Activity { cpu, last_ran: (uptime != 0).then(|| uptime - zero) })
    }

    fn meter(&self) -> Result<&Meter> {
        self.meter.as_deref().context("the traffic has not begun")
    }
}

impl Drop for Host {
    /// The workspace goes next, and no node may be writing to it.
    fn drop(&mut self) {
        if let Err(error) = self.cluster.down() {
            eprintln!("harbor: {error:#}");
        }
    }
}

fn configure(config: &mut Config, plan: &Plan, dir: &Path, certificates: &Certificates) -> Result<()> {
    config.settings = plan.settings.clone();
    if let Some(members) = plan.servers {
        let servers = Servers { members, nodes: config.nodes.len() };
        config
            .test_guests
            .extend(config.nodes.iter().map(|node| node.id).filter(|id| !servers.include(id.0.into())));
        config.settings.cell_size = config.settings.cell_size.or(servers.cell_size());
    }
    plan.stores.into_iter().for_each(|wanted| config.use_stores(wanted));
    config.prefer_roles_on(&plan.prefer_roles)?;
    let (Rtt { rack, site, wide }, jitter) = (plan.workload.network.rtt_ms, plan.workload.network.jitter);
    let delayed = plan.inject_delay && rack + site + wide > 0.0;
    config.network = delayed.then_some(Network { rtt_ms: RoundTrips { rack, site, wide }, jitter });
    if plan.tls {
        let dir = dir.join(TLS_DIR);
        fs::create_dir(&dir)?;
        for (name, contents) in certificates {
            fs::write(dir.join(Path::new(name).file_name().context("a certificate has no name")?), contents)?;
        }
        config.tls = Some(harbor::config::Tls { clients: false, ..harbor::tls::generate(config, &dir)? });
    }
    Ok(())
}

fn preparation(plan: &Plan, history: PathBuf) -> Request {
    Request::Prepare { workload: Box::new(plan.workload.clone()), seed: plan.seed, history }
}

fn encode(answer: impl Serialize) -> Result<Vec<u8>> {
    Ok(postcard::to_stdvec(&answer)?)
}
