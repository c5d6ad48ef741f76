//! A cluster of processes on this machine, or this machine's share of one.
//!
//! All that is known of a cluster is in its directory, so any later command can pick it up:
//!
//! ```text
//! cluster.toml    the file that every node reads
//! operator.key    what commands are signed with
//! node-7/         node 7's data directory, and nothing else: it may be erased or put back at will
//! store-0-1/      the store of rack 1 in site 0, if its nodes have one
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
mod preflight;
mod process;

pub use commands::{Command, run};
pub use faults::follow_faults;
pub(crate) use layout::HostList;
pub(crate) use preflight::available_memory;
pub(crate) use process::cpu_time;

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::join_all;
use harbor::{Config, Harbor, NodeId};
use harbor_admin::cluster::{self, CONFIG_FILE, Cluster};
use harbor_admin::monitor::{ClusterStatus, NodeReport};
use harbor_workload::Topology;
use process::Process;
use rustix::process::Signal;
use std::collections::BTreeSet;
use std::fs::{self, File, TryLockError};
use std::ops::Deref;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::{Duration, Instant};

/// How long a killed process may take to go: it must finish any sync that it has begun.
const EXIT_TIMEOUT: Duration = Duration::from_secs(60);

/// A [`Cluster`] together with those of its processes that run on this machine.
pub struct LocalCluster {
    cluster: Cluster,
    /// The nodes whose processes are ours to start and stop. Verbs ignore all others.
    local: Vec<NodeId>,
    dies_with_parent: bool,
}

impl Deref for LocalCluster {
    type Target = Cluster;

    fn deref(&self) -> &Cluster {
        &self.cluster
    }
}

impl LocalCluster {
    /// Lays out a new test cluster, and starts nothing.
    pub fn create(
        dir: &Path,
        topology: Topology,
        hosts: Option<&HostList>,
        adjust: impl FnOnce(&mut Config) -> Result<()>,
    ) -> Result<LocalCluster> {
        fs::create_dir_all(dir).with_context(|| format!("cannot create {}", dir.display()))?;
        let dir = dir.canonicalize()?;
        let (_lock, file) = (cluster::lock(&dir)?, dir.join(CONFIG_FILE));
        ensure!(
            !cluster::has_file(&dir)?,
            "{} already holds a cluster; delete it, or use another",
            dir.display()
        );
        let local = hosts.map_or(0..topology.nodes, |hosts| hosts.share(&topology));
        preflight::check(&dir, local.len(), topology.nodes)?;

        let mut config = layout::test_config(&dir, &topology, hosts)?;
        adjust(&mut config)?;
        config.validate()?;
        let local = Vec::from_iter(local.map(|id| NodeId(id as u16)));
        // Before the file is saved: whenever that exists, the cluster may have run.
        found(&dir, config.clone(), &local)?;
        config.save(&file)?;
        Ok(LocalCluster { local, ..LocalCluster::open(&dir)? })
    }

    pub fn open(dir: &Path) -> Result<LocalCluster> {
        let cluster = Cluster::open(dir)?;
        Ok(LocalCluster { local: layout::local_nodes(cluster.config()), cluster, dies_with_parent: false })
    }

    /// Nodes started from now on are killed when this process ends, however it ends.
    pub fn die_with_parent(self) -> LocalCluster {
        LocalCluster { dies_with_parent: true, ..self }
    }

    pub fn local_nodes(&self) -> &[NodeId] {
        &self.local
    }

    pub fn data_dir(&self, node: NodeId) -> Result<&Path> {
        Ok(&self.config().node(node)?.data_dir)
    }

    pub fn store(&self, node: NodeId) -> Option<&Path> {
        self.config().node(node).ok()?.store.as_deref()
    }

    pub fn log_file(&self, node: NodeId) -> PathBuf {
        self.dir().join(format!("logs/node-{node}.log"))
    }

    /// `None` unless the node's process exists on this machine, running or paused.
    pub fn pid(&self, node: NodeId) -> Option<u32> {
        self.process(node).map(|process| process.pid())
    }

    fn process(&self, node: NodeId) -> Option<Process> {
        Process::find(&self.pid_file(node))
    }

    /// Those that have a process on this machine, and no pid file for it. Even a paused one holds its directory's lock.
    fn started_by_hand(&self, nodes: &[NodeId]) -> Vec<NodeId> {
        let is_locked = |node| {
            let dir = self.data_dir(node).ok().and_then(|dir| File::open(dir).ok());
            dir.is_some_and(|dir| matches!(dir.try_lock_shared(), Err(TryLockError::WouldBlock)))
        };
        let mut nodes = self.among_local(nodes);
        // Another command may be starting or stopping it meanwhile.
        nodes.retain(|&node| self.process(node).is_none() && is_locked(node) && self.process(node).is_none());
        nodes
    }

    fn pid_file(&self, node: NodeId) -> PathBuf {
        self.dir().join(format!("run/node-{node}.pid"))
    }

    fn among_local(&self, nodes: &[NodeId]) -> Vec<NodeId> {
        nodes.iter().copied().filter(|node| self.local.contains(node)).collect()
    }
}

/// Several at once, since each takes a few syncs.
fn found(dir: &Path, mut config: Config, nodes: &[NodeId]) -> Result<()> {
    config.nodes.iter_mut().for_each(|node| node.data_dir = dir.join(&node.data_dir));
    std::thread::scope(|scope| {
        let found_all = |share: &[NodeId]| share.iter().try_for_each(|&node| Harbor::found(&config, node));
        let threads = Vec::from_iter(nodes.chunks(32).map(|share| scope.spawn(move || found_all(share))));
        threads.into_iter().try_for_each(|thread| Ok(thread.join().expect("it does not panic")?))
    })
}

/// Starting and stopping.
impl LocalCluster {
    /// Starts those of `nodes` that have no process, on whatever their disks hold. Does not wait.
    pub fn start(&self, nodes: &[NodeId]) -> Result<()> {
        let _lock = self.lock()?;
        fs::create_dir_all(self.dir().join("logs"))?;
        fs::create_dir_all(self.dir().join("run"))?;
        for node in self.among_local(nodes).into_iter().filter(|&node| self.process(node).is_none()) {
            let mut command = Process::command(std::env::current_exe()?);
            command
                .arg("node")
                .arg("--config")
                .arg(self.dir().join(CONFIG_FILE))
                .args(["--id", &node.to_string()]);
            if self.dies_with_parent {
                command.args(["--die-with", &std::process::id().to_string()]);
            }
            let log = File::options().create(true).append(true).open(self.log_file(node))?;
            // In a group of its own, a node is out of the way of the terminal's Ctrl-C.
            command.stdout(Stdio::null()).stderr(log).process_group(0);
            Process::spawn(command, &self.pid_file(node))
                .with_context(|| format!("cannot start node {node}"))?;
        }
        Ok(())
    }

    /// Until every member of every host serves and has caught up. `progress` is told how many do.
    /// Returns the nodes of the file that the cluster has removed. It does not wait for those.
    pub fn wait_until_serving(&self, timeout: Duration, progress: impl Fn(usize)) -> Result<Vec<NodeId>> {
        let founders = self.config().nodes.iter().filter(|node| !node.joiner).map(|node| node.id);
        let (founders, mut removed) = (Vec::from_iter(founders), BTreeSet::new());
        let is_ready = |report: &NodeReport| report.is_ready() && self.is_of_this_folder(report);
        self.wait_for(&founders, is_ready, timeout, |awaited| {
            let ready = founders.iter().filter(|node| !awaited.contains(node) && !removed.contains(*node));
            let gone = self.removed_according_to(ready.copied().take(3).collect());
            // One that has yet to hear of its removal may have said that it serves.
            removed.extend(gone.into_iter().filter(|node| founders.contains(node)));
            awaited.retain(|node| !removed.contains(node));
            progress(founders.len() - awaited.len());
            self.check_running(awaited)
        })?;
        Ok(Vec::from_iter(removed))
    }

    /// A copy of the folder has the same addresses and the same secret.
    fn is_of_this_folder(&self, report: &NodeReport) -> bool {
        let node = report.status.id;
        !self.local.contains(&node)
            || self.pid(node) == Some(report.pid)
            || self.started_by_hand(&[node]) == [node]
    }

    /// A removal is for good, so the word of any of these nodes will do.
    fn removed_according_to(&self, nodes: Vec<NodeId>) -> Vec<NodeId> {
        let asking = self.client().get_each::<NodeReport>(nodes, "/api/node", Duration::from_secs(2));
        let reports = self.block_on(asking).into_iter().filter_map(|(_, report)| report.ok());
        reports.flat_map(|report| report.status.views.membership.removed).collect()
    }

    /// Fails if one of `nodes` was started here, and has exited.
    fn check_running(&self, nodes: &[NodeId]) -> Result<()> {
        let has_exited = |node: &NodeId| self.pid_file(*node).exists() && self.process(*node).is_none();
        match self.among_local(nodes).into_iter().find(has_exited) {
            Some(node) => {
                bail!(
                    "node {node} has stopped. The end of {}:\n{}",
                    self.log_file(node).display(),
                    self.log_tail(node)
                )
            }
            None => Ok(()),
        }
    }

    pub fn log_tail(&self, node: NodeId) -> String {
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
        let deadline = Instant::now() + EXIT_TIMEOUT;
        for process in self.signal(nodes, Signal::KILL) {
            ensure!(process.exits_by(deadline), "process {} does not die; is its disk stuck?", process.pid());
        }
        Ok(())
    }

    /// Asks the processes to end, and does not wait.
    pub fn stop(&self, nodes: &[NodeId]) {
        self.signal(nodes, Signal::TERM);
    }

    /// Returns once processes that were asked to end are gone.
    pub fn await_stop(&self, nodes: &[NodeId]) -> Result<()> {
        await_exit(nodes.iter().filter_map(|&node| self.process(node)).collect())
    }

    /// Both at once. It leaves alone a node that another command starts again meanwhile.
    fn stop_and_wait(&self, nodes: &[NodeId]) -> Result<()> {
        await_exit(self.signal(nodes, Signal::TERM))
    }

    /// Returns once the processes stand still.
    pub fn pause(&self, nodes: &[NodeId]) -> Result<()> {
        let deadline = Instant::now() + EXIT_TIMEOUT;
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

/// For processes that were asked to end. A paused one never hears, and is killed.
fn await_exit(processes: Vec<Process>) -> Result<()> {
    let deadline = Instant::now() + EXIT_TIMEOUT;
    for process in processes {
        if process.is_paused() {
            process.signal(Signal::KILL);
        }
        ensure!(process.exits_by(deadline), "process {} does not end on SIGTERM", process.pid());
    }
    Ok(())
}

/// Asking, on any host.
impl LocalCluster {
    /// Within two seconds, whatever state the nodes are in.
    pub fn status(&self) -> ClusterStatus {
        let mut status = self.cluster.status();
        // A paused node cannot say what its pid is.
        for node in status.nodes.iter_mut().filter(|node| node.pid.is_none()) {
            node.pid = self.pid(node.id);
        }
        status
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
            let answer = self.client().post(node, &path, request(node).into(), timeout).await;
            answer.map(Vec::from).with_context(|| format!("node {node}"))
        })))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use harbor::NodeConfig;

    #[test]
    fn a_stop_does_not_wait_for_a_node_that_is_started_again_meanwhile() {
        let (dir, [slow, quick]) = (tempfile::tempdir().unwrap(), [0, 1].map(NodeId));
        let node = |id: NodeId| NodeConfig {
            peer: Some(format!("127.0.0.1:{}", id.0 + 1)),
            ..NodeConfig::new(id, format!("node-{id}"))
        };
        Config::new(vec![node(slow), node(quick)]).save(dir.path().join(CONFIG_FILE)).unwrap();
        fs::create_dir(dir.path().join("run")).unwrap();
        let cluster = LocalCluster::open(dir.path()).unwrap();
        let start = |node, script: &str| {
            let mut command = Process::command("/bin/sh");
            command.args(["-c", script]).current_dir(dir.path());
            Process::spawn(command, &cluster.pid_file(node)).unwrap();
        };
        let wait_until = |holds: &dyn Fn() -> bool| {
            while !holds() {
                std::thread::sleep(Duration::from_millis(10));
            }
        };
        let hold = dir.path().join("hold");
        start(slow, "trap '' TERM; : > hold; while [ -e hold ]; do sleep 0.05; done");
        start(quick, "exec sleep 600");
        wait_until(&|| hold.exists());
        let stopped = std::thread::scope(|scope| {
            let stopping = scope.spawn(|| cluster.stop_and_wait(&[slow, quick]));
            wait_until(&|| cluster.pid(quick).is_none());
            start(quick, "exec sleep 600");
            fs::remove_file(&hold).unwrap();
            stopping.join().unwrap()
        });
        let is_running = cluster.pid(quick).is_some();
        cluster.kill(&[quick]).unwrap();
        assert!(stopped.is_ok() && is_running, "{stopped:?}");
    }
}
