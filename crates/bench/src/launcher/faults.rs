//! The faults of a workload file, and the choice of their victims.
//!
//! The network faults in force are listed in one file. A node reads it when it starts and whenever it is notified, so a
//! partition outlives a restart, and notifications may come late or in any order.

use super::disks::unless_gone;
use super::{LocalCluster, cpu_time};
use anyhow::{Result, ensure};
use harbor::internal::Fault;
use harbor::{Harbor, NodeId};
use harbor_admin::monitor::{ClusterStatus, NodeStatus, State, Why};
use harbor_admin::server::Hook;
use harbor_admin::words;
use harbor_workload::{Action, Micros, Observer, Target, Topology};
use std::fs;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::Duration;

const FAULTS_FILE: &str = "faults.json";

impl LocalCluster {
    /// Does any fault of a workload file to this machine's share of `nodes`. Only `Slow` minds `delay`.
    pub fn apply_fault(&self, action: Action, nodes: &[NodeId], delay: Duration) -> Result<()> {
        match action {
            Action::Kill => self.kill(nodes),
            Action::Wipe => self.wipe(nodes),
            Action::Rewind => self.rewind(nodes),
            Action::WipeStore => self.wipe_stores(nodes),
            Action::Stop => {
                self.stop(nodes);
                Ok(())
            }
            Action::Pause => self.pause(nodes),
            Action::Isolate => self.inject(&Fault::Isolate { nodes: nodes.to_vec() }),
            Action::Slow => self.inject(&Fault::Slow { nodes: nodes.to_vec(), delay }),
        }
    }

    /// Refuses nodes that were started by hand. No fault would reach those.
    pub(super) fn check_launched(&self, nodes: &[NodeId]) -> Result<()> {
        let unknown = self.started_by_hand(nodes);
        ensure!(
            unknown.is_empty(),
            "nothing was done: faults reach only nodes that `harbor cluster up` or `start` has started, and not {}",
            words::nodes(unknown)
        );
        Ok(())
    }

    /// Ends the fault that [`LocalCluster::apply_fault`] began with the same arguments, and no other.
    pub fn undo(&self, action: Action, nodes: &[NodeId], delay: Duration) -> Result<()> {
        match action {
            Action::Kill | Action::Wipe | Action::Rewind | Action::WipeStore => self.start(nodes),
            Action::Stop => self.await_stop(nodes).and_then(|()| self.start(nodes)),
            Action::Pause => {
                self.resume(nodes);
                Ok(())
            }
            Action::Isolate => self.lift(&Fault::Isolate { nodes: nodes.to_vec() }),
            Action::Slow => self.lift(&Fault::Slow { nodes: nodes.to_vec(), delay }),
        }
    }

    /// Returns once every target that runs on this machine obeys.
    pub(super) fn inject(&self, fault: &Fault) -> Result<()> {
        self.change_faults(|faults| faults.push(fault.clone()))
    }

    /// Ends one fault, and leaves the others in force.
    pub(super) fn lift(&self, fault: &Fault) -> Result<()> {
        self.change_faults(|faults| {
            if let Some(index) = faults.iter().position(|other| other == fault) {
                faults.remove(index);
            }
        })
    }

    /// Ends every network fault, and resumes every paused node.
    pub fn heal(&self) -> Result<()> {
        self.resume(&self.local);
        self.change_faults(Vec::clear)
    }

    pub(super) fn forget_faults(&self) -> Result<()> {
        Ok(unless_gone(fs::remove_file(self.dir().join(FAULTS_FILE)))?)
    }

    fn change_faults(&self, change: impl FnOnce(&mut Vec<Fault>)) -> Result<()> {
        let (lock, file) = (self.lock()?, self.dir().join(FAULTS_FILE));
        let before = read_faults(&file);
        let mut after = before.clone();
        change(&mut after);
        fs::write(file.with_extension("new"), serde_json::to_vec(&after)?)?;
        fs::rename(file.with_extension("new"), &file)?;
        drop(lock);

        let mut concerned = self.local.clone();
        concerned.retain(|&node| faults_of(&before, node) != faults_of(&after, node));
        let processes = concerned.iter().filter_map(|&node| Some((node, self.process(node)?)));
        let (paused, running): (Vec<_>, Vec<_>) = processes.partition(|(_, process)| process.is_paused());
        let [paused, mut running] =
            [paused, running].map(|group| Vec::from_iter(group.iter().map(|(node, _)| *node)));
        running.extend(self.started_by_hand(&concerned));
        let answers = self.ask_all("faults", &running, |_| Vec::new(), Duration::from_secs(10));
        // A paused node finds the notification in its socket when it wakes.
        self.ask_all("faults", &paused, |_| Vec::new(), Duration::from_millis(100));
        // One that refuses the connection is dead, or has yet to read the file for the first time.
        let is_absent = |error: &anyhow::Error| error.downcast_ref::<std::io::Error>().is_some();
        answers.into_iter().filter_map(Result::err).find(|error| !is_absent(error)).map_or(Ok(()), Err)
    }

    /// The members that `target` names now. Nodes may have come and gone, so places are taken from the file.
    pub(super) fn resolve(&self, target: &Target, seed: u64) -> Result<Vec<NodeId>> {
        let nodes = &self.config().nodes;
        let racks_per_site = nodes.iter().map(|node| usize::from(node.rack) + 1).max().unwrap_or(1);
        let those = |wanted: &dyn Fn(usize, usize, usize) -> bool| {
            let named =
                nodes.iter().filter(|node| wanted(node.id.0.into(), node.site.into(), node.rack.into()));
            named.map(|node| node.id).collect()
        };
        let named: Vec<NodeId> = match target {
            Target::All => those(&|_, _, _| true),
            Target::Nodes(range) => those(&|id, _, _| range.contains(&id)),
            Target::Site(wanted) => those(&|_, site, _| site == *wanted),
            Target::Rack(wanted) => those(&|_, site, rack| site * racks_per_site + rack == *wanted),
            _ => self.choose(target, seed)?,
        };
        ensure!(!named.is_empty(), "`{target}` names no node of this cluster (in nodes:A-B, B is left out)");
        Ok(named)
    }

    fn choose(&self, target: &Target, seed: u64) -> Result<Vec<NodeId>> {
        let mut observer = StatusObserver { status: self.status(), holder: None };
        observer.status.nodes.retain(|node| node.member);
        if let Target::Holder(object) = target {
            let why: Why = self.ask_any(&Why::path(&object.to_string()))?;
            observer.holder = why.place.and_then(|place| place.member);
        }
        let topology = Topology { nodes: observer.status.nodes.len(), sites: 1, racks_per_site: 1 };
        let chosen = target.resolve(&topology, &observer, seed);
        Ok(chosen.into_iter().map(|index| observer.node(index).id).collect())
    }
}

/// A cluster as seen from outside, its members numbered in order.
struct StatusObserver {
    status: ClusterStatus,
    holder: Option<NodeId>,
}

impl StatusObserver {
    fn node(&self, index: usize) -> &NodeStatus {
        &self.status.nodes[index]
    }
}

impl Observer for StatusObserver {
    fn is_up(&self, node: usize) -> bool {
        self.node(node).state != State::Down
    }

    fn roles(&self, node: usize) -> Vec<String> {
        self.node(node).roles.iter().map(|role| role.name().to_owned()).collect()
    }

    fn work_done(&self, node: usize) -> u64 {
        self.node(node).pid.and_then(cpu_time).map_or(0, |time| time.as_millis() as u64)
    }

    fn last_ran(&self, node: usize, _: u32) -> Option<Micros> {
        (self.holder == Some(self.node(node).id)).then_some(0)
    }
}

/// The node's end: obeys the faults listed in `cluster_dir` now, and again at each call of the hook.
pub fn follow_faults(harbor: Harbor, cluster_dir: &Path) -> Result<Hook> {
    let (file, in_force) = (cluster_dir.join(FAULTS_FILE), Mutex::new(Vec::new()));
    let hook: Hook = Arc::new(move |_| {
        let mut in_force = in_force.lock().expect("no call panics");
        let wanted = faults_of(&read_faults(&file), harbor.id());
        let steps = match wanted.strip_prefix(&in_force[..]) {
            Some(added) => added.to_vec(),
            None => [&[Fault::Heal], &wanted[..]].concat(),
        };
        steps
            .into_iter()
            .try_for_each(|step| harbor.internal().inject(step))
            .map_err(|error| error.to_string())?;
        *in_force = wanted;
        Ok(Vec::new())
    });
    hook(&[]).map_err(anyhow::Error::msg)?;
    Ok(hook)
}

fn read_faults(file: &Path) -> Vec<Fault> {
    fs::read(file).ok().and_then(|text| serde_json::from_slice(&text).ok()).unwrap_or_default()
}

fn faults_of(faults: &[Fault], node: NodeId) -> Vec<Fault> {
    let aims_at_node = |fault: &&Fault| match fault {
        Fault::Isolate { nodes } | Fault::Sever { nodes, .. } | Fault::Slow { nodes, .. } => {
            nodes.contains(&node)
        }
        Fault::Heal => false,
    };
    faults.iter().filter(aims_at_node).cloned().collect()
}
