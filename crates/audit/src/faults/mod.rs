//! Harms the cluster, an episode at a time, and insists that it recovers from each.
//!
//! The budget is the first promise's: between two moments at which `harbor status` shows every node up, the
//! disks of at most the largest minority are harmed. A store counts for all its members. Anything else may happen to any number of nodes.

mod archive;
mod disk;
mod episodes;
mod hardware;
mod operators;
mod stand_in;
mod stores;

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use fastrand::Rng;

use crate::cluster::{Cluster, Node, Status};
use crate::history::{NodeId, State};
use crate::load::Load;
use crate::shim::Knob;
pub use episodes::Episode;

pub struct FaultInjector<'a> {
    cluster: &'a Cluster,
    load: &'a Load,
    rng: Rng,
    /// The members, as they were when all were last up.
    members: Vec<Node>,
    dead: BTreeSet<NodeId>,
    /// Nodes that may refuse their data directories.
    damaged: BTreeSet<NodeId>,
    /// Nodes that this episode has harmed, or asked to leave. A slow link excuses no refusal, so it does not count.
    struck: BTreeSet<NodeId>,
    /// States that last until the next healing, and since when.
    open: Vec<(Duration, State)>,
    /// What is wrong with the disks of running nodes, until then too.
    spoilt: Vec<(NodeId, Knob)>,
    /// When the last fault was ended, or the last node started.
    mended: Duration,
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Harm {
    Kill,
    Wipe,
    Rewind,
    Corrupt,
    Pause,
    Isolate,
    Slow,
}

impl Harm {
    const TO_DISKS: [Harm; 3] = [Harm::Wipe, Harm::Rewind, Harm::Corrupt];
}

impl<'a> FaultInjector<'a> {
    pub fn new(cluster: &'a Cluster, load: &'a Load, rng: Rng) -> Self {
        let (members, dead, damaged, struck, open, spoilt, mended) = Default::default();
        FaultInjector { cluster, load, rng, members, dead, damaged, struck, open, spoilt, mended }
    }

    /// Ends all faults, and waits until every node is up and commits.
    pub fn recover(&mut self) -> Result<()> {
        let began = self.load.now();
        self.heal()?;
        self.start_the_dead()?;
        self.mended = self.load.now();
        self.await_all_up()?;
        self.load.set_servers(self.members.iter().map(Node::server).collect());
        self.members.iter().try_for_each(|node| self.load.commit_on(&node.server()))?;
        self.say(format!(
            "all {} up and committing after {:.2?}",
            self.members.len(),
            self.load.now() - began
        ));
        Ok(())
    }

    fn await_all_up(&mut self) -> Result<()> {
        let deadline = self.load.now() + self.load.timeout;
        loop {
            let status = self.cluster.status()?;
            if status.nodes.iter().all(|node| node.state == "up") {
                self.members = status.nodes;
                self.damaged.clear();
                return Ok(());
            }
            ensure!(self.load.now() < deadline, "no recovery in {:?}: {status}", self.load.timeout);
            self.replace_refused_disks(&status)?;
            sleep(Duration::from_millis(100));
        }
    }

    fn replace_refused_disks(&mut self, status: &Status) -> Result<()> {
        for node in status.nodes.iter().filter(|node| node.pid.is_none() && !self.dead.contains(&node.id)) {
            ensure!(self.damaged.remove(&node.id), "node {} stopped by itself", node.id);
            self.say(format!("node {} refuses its damaged disk; starting it empty", node.id));
            disk::wipe(&node.data_dir)?;
            self.cluster.start(node.id)?;
            self.mended = self.load.now();
        }
        Ok(())
    }

    fn harm(&mut self, harm: Harm, nodes: &[NodeId]) -> Result<()> {
        if nodes.is_empty() {
            return Ok(());
        }
        self.say(format!("{harm:?} {nodes:?}"));
        if harm != Harm::Slow {
            self.struck.extend(nodes);
        }
        match harm {
            Harm::Pause => {
                self.open.push((self.load.now(), State::Paused(nodes.to_vec())));
                self.cluster.apply_fault("pause", nodes)
            }
            Harm::Isolate => self.cluster.apply_fault("isolate", nodes),
            Harm::Slow => self.cluster.slow(self.rng.u32(10..300), nodes),
            Harm::Kill | Harm::Wipe | Harm::Rewind | Harm::Corrupt => {
                let alive: Vec<_> = nodes.iter().copied().filter(|&node| self.dead.insert(node)).collect();
                self.cluster.apply_fault("kill", &alive)?;
                nodes.iter().try_for_each(|&node| self.harm_disk(harm, node))
            }
        }
    }

    fn harm_disk(&mut self, harm: Harm, node: NodeId) -> Result<()> {
        let dir = self.member(node).data_dir.clone();
        match harm {
            Harm::Wipe => disk::wipe(&dir),
            Harm::Rewind => disk::copy(&self.set_aside_dir("old", node), &dir),
            Harm::Corrupt => disk::corrupt(&dir, &mut self.rng.fork()),
            _ => return Ok(()),
        }
        .with_context(|| format!("cannot harm {}", dir.display()))?;
        // An old copy was taken from under a running node, so it may be torn.
        if harm != Harm::Wipe {
            self.damaged.insert(node);
        }
        Ok(())
    }

    /// Copies some disks, so that there are copies of all ages to rewind to.
    fn copy_some_disks(&mut self) -> Result<()> {
        for node in &self.members {
            let copy = self.set_aside_dir("old", node.id);
            if !copy.exists() || self.rng.u32(0..4) == 0 {
                disk::copy(&node.data_dir, &copy)?;
            }
        }
        self.copy_some_stores()
    }

    /// Ends pauses, partitions, delays, and the troubles of disks.
    fn heal(&mut self) -> Result<()> {
        let (at_most, at_least): (Vec<_>, _) =
            self.open.drain(..).partition(|(_, s)| matches!(s, State::Paused(_) | State::Severed(_)));
        at_least.into_iter().for_each(|(from, state)| self.load.note(from, state));
        self.spoilt.drain(..).try_for_each(|(node, knob)| self.cluster.shim()?.turn(node, knob, 0))?;
        self.cluster.heal()?;
        at_most.into_iter().for_each(|(from, state)| self.load.note(from, state));
        Ok(())
    }

    fn start_the_dead(&mut self) -> Result<()> {
        let mut dead = Vec::from_iter(std::mem::take(&mut self.dead));
        self.rng.shuffle(&mut dead);
        for node in dead {
            match self.cluster.start(node) {
                Err(_) if self.damaged.contains(&node) => {}
                started => started?,
            }
        }
        Ok(())
    }

    /// The members in random order; half of the time, with the role holders first.
    fn line_up(&mut self) -> Vec<NodeId> {
        let mut nodes: Vec<_> = self.members.iter().collect();
        self.rng.shuffle(&mut nodes);
        if self.rng.bool() {
            nodes.sort_by_key(|node| node.roles.is_empty());
        }
        nodes.iter().map(|node| node.id).collect()
    }

    /// A minority of any size, and the rest.
    fn some_minority(&mut self) -> (Vec<NodeId>, Vec<NodeId>) {
        let mut nodes = self.line_up();
        let rest = nodes.split_off(self.rng.usize(1..=self.largest_minority()));
        (nodes, rest)
    }

    fn largest_minority(&self) -> usize {
        (self.members.len() - 1) / 2
    }

    fn member(&self, id: NodeId) -> &Node {
        self.members.iter().find(|node| node.id == id).expect("only members are harmed")
    }

    fn set_aside_dir(&self, name: &str, node: NodeId) -> PathBuf {
        self.cluster.dir.join(format!("{name}-disks/{node}"))
    }

    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.rng.usize(..choices.len())]
    }

    fn wait_up_to(&mut self, ms: u64) {
        sleep(Duration::from_millis(self.rng.u64(0..=ms)));
    }

    fn say(&self, what: String) {
        eprintln!("{:7.2}s  {what}", self.load.now().as_secs_f64());
    }
}
