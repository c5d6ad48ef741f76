//! A cluster of processes on this machine, or this machine's share of one.
//!
//! All that is known of a cluster is in its directory, so any later command can pick it up:
//!
//! ```text
//! cluster.toml    the file that every node reads
//! node-7/         node 7's data directory, and nothing else: it may be erased or put back at will
//! logs/node-7.log
//! run/node-7.pid
//! saved/node-7/   an old copy of its disk, for the `rewind` fault
//! faults.json     the network faults in force
//! ```

mod commands;
mod disks;
mod faults;
mod layout;
mod membership;
mod newcomers;
mod ports;
mod preflight;
mod process;

pub use commands::{Args, run};
pub use faults::follow_faults;
pub use layout::{Hosts, one_node_config};
pub use ports::{FIRST_HOST_PORT, release as release_ports};
pub use preflight::{available_memory, raise_file_limit};
pub use process::cpu_time;

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::join_all;
use harbor::{Config, NodeId};
use harbor_observe::survey::{ClusterStatus, NodeReport, Survey};
use harbor_observe::{Client, words};
use harbor_workload::Topology;
use process::Process;
use rustix::process::Signal;
use serde::de::DeserializeOwned;
use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};
use tokio::runtime::Runtime;

pub const CONFIG_FILE: &str = "cluster.toml";
/// How long a killed process may take to go: it must finish any sync that it has begun.
const EXIT_PATIENCE: Duration = Duration::from_secs(60);

pub struct Cluster {
    dir: PathBuf,
    client: Client,
    runtime: Runtime,
    /// The nodes whose processes are ours to start and stop. Verbs ignore all others.
    local: Vec<NodeId>,
    dies_with_parent: bool,
}

impl Cluster {
    /// Lays out a new test cluster, and starts nothing.
    pub fn create(
        dir: &Path,
        topology: Topology,
        hosts: Option<&Hosts>,
        adjust: impl FnOnce(&mut Config),
    ) -> Result<Cluster> {
        fs::create_dir_all(dir).with_context(|| format!("cannot create {}", dir.display()))?;
        let dir = dir.canonicalize()?;
        let file = dir.join(CONFIG_FILE);
        ensure!(!file.exists(), "{} already holds a cluster; delete it, or use another", dir.display());
        let local = hosts.map_or(0..topology.nodes, |hosts| hosts.share(&topology));
        preflight::check(&dir, local.len(), topology.nodes)?;

        let mut config = layout::test_config(&dir, &topology, hosts)?;
        adjust(&mut config);
        config.validate()?;
        config.save(&file)?;
        Ok(Cluster { local: local.map(|id| NodeId(id as u16)).collect(), ..Cluster::open(&dir)? })
    }

    /// Any directory with a cluster file, be it of a cluster on other machines.
    pub fn open(dir: &Path) -> Result<Cluster> {
        ensure!(
            dir.join(CONFIG_FILE).exists(),
            "{} has no {CONFIG_FILE}; give --dir the directory of `harbor cluster up` or `harbor init`",
            dir.display()
        );
        let dir = dir.canonicalize()?;
        let config = Config::load(dir.join(CONFIG_FILE))?;
        raise_file_limit();
        Ok(Cluster {
            local: config.nodes.iter().filter(|node| layout::is_local(node)).map(|node| node.id).collect(),
            client: Client::new(config)?,
            runtime: harbor_observe::server::runtime()?,
            dies_with_parent: false,
            dir,
        })
    }

    /// Nodes started from now on are killed when this process ends, however it ends.
    pub fn die_with_parent(self) -> Cluster {
        Cluster { dies_with_parent: true, ..self }
    }

    pub fn dir(&self) -> &Path {
        &self.dir
    }

    pub fn config(&self) -> &Config {
        self.client.config()
    }

    pub fn local_nodes(&self) -> &[NodeId] {
        &self.local
    }

    pub fn data_dir(&self, node: NodeId) -> Result<&Path> {
        Ok(&self.config().node(node)?.data_dir)
    }

    pub fn log_file(&self, node: NodeId) -> PathBuf {
        self.dir.join(format!("logs/node-{node}.log"))
    }

    /// `None` unless the node's process exists on this machine, running or paused.
    pub fn pid(&self, node: NodeId) -> Option<u32> {
        self.process(node).map(|process| process.pid())
    }

    fn process(&self, node: NodeId) -> Option<Process> {
        Process::find(&self.pid_file(node))
    }

    fn pid_file(&self, node: NodeId) -> PathBuf {
        self.dir.join(format!("run/node-{node}.pid"))
    }

    fn among_local(&self, nodes: &[NodeId]) -> Vec<NodeId> {
        nodes.iter().copied().filter(|node| self.local.contains(node)).collect()
    }

    /// Keeps two commands from changing the directory at once, until the result is dropped.
    fn lock(&self) -> Result<File> {
        let dir = File::open(&self.dir)?;
        dir.lock()?;
        Ok(dir)
    }
}

/// Starting and stopping.
impl Cluster {
    /// Starts those of `nodes` that have no process, on whatever their disks hold. Does not wait.
    pub fn start(&self, nodes: &[NodeId]) -> Result<()> {
        let _lock = self.lock()?;
        fs::create_dir_all(self.dir.join("logs"))?;
        fs::create_dir_all(self.dir.join("run"))?;
        for node in self.among_local(nodes).into_iter().filter(|&node| self.process(node).is_none()) {
            let mut command = Command::new(std::env::current_exe()?);
            command
                .arg("node")
                .arg("--config")
                .arg(self.dir.join(CONFIG_FILE))
                .args(["--id", &node.to_string()]);
            if self.dies_with_parent {
                command.args(["--die-with", &std::process::id().to_string()]);
            }
            let log = File::options().create(true).append(true).open(self.log_file(node))?;
            // In a group of its own, a node is out of the way of the terminal's Ctrl-C.
            command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(log).process_group(0);
            Process::spawn(command, &self.pid_file(node))
                .with_context(|| format!("cannot start node {node}"))?;
        }
        Ok(())
    }

    /// Until every member of every host serves and has caught up. `progress` is told how many do.
    pub fn wait_until_serving(&self, timeout: Duration, progress: impl Fn(usize)) -> Result<()> {
        let founders = self.config().nodes.iter().filter(|node| !node.joiner).map(|node| node.id);
        self.wait_for(&Vec::from_iter(founders), is_ready, timeout, progress)
    }

    /// Until each of `nodes` has given a report that is `good`. Fails at once if one of them exits.
    fn wait_for(
        &self,
        nodes: &[NodeId],
        good: impl Fn(&NodeReport) -> bool,
        timeout: Duration,
        progress: impl Fn(usize),
    ) -> Result<()> {
        let (start, mut awaited) = (Instant::now(), nodes.to_vec());
        loop {
            let asked = Instant::now();
            let reports = self.block_on(self.client.get_each(awaited, "/api/node", Duration::from_secs(2)));
            let pending = reports.into_iter().filter(|(_, report)| !report.as_ref().is_ok_and(&good));
            awaited = pending.map(|(node, _)| node).collect();
            progress(nodes.len() - awaited.len());
            if awaited.is_empty() {
                return Ok(());
            }
            let has_exited = |node: &NodeId| self.pid_file(*node).exists() && self.process(*node).is_none();
            if let Some(node) = self.among_local(&awaited).into_iter().find(has_exited) {
                bail!(
                    "node {node} has stopped. The end of {}:\n{}",
                    self.log_file(node).display(),
                    self.last_words(node)
                );
            }
            if start.elapsed() > timeout {
                let diagnosis = crate::operate::status::describe(&self.status().diagnosis);
                bail!("after {timeout:?}, still waiting for {}.\n{diagnosis}", words::nodes(awaited));
            }
            // Asking a thousand nodes is work, on a machine that is busy starting them.
            std::thread::sleep(
                (3 * asked.elapsed()).clamp(Duration::from_millis(10), Duration::from_secs(1)),
            );
        }
    }

    pub fn last_words(&self, node: NodeId) -> String {
        let log = fs::read(self.log_file(node)).unwrap_or_default();
        let log = String::from_utf8_lossy(&log);
        let lines: Vec<&str> = log.lines().collect();
        lines[lines.len().saturating_sub(3)..].join("\n")
    }

    /// Kills all nodes. That loses nothing, and when all go there is nobody to hand roles to.
    pub fn down(&self) -> Result<()> {
        self.kill(&self.local)?;
        self.forget_faults()
    }

    /// Returns once the processes are gone.
    pub fn kill(&self, nodes: &[NodeId]) -> Result<()> {
        let deadline = Instant::now() + EXIT_PATIENCE;
        for process in self.signal(nodes, Signal::KILL) {
            ensure!(process.exits_by(deadline), "process {} does not die; is its disk stuck?", process.pid());
        }
        Ok(())
    }

    /// Asks the processes to end, and does not wait.
    pub fn stop(&self, nodes: &[NodeId]) {
        self.signal(nodes, Signal::TERM);
    }

    /// Returns once processes that were asked to end are gone. A paused one never hears, and is killed.
    pub fn await_stop(&self, nodes: &[NodeId]) -> Result<()> {
        let deadline = Instant::now() + EXIT_PATIENCE;
        for process in
            nodes.iter().filter_map(|&node| self.process(node)).filter(|process| !process.is_paused())
        {
            ensure!(process.exits_by(deadline), "process {} does not end on SIGTERM", process.pid());
        }
        self.kill(nodes)
    }

    /// Returns once the processes stand still.
    pub fn pause(&self, nodes: &[NodeId]) -> Result<()> {
        let deadline = Instant::now() + EXIT_PATIENCE;
        for process in self.signal(nodes, Signal::STOP) {
            ensure!(
                process.stops_by(deadline),
                "process {} does not stop; is its disk stuck?",
                process.pid()
            );
        }
        Ok(())
    }

    pub fn resume(&self, nodes: &[NodeId]) {
        self.signal(nodes, Signal::CONT);
    }

    /// Finds them all first, so that the signals land as nearly at once as can be.
    fn signal(&self, nodes: &[NodeId], signal: Signal) -> Vec<Process> {
        let processes = Vec::from_iter(nodes.iter().filter_map(|&node| self.process(node)));
        processes.iter().for_each(|process| process.signal(signal));
        processes
    }
}

/// Asking, on any host.
impl Cluster {
    pub fn client(&self) -> &Client {
        &self.client
    }

    pub fn block_on<T>(&self, asking: impl Future<Output = T>) -> T {
        self.runtime.block_on(asking)
    }

    /// Within two seconds, whatever state the nodes are in.
    pub fn status(&self) -> ClusterStatus {
        let mut status = self.block_on(Survey::take(&self.client)).status(self.config());
        // A paused node cannot say what its pid is.
        for node in status.nodes.iter_mut().filter(|node| node.pid.is_none()) {
            node.pid = self.pid(node.id);
        }
        status
    }

    /// Puts a question about the whole cluster to any node that serves.
    pub fn ask_any<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        self.block_on(async {
            self.client.get(self.client.serving_node().await?, path, Duration::from_secs(5)).await
        })
    }

    /// Calls a test hook on all of `nodes` at once. The answers are in the same order.
    pub fn ask_all(
        &self,
        hook: &str,
        nodes: &[NodeId],
        request: impl Fn(NodeId) -> Vec<u8>,
        timeout: Duration,
    ) -> Vec<Result<Vec<u8>>> {
        let path = format!("/api/test/{hook}");
        self.block_on(join_all(nodes.iter().map(async |&node| {
            let answer = self.client.post(node, &path, request(node).into(), timeout).await;
            answer.map(Vec::from).with_context(|| format!("node {node}"))
        })))
    }
}

fn is_ready(report: &NodeReport) -> bool {
    report.status.serving && report.status.ledger.whole && report.restore_is_unfinished.is_some()
}
