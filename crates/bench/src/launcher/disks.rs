//! Faults of the disk: losing it, and getting an old one back.

use super::LocalCluster;
use anyhow::{Context, Result, ensure};
use harbor::NodeId;
use harbor_admin::words;
use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

impl LocalCluster {
    /// Kills the nodes, and erases their data directories.
    pub fn wipe(&self, nodes: &[NodeId]) -> Result<()> {
        let _lock = self.lock()?;
        self.vacate(nodes)?;
        for node in self.among_local(nodes) {
            erase(self.data_dir(node)?).with_context(|| format!("cannot erase the disk of node {node}"))?;
        }
        Ok(())
    }

    /// Kills the nodes, and erases their stores. They must be [all](LocalCluster::with_sharers) of those stores' members.
    pub fn wipe_stores(&self, nodes: &[NodeId]) -> Result<()> {
        let _lock = self.lock()?;
        self.vacate(nodes)?;
        for store in self.among_local(nodes).into_iter().filter_map(|node| self.store(node)) {
            erase(store).with_context(|| format!("cannot erase {}", store.display()))?;
        }
        Ok(())
    }

    /// These nodes, and all that share a store with one of them on this machine.
    pub(super) fn with_sharers(&self, nodes: &[NodeId]) -> Result<Vec<NodeId>> {
        let store_of = |&node: &NodeId| self.store(node).with_context(|| format!("node {node} has no store"));
        let stores = nodes.iter().map(store_of).collect::<Result<BTreeSet<_>>>()?;
        let shares = |node: &NodeId| self.store(*node).is_some_and(|store| stores.contains(store));
        Ok(self.local.iter().copied().filter(shares).collect())
    }

    /// Copies the nodes' disks for [`LocalCluster::rewind`]. They keep running, so a copy may be torn as well as
    /// old, which a node must survive too. The copy of a wiped disk is empty.
    pub fn save_disks(&self, nodes: &[NodeId]) -> Result<()> {
        let _lock = self.lock()?;
        for node in self.among_local(nodes) {
            unless_gone(replace(&self.saved_disk(node), self.data_dir(node)?))
                .with_context(|| format!("cannot copy the disk of node {node}"))?;
        }
        Ok(())
    }

    /// Kills the nodes, and puts back their disks as they were saved.
    pub fn rewind(&self, nodes: &[NodeId]) -> Result<()> {
        let nodes = self.among_local(nodes);
        for &node in &nodes {
            ensure!(self.saved_disk(node).exists(), "no old copy of the disk of node {node} was saved");
        }
        let _lock = self.lock()?;
        self.vacate(&nodes)?;
        for node in nodes {
            replace(self.data_dir(node)?, &self.saved_disk(node))
                .with_context(|| format!("cannot put back the disk of node {node}"))?;
        }
        Ok(())
    }

    /// Kills the nodes. Such a process may only have been waiting for the directory of one that was started by hand.
    fn vacate(&self, nodes: &[NodeId]) -> Result<()> {
        self.kill(nodes)?;
        let left = self.started_by_hand(nodes);
        ensure!(left.is_empty(), "no disk was touched; first stop {} by hand", words::nodes(left));
        Ok(())
    }

    fn saved_disk(&self, node: NodeId) -> PathBuf {
        self.dir().join(format!("saved/node-{node}"))
    }
}

fn erase(dir: &Path) -> io::Result<()> {
    unless_gone(fs::remove_dir_all(dir))
}

fn replace(to: &Path, from: &Path) -> io::Result<()> {
    erase(to)?;
    fs::create_dir_all(to)?;
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        let copy = if entry.file_type()?.is_dir() { replace } else { copy_sparsely };
        unless_gone(copy(&to.join(entry.file_name()), &entry.path()))?;
    }
    Ok(())
}

/// A young disk is mostly preallocated zeros, and there may be a thousand of them.
fn copy_sparsely(to: &Path, from: &Path) -> io::Result<()> {
    let (from, mut buffer, mut offset) = (File::open(from)?, vec![0; 64 << 10], 0);
    let to = File::create(to)?;
    loop {
        let length = from.read_at(&mut buffer, offset)?;
        if length == 0 {
            return to.set_len(offset);
        }
        if buffer[..length].iter().fold(0, |bits, byte| bits | byte) != 0 {
            to.write_all_at(&buffer[..length], offset)?;
        }
        offset += length as u64;
    }
}

pub(super) fn unless_gone(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
}
